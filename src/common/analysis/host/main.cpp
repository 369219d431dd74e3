// The process in which one plug-in runs, for one share or one merge. See protocol.hpp.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <tidepool/plugin.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <limits>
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

[[noreturn]] void answer(Message message, std::string_view bytes) {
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
void read_through(const std::filesystem::path& file) {
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) {
    const bool may_be_unmounted = std::filesystem::is_empty(file.parent_path(), error) || error;
    answer(may_be_unmounted ? Message::kUnreadable : Message::kFailure,
           "is not installed: the plug-in folder has no " + file.filename().string());
  }
  if (!std::ifstream(file, std::ios::binary).ignore(std::numeric_limits<std::streamsize>::max()))
    answer(Message::kUnreadable, "cannot be loaded: " + std::generic_category().message(errno));
  tell(Message::kOutput, {});
}

const tidepool_plugin& load(const char* file) {
  void* library = dlopen(file, RTLD_NOW);
  const void* entry = library == nullptr ? nullptr : dlsym(library, "tidepool_plugin_entry");
  if (entry == nullptr) {
    const std::string why = dlerror();  // NOLINT(concurrency-mt-unsafe): glibc keeps it for each thread.
    const bool is_unreadable = why.ends_with(std::generic_category().message(EIO));
    answer(is_unreadable ? Message::kUnreadable : Message::kFailure, "cannot be loaded: " + why);
  }
  const auto& plugin = *static_cast<const tidepool_plugin*>(entry);
  if (plugin.version != TIDEPOOL_PLUGIN_VERSION) check("was built for another version of tidepool/plugin.h");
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
    host::read_through(argv[1]);
    host::serve(host::load(argv[1]));
  } catch (const std::bad_alloc&) {
    host::check("ran out of memory");
  } catch (const std::exception& error) {
    host::check(error.what());
  }
}
