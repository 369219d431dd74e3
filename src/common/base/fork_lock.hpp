#pragma once

#include <mutex>

namespace tp {

// For state that a forked child may go on using, as a reader's. fork() takes it, so the child finds it free.
// The whole process shares it: hold it only briefly, and never over I/O.
std::mutex& fork_lock();

}  // namespace tp
