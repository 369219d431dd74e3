#include "fake/process.hpp"

namespace tp::sim {

Process::Process(Scheduler& scheduler, Site& site)
    : scheduler(scheduler), site(site), boot_(scheduler.random.around(10s, 10'000h)) {}

int64_t Process::unix_ms() {
  constexpr int64_t kStartMs = 1'700'000'000'000;
  return kStartMs + to_ms(scheduler.now()) + site.clock_error_ms;
}

void Process::post(std::function<void()> work) {
  if (!alive_) return;
  posted_.push_back(std::move(work));
  wake();
}

void Process::defer(std::function<void()> work) {
  if (!alive_ || (site.wire().turn_time == 0s && deferred_.empty())) return post(std::move(work));
  deferred_.emplace_back(scheduler.now(), std::move(work));
  wake();
}

Loop::TimerId Process::at(Instant when, std::function<void()> work) {
  const TimerId timer = ++last_timer_;
  if (!alive_) return timer;
  timers_.emplace(timer, std::move(work));
  scheduler.after(std::max(when, now()) - now(), [this, timer] {
    if (!timers_.contains(timer)) return;
    due_.emplace_back(scheduler.now(), timer);
    wake();
  });
  return timer;
}

Undo Process::pause() {
  ++pauses_;
  return Undo([this] {
    --pauses_;
    resumed_ = scheduler.now();
    wake();
  });
}

void Process::kill() {
  alive_ = false;
  posted_.clear();
  deferred_.clear();
  timers_.clear();
}

void Process::wake() {
  if (!std::exchange(woken_, true)) scheduler.after(scheduler.random.up_to(50us), [this] { take_turn(); });
}

void Process::take_turn() {
  Site& machine = site.wire();
  while (pauses_ == 0 && !(posted_.empty() && deferred_.empty() && due_.empty())) {
    run_next();
    if (machine.turn_time == 0s) continue;
    machine.computing_until = std::max(machine.computing_until, scheduler.now()) + machine.turn_time;
    return scheduler.after(machine.computing_until - scheduler.now(), [this] { take_turn(); });
  }
  woken_ = false;
}

void Process::run_next() {
  ++turns;
  if (!deferred_.empty()) {
    const bool timer_is_due = !due_.empty() && due_.front().first < deferred_.front().first;
    if (turns % 3 == 0 || (posted_.empty() && !timer_is_due)) {
      const std::function<void()> work = std::move(deferred_.front().second);
      deferred_.pop_front();
      return work();
    }
  }
  if (!posted_.empty()) {
    const std::function<void()> work = std::move(posted_.front());
    posted_.pop_front();
    return work();
  }
  const auto timer = timers_.extract(due_.front().second);
  due_.pop_front();
  if (!timer.empty()) timer.mapped()();
}

}  // namespace tp::sim
