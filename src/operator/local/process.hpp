// Processes of a pool. Each is known by the lock that it holds on the file `lock` in its folder, and never by
// a remembered pid: the kernel drops the lock when the process ends, and names the holder while it lives.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "common/base/result.hpp"

namespace tp::local {

constexpr const char* kLockName = "lock";

// Locks that file until this process ends, or sets errno. Safe between fork and exec.
bool take_lock(const char* file);

// Why a lock that nobody holds could not be taken, given errno.
Error lock_failure(const std::filesystem::path& path, int number);

// Takes the folder's lock until this process ends. kConflict if another process has it.
Result<> lock_folder(const std::filesystem::path& folder);

// Empty if no process has the lock. One that has been killed is waited for. The holder itself must not ask:
// that would release it.
std::optional<pid_t> folder_holder(const std::filesystem::path& folder);

// Signals the process if `is_meant` then holds, so that one which has taken over the pid is left alone.
void signal_if(pid_t pid, int signal, const std::function<bool()>& is_meant);

// Does nothing if no process has the lock.
void signal_holder(const std::filesystem::path& folder, int signal);

// Sends SIGKILL, and waits a few seconds at most for the holders to end.
void kill_holders(const std::vector<std::filesystem::path>& folders);

// True if it is stopped by a signal or a debugger.
bool is_paused(pid_t pid);

// The words that it was started with. None if there is no such process.
std::vector<std::string> command_of(pid_t pid);

// The last line of a log, for saying why a process ended.
std::string last_line(const std::filesystem::path& log);

}  // namespace tp::local
