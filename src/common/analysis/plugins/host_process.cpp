#include "common/analysis/plugins/host_process.hpp"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <tidepool/plugin.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "common/base/spawn.hpp"

namespace tp::analysis {
namespace {

static_assert(host::kSocket == kChildChannel);

// Of the helper's environment, which may hold the store's keys, a plug-in gets only the library path.
std::vector<std::string> plugin_environment() {
  const char* path = secure_getenv("LD_LIBRARY_PATH");
  if (path == nullptr) return {};
  return {fmt::format("LD_LIBRARY_PATH={}", path)};
}

}  // namespace

HostProcess::HostProcess(const AnalysisOptions& options)
    : options_(options), time_left_(std::chrono::seconds(options.plugin_seconds)) {}

HostProcess::~HostProcess() {
  if (pid_ != 0) stop();
  if (socket_ >= 0) close(socket_);
}

Result<std::string> HostProcess::start(const std::string& plugin_file) {
  std::error_code error;
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe", error).replace_filename(host::kProgram);
  std::array<int, 2> sockets{};
  if (!error && socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    error.assign(errno, std::generic_category());
  }
  if (!error) {
    socket_ = sockets[0];
    const std::string memory = std::to_string(options_.plugin_memory_bytes);
    const auto child =
        spawn_child({program, plugin_file, memory, std::to_string(getpid())},
                    {.environment = plugin_environment(), .quiet = true, .channel = sockets[1]});
    pid_ = child.value_or(0);
    if (!child) error = child.error();
    close(sockets[1]);
  }
  if (error) return fail(Code::kUnavailable, "cannot start {}: {}", program, error.message());
  Result<std::string> digest = receive(host::kDigestLength);
  if (!digest && digest.error().code == Code::kTimeout)
    return fail(Code::kUnavailable, "cannot be loaded: its file was not read in {} s",
                options_.plugin_seconds);
  time_left_ = std::chrono::seconds(options_.plugin_seconds);
  return digest;
}

Result<> HostProcess::send(host::Message message, ByteSpan first, ByteSpan second) {
  const host::Frame frame{message, static_cast<uint32_t>(first.size() + second.size())};
  for (const ByteSpan bytes : {ByteSpan(std::as_bytes(std::span(&frame, 1))), first, second}) {
    const Result<bool> written = write(bytes);
    if (!written) return fail(written.error());
    if (*written) continue;
    const Result<std::string> last_words = receive(0);
    return last_words ? fail(Code::kInvalid, "stopped early") : fail(last_words.error());
  }
  return {};
}

Result<std::string> HostProcess::receive(size_t max_bytes) {
  host::Frame frame{};
  if (const Result<> got = read(std::as_writable_bytes(std::span(&frame, 1))); !got) return fail(got.error());
  const bool is_unreadable = frame.message == host::Message::kUnreadable;
  const bool is_absent = frame.message == host::Message::kAbsent;
  const bool failed = is_unreadable || is_absent || frame.message == host::Message::kFailure;
  if (failed ? frame.size > TIDEPOOL_PLUGIN_MAX_REPORT_BYTES
             : frame.message != host::Message::kOutput || frame.size > max_bytes) {
    return fail(Code::kInvalid, "wrote to a descriptor that is not its own");
  }
  std::string bytes(frame.size, '\0');
  if (const Result<> got = read(std::as_writable_bytes(std::span(bytes))); !got) return fail(got.error());
  if (is_absent) return fail(Code::kNotFound, "{}", bytes);
  if (failed) return fail(is_unreadable ? Code::kUnavailable : Code::kInvalid, "{}", bytes);
  return bytes;
}

Result<bool> HostProcess::write(ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent >= 0) {
      bytes = bytes.subspan(sent);
    } else if (errno != EAGAIN) {
      return false;
    } else if (const Result<> ready = wait_for(POLLOUT); !ready) {
      return fail(ready.error());
    }
  }
  return true;
}

Result<> HostProcess::read(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t got = recv(socket_, bytes.data(), bytes.size(), MSG_DONTWAIT);
    if (got > 0) {
      bytes = bytes.subspan(got);
    } else if (got == 0 || errno != EAGAIN) {
      return fail(stop());
    } else if (Result<> ready = wait_for(POLLIN); !ready) {
      return ready;
    }
  }
  return {};
}

// Only time spent waiting for the plug-in counts, and no more of it than was asked for: neither a slow store
// nor a pause of this helper may put a failure into a result for good.
Result<> HostProcess::wait_for(int16_t events) {
  constexpr std::chrono::milliseconds kSlice{100};
  if (time_left_.count() <= 0) {
    return fail(Code::kTimeout, "ran past its time limit of {} s", options_.plugin_seconds);
  }
  pollfd wanted{socket_, events, 0};
  const auto before = std::chrono::steady_clock::now();
  poll(&wanted, 1, kSlice.count());
  time_left_ -= std::min<std::chrono::nanoseconds>(std::chrono::steady_clock::now() - before, kSlice);
  return {};
}

Error HostProcess::stop() {
  invariant(pid_ > 0, "only a running plug-in host is stopped");
  // A process that is already on its way out keeps its own status.
  kill(-pid_, SIGKILL);
  kill(pid_, SIGKILL);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
  pid_ = 0;
  if (WIFEXITED(status)) return {Code::kInvalid, fmt::format("exited with status {}", WEXITSTATUS(status))};
  const int signal = WTERMSIG(status);
  const char* name = sigdescr_np(signal);
  // A scheduler sends these to every process of a helper's job, and so may a kernel that is short of memory.
  const bool from_outside = signal == SIGTERM || signal == SIGINT || signal == SIGHUP || signal == SIGKILL;
  return {from_outside ? Code::kUnavailable : Code::kInvalid,
          fmt::format("crashed with signal {} ({}), under a memory limit of {} MiB", signal,
                      name == nullptr ? "unnamed" : name, options_.plugin_memory_bytes >> 20)};
}

}  // namespace tp::analysis
