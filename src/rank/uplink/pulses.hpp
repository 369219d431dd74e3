// Keeps one helper told of how long this uplink's ranks have waited, and why. It moves on to another when
// that one does not answer.
#pragma once

#include <deque>

#include "common/async/peers.hpp"
#include "common/async/task.hpp"
#include "common/place/routes.hpp"
#include "common/protocol/pulse.hpp"

namespace tp {

class Pulses {
 public:
  struct Hooks {
    std::function<std::vector<RunWait>()> waits;  // Of every run in use, by run.
    std::function<RunShape()> some_run;           // In use. Its helpers are the likeliest to be connected.
    std::function<void()> on_no_helper;           // The view is empty or stale.
  };

  Pulses(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Hooks hooks, bool has_neighbours);
  Pulses(const Pulses&) = delete;
  Pulses& operator=(const Pulses&) = delete;
  ~Pulses();

  // Call it when a run comes into use, every kBeat while any rank waits, and once afterwards.
  void look();
  // Whose link is full, if the last answers have shown that.
  [[nodiscard]] Trouble full_link() const { return loop_.now() < full_link_until_ ? full_link_ : Trouble(); }

 private:
  struct Told {
    LinkId link = 0;
    uint64_t serial = 0;
  };

  void take_waits();
  Task<> keep_telling();
  [[nodiscard]] Duration gap_while_waiting() const;
  [[nodiscard]] Address choose_helper();
  void on_answer(const Address& from, uint64_t serial, Duration took, const PulseAnswer& answer);

  Loop& loop_;
  Rpc& rpc_;
  Peers& peers_;
  Routes& routes_;
  Hooks hooks_;
  bool has_neighbours_;  // As in Placer.
  Pulse pulse_;
  std::map<RunId, std::deque<Trouble>> causes_;  // At the last few looks.
  std::map<Address, Told> told_;
  std::vector<Address> tried_;  // Since the last answer.
  Address home_;                // That gave it.
  uint64_t answered_ = 0;
  Duration least_gap_{0};  // Between two pulses. It grows with the time that helpers take to answer.
  bool has_news_ = false;  // A run or a wait has come or gone.
  Trouble full_link_;
  Instant full_link_until_ = Instant::min();
  std::array<Duration, 3> queues_{};  // That the last pulses met.
  Bell changed_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Scope scope_;
};

}  // namespace tp
