#include "rank/writer/lent_loop.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <system_error>

#include "rank/writer/waiting.hpp"

namespace tp {
namespace {

// After the end of a loan, so that the loop's thread does not wake together with a borrower that is on time.
constexpr Duration kOverdue = 20ms;

timespec time_until(Instant when) {
  const Duration left = when > now() ? std::max<Duration>(when - now(), 1ns) : 1ns;
  return {left / 1s, (left % 1s).count()};
}

bool subscribe(int epoll, int operation, int descriptor, uint32_t events) {
  epoll_event event{.events = events};
  return ::epoll_ctl(epoll, operation, descriptor, &event) == 0;
}

// The loop's system calls would end a cancelled thread in the midst of a turn.
class Uncancellable {
 public:
  Uncancellable() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { ::pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = 0;
};

}  // namespace

LentLoop::LentLoop(EventLoop& loop)
    : loop_(loop),
      alarm_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
      wakeups_(::epoll_create1(EPOLL_CLOEXEC)) {
  // By its edge, so that the alarm need never be read.
  if (alarm_ >= 0 && wakeups_ >= 0 && subscribe(wakeups_, EPOLL_CTL_ADD, alarm_, EPOLLIN | EPOLLET) &&
      subscribe(wakeups_, EPOLL_CTL_ADD, loop_.descriptor(), EPOLLIN))
    return;
  const int error = errno;
  ::close(wakeups_);
  ::close(alarm_);
  throw std::system_error(error, std::system_category(), "cannot start an event loop");
}

LentLoop::~LentLoop() {
  ::close(wakeups_);
  ::close(alarm_);
}

void LentLoop::run() {
  std::unique_lock lock(mutex_);
  while (!is_over_) {
    if (loan_ends_ && now() >= *loan_ends_ + kOverdue) set_loan(std::nullopt);
    const Instant due = loan_ends_ ? *loan_ends_ + kOverdue : turn();
    if (due <= now()) continue;
    wake_at(due);
    lock.unlock();
    std::array<epoll_event, 2> events{};
    const int count = ::epoll_wait(wakeups_, events.data(), events.size(), -1);
    invariant(count >= 0 || errno == EINTR, "the event loop's descriptor is open");
    lock.lock();
  }
  set_loan(std::nullopt);
  if (failure_) std::rethrow_exception(failure_);
}

void LentLoop::stop() {
  loop_.post([this] { is_over_ = true; });
}

void LentLoop::post_and_run(std::function<void()> work, const std::function<bool()>& is_done) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || loan_ends_ || is_over_) return loop_.post(std::move(work));
  const Uncancellable uncancellable;
  const Instant ends = now() + kLongestLoan;
  set_loan(ends);
  wake_at(ends + kOverdue);
  Instant due = turn(std::move(work));
  for (; !is_over_ && !is_done() && now() < ends; due = turn()) {
    if (due <= now()) continue;
    lock.unlock();
    {
      const Activity sleeping(Activity::kAtRest);
      pollfd ready{.fd = loop_.descriptor(), .events = POLLIN};
      const timespec timeout = time_until(std::min(due, ends));
      ::ppoll(&ready, 1, &timeout, nullptr);
    }
    lock.lock();
    if (loan_ends_ != ends) return;
  }
  set_loan(std::nullopt);
  wake_at(std::max(due, now()));
}

// Gives the time of the next, unless something arrives sooner.
Instant LentLoop::turn(std::function<void()> work) {
  try {
    const Instant due = loop_.take_turn(std::move(work));
    if (!is_over_) return due;
  } catch (...) {
    failure_ = std::current_exception();
    is_over_ = true;
  }
  return Instant::min();
}

void LentLoop::set_loan(std::optional<Instant> ends) {
  loan_ends_ = ends;
  invariant(subscribe(wakeups_, EPOLL_CTL_MOD, loop_.descriptor(), ends ? 0U : EPOLLIN),
            "the event loop's descriptor is open");
}

void LentLoop::wake_at(Instant when) {
  if (std::exchange(alarm_at_, when) == when) return;
  const itimerspec alarm{.it_value = when == Instant::max() ? timespec{} : time_until(when)};
  ::timerfd_settime(alarm_, 0, &alarm, nullptr);
}

}  // namespace tp
