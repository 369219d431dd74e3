// A loop whose time passes only when a test says so.
#pragma once

#include <map>

#include "common/env/loop.hpp"

namespace tp::test {

class ManualLoop final : public Loop {
 public:
  Instant now() override { return now_; }
  int64_t unix_ms() override { return 0; }
  uint64_t random() override { return ++draws_ * 0x9e3779b97f4a7c15; }
  void post(std::function<void()> work) override { at(now_, std::move(work)); }
  TimerId at(Instant when, std::function<void()> work) override {
    timers_[{std::max(when, now_), ++last_timer_}] = std::move(work);
    return last_timer_;
  }
  void cancel(TimerId timer) override {
    std::erase_if(timers_, [timer](const auto& item) { return item.first.second == timer; });
  }

  // As if the process were paused.
  void skip(Duration time) { now_ += time; }
  void run_for(Duration time) {
    const Instant end = now_ + time;
    while (!timers_.empty() && timers_.begin()->first.first <= end) {
      const auto timer = timers_.extract(timers_.begin());
      now_ = std::max(now_, timer.key().first);
      timer.mapped()();
    }
    now_ = end;
  }

 private:
  Instant now_ = Instant() + 1h;
  uint64_t draws_ = 0;
  TimerId last_timer_ = 0;
  std::map<std::pair<Instant, TimerId>, std::function<void()>> timers_;
};

}  // namespace tp::test
