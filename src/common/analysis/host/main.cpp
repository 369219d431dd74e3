// The process in which one plug-in runs, for one share or one merge. See protocol.hpp.
#include <dlfcn.h>
#include <fcntl.h>
#include <sodium.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <tidepool/plugin.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "common/analysis/host/protocol.hpp"

namespace tp::analysis::host {
namespace {

// The plug-in's callback takes no context.
struct Output {
  std::string bytes;
  size_t limit = 0;
};

Output& output() {
  static Output instance;
  return instance;
}

// Blocking calls on a stream socket stop short only if a signal interrupts them.
template <class Byte, class Call>
void transfer(Byte* bytes, size_t size, const Call& call) {
  while (size > 0) {
    const ssize_t done = TEMP_FAILURE_RETRY(call(kSocket, bytes, size, MSG_NOSIGNAL));
    if (done <= 0) _exit(EXIT_FAILURE);
    bytes += done;
    size -= done;
  }
}

void tell(Message message, std::string_view bytes) {
  const Frame frame{message, static_cast<uint32_t>(bytes.size())};
  transfer(reinterpret_cast<const char*>(&frame), sizeof frame, send);
  transfer(bytes.data(), bytes.size(), send);
}

// The plug-in's file, as it was before its digest was taken.
struct Source {
  const char* path = nullptr;
  struct stat status {};
};

Source& source() {
  static Source instance;
  return instance;
}

// A new file in its place matters only until the plug-in is loaded. But `cp` writes into the old one, and so
// changes the code that runs.
void end_if_changed(bool is_loaded) {
  const auto& [path, before] = source();
  struct stat now {};
  if (path == nullptr) return;
  const bool is_same_file =
      stat(path, &now) == 0 && now.st_dev == before.st_dev && now.st_ino == before.st_ino;
  const bool is_unwritten = now.st_size == before.st_size && now.st_mtim.tv_sec == before.st_mtim.tv_sec &&
                            now.st_mtim.tv_nsec == before.st_mtim.tv_nsec;
  if (is_same_file ? is_unwritten : is_loaded) return;
  tell(Message::kUnreadable, "was replaced while it was in use");
  _exit(EXIT_SUCCESS);
}

void blame_crashes_on_a_changed_file() {
  struct sigaction action {};
  action.sa_flags = SA_RESETHAND;
  action.sa_handler = [](int signal) {
    end_if_changed(true);
    raise(signal);
  };
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL}) sigaction(signal, &action, nullptr);
}

[[noreturn]] void answer(Message message, std::string_view bytes) {
  end_if_changed(true);
  tell(message, bytes);
  _exit(EXIT_SUCCESS);
}

void check(const char* failure) {
  constexpr size_t kMaxMessageBytes = 1000;
  if (failure != nullptr) answer(Message::kFailure, {failure, strnlen(failure, kMaxMessageBytes)});
}

void append_output(const void* bytes, size_t size) {
  if (size > output().limit - output().bytes.size()) {
    answer(Message::kFailure, "wrote more than " + std::to_string(output().limit) + " bytes");
  }
  output().bytes.append(static_cast<const char*>(bytes), size);
}

[[noreturn]] void answer_with(decltype(tidepool_plugin::save) function, void* state, size_t limit) {
  output().limit = limit;
  check(function(state, append_output));
  answer(Message::kOutput, output().bytes);
}

void confine(rlim_t memory_bytes, pid_t parent) {
  const rlimit memory{memory_bytes, memory_bytes};
  const rlimit no_core{0, 0};
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || fcntl(kSocket, F_SETFD, FD_CLOEXEC) != 0 ||
      setrlimit(RLIMIT_AS, &memory) != 0 || setrlimit(RLIMIT_CORE, &no_core) != 0) {
    check("its process could not be given its limits");
  }
  if (getppid() != parent) _exit(EXIT_FAILURE);  // It died before the signal was asked for.
}

// Here and not in the helper, whose thread would be lost to a mount that hangs.
void tell_digest(const char* path) {
  const auto unreadable = [] {
    answer(Message::kUnreadable, "cannot be loaded: " + std::generic_category().message(errno));
  };
  if (stat(path, &source().status) != 0) {
    if (errno != ENOENT && errno != ENOTDIR) unreadable();
    const std::filesystem::path file(path);
    std::error_code error;
    const bool may_be_unmounted = std::filesystem::is_empty(file.parent_path(), error) || error;
    answer(may_be_unmounted ? Message::kUnreadable : Message::kAbsent,
           "is not installed: the plug-in folder has no " + file.filename().string());
  }
  source().path = path;
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  std::ifstream file(path, std::ios::binary);
  for (std::array<char, 1 << 16> bytes{}; !file.eof();) {
    if (!file.read(bytes.data(), bytes.size()) && !file.eof()) unreadable();
    crypto_hash_sha256_update(&state, reinterpret_cast<const unsigned char*>(bytes.data()), file.gcount());
  }
  std::array<unsigned char, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256_final(&state, digest.data());
  std::array<char, kDigestLength + 1> text{};
  tell(Message::kOutput, sodium_bin2hex(text.data(), text.size(), digest.data(), digest.size()));
}

// Whether it loads may depend on the machine, as on the libraries there.
const tidepool_plugin& load(const char* file) {
  void* library = dlopen(file, RTLD_NOW);
  const void* entry = library == nullptr ? nullptr : dlsym(library, "tidepool_plugin_entry");
  if (entry == nullptr) {
    const std::string why = dlerror();  // NOLINT(concurrency-mt-unsafe): glibc keeps it for each thread.
    const bool is_unreadable = why.ends_with(std::generic_category().message(EIO));
    answer(is_unreadable ? Message::kUnreadable : Message::kAbsent, "cannot be loaded: " + why);
  }
  const auto& plugin = *static_cast<const tidepool_plugin*>(entry);
  if (plugin.version != TIDEPOOL_PLUGIN_VERSION)
    answer(Message::kAbsent, "was built for another version of tidepool/plugin.h");
  end_if_changed(false);
  tell(Message::kOutput, {});
  return plugin;
}

[[noreturn]] void serve(const tidepool_plugin& plugin) {
  tidepool_plugin_field field{};
  void* state = nullptr;
  std::vector<char> bytes;
  while (true) {
    Frame frame{};
    transfer(reinterpret_cast<char*>(&frame), sizeof frame, recv);
    bytes.resize(frame.size);
    transfer(bytes.data(), bytes.size(), recv);
    switch (frame.message) {
      case Message::kCreate:
        std::memcpy(&field, bytes.data(), sizeof field);
        check(plugin.create(&field, &state));
        break;
      case Message::kMap: {
        tidepool_plugin_chunk chunk{};
        std::memcpy(&chunk, bytes.data(), offsetof(tidepool_plugin_chunk, values));
        chunk.values = bytes.data() + offsetof(tidepool_plugin_chunk, values);
        check(plugin.map(state, &chunk));
        break;
      }
      case Message::kMerge:
        check(plugin.merge(state, bytes.data(), bytes.size()));
        break;
      case Message::kSave:
        answer_with(plugin.save, state, TIDEPOOL_PLUGIN_MAX_SAVE_BYTES);
      default:
        answer_with(plugin.report, state, TIDEPOOL_PLUGIN_MAX_REPORT_BYTES);
    }
  }
}

}  // namespace
}  // namespace tp::analysis::host

int main(int argc, char** argv) {
  namespace host = tp::analysis::host;
  if (argc != 4) {
    std::fputs("A Tidepool helper starts this program to run a plug-in. It is of no use by itself.\n",
               stderr);
    return EXIT_FAILURE;
  }
  try {
    host::confine(std::stoull(argv[2]), std::stoi(argv[3]));
    host::blame_crashes_on_a_changed_file();
    host::tell_digest(argv[1]);
    host::serve(host::load(argv[1]));
  } catch (const std::bad_alloc&) {
    host::check("ran out of memory");
  } catch (const std::exception& error) {
    host::check(error.what());
  }
}
