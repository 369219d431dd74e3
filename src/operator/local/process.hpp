// Signals a pool's processes, and says why one ended.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "common/pool/folder_lock.hpp"

namespace tp::local {

// Signals the process if `is_meant` then holds, so that one which has taken over the pid is left alone.
void signal_if(pid_t pid, int signal, const std::function<bool()>& is_meant);

// Does nothing if no process has the lock.
void signal_holder(const std::filesystem::path& folder, int signal);

// Continues a paused holder, but not one that has drained and is held by a tracer, such as a leak check at
// its exit. SIGCONT would cancel the stop of another thread, for which that tracer then waits for ever.
void resume_holder(const std::filesystem::path& folder);

// Sends SIGKILL, and waits a few seconds at most for the holders to end.
void kill_holders(const std::vector<std::filesystem::path>& folders);

// The last line of a log, for saying why a process ended.
std::string last_line(const std::filesystem::path& log);

}  // namespace tp::local
