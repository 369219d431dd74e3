// Processes of a pool. Each is known by the lock that it holds on the file `lock` in its folder, and never by
// a remembered pid: the kernel drops the lock when the process ends, and names the holder while it lives.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "common/base/result.hpp"

namespace tp {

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
// The same, without the wait, given the file.
std::optional<pid_t> lock_holder(const std::filesystem::path& file);

bool is_stopped_by_signal(pid_t pid);
// True if it is stopped by a signal or a debugger.
bool is_paused(pid_t pid);

// The words that it was started with. None if there is no such process.
std::vector<std::string> command_of(pid_t pid);

}  // namespace tp
