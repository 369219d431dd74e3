#include "helper/daemon/stop_signals.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

namespace tp {
namespace {

std::atomic<bool> arrived = false;

sigset_t stop_signals() {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGTERM);
  sigaddset(&set, SIGINT);
  return set;
}

}  // namespace

void StopSignals::block() {
  const sigset_t set = stop_signals();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

bool StopSignals::arrives_within(Duration time) {
  const sigset_t set = stop_signals();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const timespec limit{seconds.count(), (time - seconds).count()};
  return sigtimedwait(&set, nullptr, &limit) > 0;
}

bool StopSignals::has_arrived() { return arrived; }

StopSignals::StopSignals(Loop& loop, std::function<void()> on_stop)
    : waiter_([this, &loop, on_stop = std::move(on_stop)] {
        const sigset_t set = stop_signals();
        bool interrupted = false;
        for (int signal = 0; sigwait(&set, &signal) == 0 && !closing_;) {
          if (!arrived.exchange(true)) loop.post(on_stop);
          if (signal != SIGINT || !std::exchange(interrupted, true)) continue;
          spdlog::error(
              "interrupted twice: leaving undrained. Keep the folder, and start a helper in it again");
          std::_Exit(1);
        }
      }) {
  // One that restart_process() has left for this thread alone.
  if (arrives_within(0s)) kill(getpid(), SIGTERM);
}

StopSignals::~StopSignals() {
  closing_ = true;
  pthread_kill(waiter_.native_handle(), SIGINT);
  waiter_.join();
}

}  // namespace tp
