// If the main thread calls pthread_exit(), the process exits with 0 once its other threads have ended. This
// library's threads must not count, or it would never end, and take no signal but SIGKILL.
#pragma once

namespace tp {

// Has an effect only on the main thread.
void watch_main_thread();

}  // namespace tp
