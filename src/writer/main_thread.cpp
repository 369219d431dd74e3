#include "writer/main_thread.hpp"

#include <unistd.h>

#include <cstdlib>

#include "base/per_thread.hpp"
#include "env/loop.hpp"
#include "writer/thread.hpp"
#include "writer/threads.hpp"

namespace tp {
namespace {

void exit_after_last_thread(const sigset_t& programs_mask) {
  constexpr Duration kLookPeriod = 200ms;
  std::optional<bool> is_left;
  while ((is_left = is_left_to_library()) == false) std::this_thread::sleep_for(kLookPeriod);
  if (!is_left) return;
  pthread_sigmask(SIG_SETMASK, &programs_mask, nullptr);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

// Another thread may be joining the main one, which therefore cannot do the waiting.
struct EndOfThread {
  ~EndOfThread() try {
    sigset_t mask;
    pthread_sigmask(SIG_SETMASK, nullptr, &mask);
    start_background_thread("tidepool-exit", [mask] { exit_after_last_thread(mask); }).detach();
  } catch (const std::exception&) {
    return;
  }
};

}  // namespace

void watch_main_thread() {
  if (gettid() == getpid()) (void)per_thread<EndOfThread>();
}

}  // namespace tp
