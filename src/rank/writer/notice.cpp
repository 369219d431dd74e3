#include "rank/writer/notice.hpp"

#include <csignal>
#include <cstdio>

namespace tp {

void print_notice(const char* text) {
  sigset_t pipe;
  sigset_t before;
  sigset_t pending;
  sigemptyset(&pipe);
  sigaddset(&pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &pipe, &before);
  sigpending(&pending);
  const timespec no_wait{};
  if (std::fprintf(stderr, "tidepool: %s\n", text) < 0 && sigismember(&pending, SIGPIPE) == 0)
    sigtimedwait(&pipe, nullptr, &no_wait);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace tp
