// Which pieces a helper takes now. Bytes count from their grant until they are synced. It keeps only as many
// requests as it can serve soon, and tells the others when to come back. No I/O.
#pragma once

#include <list>

#include "common/protocol/window.hpp"
#include "helper/stage/user_queue.hpp"

namespace tp {

class Credit {
 public:
  struct Request {
    RunId run;
    double step_bytes = 0;  // 0 if the run is not known here.
    StepIndex step = 0;
    Instant since;
    uint64_t bytes = 0;
    bool is_raw = false;
    bool goes_first = false;  // Another helper's own credit may depend on it.
    std::string user;         // The run's owner.
    bool is_urgent = false;   // As in OfferPiece.
  };
  // One of the first two is called for each request, unless it is dropped first.
  struct Hooks {
    std::function<void(uint64_t id)> on_granted;
    std::function<void(uint64_t id, Duration busy_for)> on_refused;
    std::function<bool()> takes_raw;
  };

  Credit(Loop& loop, Hooks hooks) : loop_(loop), hooks_(std::move(hooks)) {}
  Credit(const Credit&) = delete;
  Credit& operator=(const Credit&) = delete;
  ~Credit();

  void ask(uint64_t id, Request request);
  void note_arrived(uint64_t id);
  void note_synced(uint64_t id);
  void drop(uint64_t id);
  // Call it when takes_raw() may have changed.
  void pump();

  [[nodiscard]] size_t waiting() const { return waiting_.size(); }
  [[nodiscard]] bool is_busy() const { return loop_.now() - last_use_ < kCreditLife || in_flight_ > 0; }
  // It has had pieces on their way for most of the last moments. If not, its link and its disk have time to
  // spare.
  [[nodiscard]] bool is_pressed() const { return is_busy() && (occupancy() > 0.5 || !waiting_.empty()); }
  [[nodiscard]] Duration busy_time() const;  // With anything granted or waiting.

 private:
  struct Waiting {
    Request request;
    Loop::TimerId timer = 0;
  };
  struct Grant {
    uint64_t bytes = 0;
    Instant when;
    uint64_t* counts_in = nullptr;  // Null once it has lapsed.
    Loop::TimerId timer = 0;
  };

  [[nodiscard]] std::optional<uint64_t> next() const;
  Request take_out(uint64_t id);
  [[nodiscard]] bool may_pass(const Request& request) const;
  void grant(uint64_t id, uint64_t& account);
  void refuse(uint64_t id);
  void release(Grant& grant);
  [[nodiscard]] Duration oldest_grant() const;
  [[nodiscard]] double occupancy() const;
  void note_load();

  Loop& loop_;
  Hooks hooks_;
  Window window_{kLeastCredit};
  UserQueue queue_;
  std::list<uint64_t> first_;
  std::map<uint64_t, Waiting> waiting_;
  std::map<uint64_t, Grant> grants_;
  uint64_t in_flight_ = 0;
  uint64_t passing_ = 0;  // Beside the window.
  Instant booked_until_;  // When those that were refused could all have been served.
  Instant last_use_;
  std::optional<Instant> busy_since_;
  Duration busy_time_{0};
  double occupancy_ = 0;  // A running mean of `is_occupied_`, as of `last_load_`.
  bool is_occupied_ = false;
  Instant last_load_;
  bool pumping_ = false;
};

}  // namespace tp
