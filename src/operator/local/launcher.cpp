#include "operator/local/launcher.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "operator/local/process.hpp"

namespace tp::local {
namespace {

// Code from here to the class runs after fork(), and may not allocate.

constexpr int kKeptDescriptor = 3;
constexpr size_t kMaxRequestBytes = 32768;
constexpr size_t kMaxWords = 64;

// A request is these words, each ended by a zero byte.
enum Word : size_t { kLock, kWorkingFolder, kLog, kCommand };

bool redirect(int target, const char* file, int flags) {
  const int descriptor = open(file, flags, 0600);
  return descriptor >= 0 && dup2(descriptor, target) >= 0;
}

// Moves it to kKeptDescriptor, and closes all above.
bool keep_only(int descriptor) {
  if (dup2(descriptor, kKeptDescriptor) < 0) return false;
  closefrom(kKeptDescriptor + 1);
  return fcntl(kKeptDescriptor, F_SETFD, FD_CLOEXEC) == 0;
}

[[noreturn]] void report_failure(int report) {
  const int error = errno;
  _exit(write(report, &error, sizeof error) < 0 ? 126 : 127);
}

[[noreturn]] void become(char* const* words, char* const* environment, int report) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setpgid(0, 0);
  if (!redirect(STDIN_FILENO, "/dev/null", O_RDONLY) ||
      !redirect(STDOUT_FILENO, words[kLog], O_WRONLY | O_CREAT | O_APPEND) ||
      dup2(STDOUT_FILENO, STDERR_FILENO) < 0 || chdir(words[kWorkingFolder]) != 0 || !keep_only(report)) {
    report_failure(report);
  }
  if (take_lock(words[kLock])) execve(words[kCommand], words + kCommand, environment);
  report_failure(kKeptDescriptor);
}

int fork_twice(char* const* words, char* const* environment) {
  std::array<int, 2> report{};
  if (pipe2(report.data(), O_CLOEXEC) != 0) return errno;
  const pid_t middle = fork();
  if (middle == 0) {
    const pid_t last = fork();
    if (last == 0) become(words, environment, report[1]);
    if (last < 0) report_failure(report[1]);
    _exit(0);
  }
  int error = middle < 0 ? errno : 0;
  close(report[1]);
  if (middle > 0) {
    TEMP_FAILURE_RETRY(waitpid(middle, nullptr, 0));
    if (TEMP_FAILURE_RETRY(read(report[0], &error, sizeof error)) < 0) error = errno;
  }
  close(report[0]);
  return error;
}

[[noreturn]] void lead_session(int channel, char* const* environment) {
  if (setsid() < 0 || !keep_only(channel)) _exit(1);
  std::array<char, kMaxRequestBytes> request{};
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(recv(kKeptDescriptor, request.data(), request.size(), 0));
    if (size <= 0) _exit(0);
    std::array<char*, kMaxWords + 1> words{};
    size_t count = 0;
    for (char* word = request.data(); word < request.data() + size; word += std::strlen(word) + 1)
      words[count++] = word;
    const int error = fork_twice(words.data(), environment);
    send(kKeptDescriptor, &error, sizeof error, MSG_NOSIGNAL);
  }
}

}  // namespace

Launcher::~Launcher() {
  if (channel_ >= 0) close(channel_);
  if (leader_ > 0) TEMP_FAILURE_RETRY(waitpid(leader_, nullptr, 0));
}

int Launcher::start_leader() {
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view setting = *variable;
    if (hides_ == nullptr || !hides_(setting.substr(0, setting.find('=')))) environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return errno;
  leader_ = fork();
  if (leader_ == 0) {
    close(ends[0]);
    lead_session(ends[1], environment.data());
  }
  const int error = leader_ < 0 ? errno : 0;
  channel_ = ends[0];
  close(ends[1]);
  return error;
}

int Launcher::ask_leader(const Launch& launch) {
  std::vector<std::string> words{launch.folder / kLockName, launch.working_folder, launch.log};
  words.insert(words.end(), launch.command.begin(), launch.command.end());
  std::string request;
  for (const std::string& word : words) request.append(word.c_str(), std::strlen(word.c_str()) + 1);
  if (words.size() > kMaxWords || request.size() > kMaxRequestBytes) return E2BIG;
  int error = EPIPE;
  if (TEMP_FAILURE_RETRY(send(channel_, request.data(), request.size(), MSG_NOSIGNAL)) < 0 ||
      TEMP_FAILURE_RETRY(recv(channel_, &error, sizeof error, 0)) < 0) {
    return errno;
  }
  return error;
}

Result<> Launcher::launch(const Launch& launch) {
  int error = channel_ < 0 ? start_leader() : 0;
  if (error == 0) error = ask_leader(launch);
  if (error == 0) return {};
  return fail(Code::kUnavailable, "cannot start {} in {}: {}", launch.command.front(), launch.folder.string(),
              std::generic_category().message(error));
}

}  // namespace tp::local
