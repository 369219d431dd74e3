#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "fake/scheduler.hpp"

namespace tp::sim {

// Where a process runs, and what is wrong there. It outlasts restarts.
struct Site {
  std::string name;
  Condition deaf;  // Nothing arrives.
  Condition mute;  // Nothing leaves.
  Condition slow_network;
  Condition slow_disk;
  Condition stuck_disk;
  Condition failing_disk;  // Some reads and writes.
  Condition full_disk;
  Condition no_etcd;
  Condition lagging_etcd;
  Condition no_store;
  Condition slow_store;
  Condition hung_store;
  Duration watch_stalls_until{0};    // No news comes from etcd before then.
  Duration sync_time{0};             // What its healthy disk adds to each sync.
  double link_bytes_per_second = 0;  // Each way. 0: no limit.
  Duration link_delay{0};
  double link_loss = 0;  // The share of frames that must be sent again.
  Site* via = nullptr;   // Set if it shares that site's link, and the faults of that link.
  Duration sending_until{0};
  Duration receiving_until{0};
  Duration turn_time{0};  // Of its one core, for each turn of a loop. 0: computing takes no time.
  Duration computing_until{0};
  bool powered = true;
  int64_t clock_error_ms = 0;

  Site& wire() { return via != nullptr ? *via : *this; }
};

// One life of a helper, uplink or rank. Events may refer to it until the run ends, so keep it after kill().
class Process final : public Loop {
 public:
  Process(Scheduler& scheduler, Site& site);

  Instant now() override { return boot_ + scheduler.now(); }
  int64_t unix_ms() override;
  uint64_t random() override { return scheduler.random.next(); }
  void post(std::function<void()> work) override;
  TimerId at(Instant when, std::function<void()> work) override;
  void cancel(TimerId timer) override { timers_.erase(timer); }

  void after(Duration delay, std::function<void()> work) { at(now() + delay, std::move(work)); }
  // As post(), for a request that has no precedence. Where computing takes time, it waits as in the real
  // loop: other work passes it, but gets at most two turns in a row, and timers wait for what came before
  // them.
  void defer(std::function<void()> work);
  Undo pause();
  void kill();
  [[nodiscard]] bool alive() const { return alive_; }
  // True if it was paused at any time since then, by the scheduler's clock.
  [[nodiscard]] bool paused_since(Duration time) const { return pauses_ > 0 || resumed_ >= time; }

  Scheduler& scheduler;
  Site& site;
  uint64_t turns = 0;    // Posted calls and timers that it has run.
  bool crashed = false;  // Rather than drained.
  // For each piece of work in the store that has been under way for 10 s, the keys that it has begun to
  // write.
  std::set<std::shared_ptr<const std::set<std::string>>> hung_writes;

 private:
  void wake();
  void take_turn();
  void run_next();

  Instant boot_;
  bool alive_ = true;
  bool woken_ = false;
  int pauses_ = 0;
  Duration resumed_{-1};
  TimerId last_timer_ = 0;
  std::deque<std::function<void()>> posted_;
  std::deque<std::pair<Duration, std::function<void()>>> deferred_;  // These two with when they came.
  std::deque<std::pair<Duration, TimerId>> due_;
  std::unordered_map<TimerId, std::function<void()>> timers_;
};

}  // namespace tp::sim
