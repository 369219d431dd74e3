// Admission: offers wait here until the window has room for them or their hold ends.
#pragma once

#include "env/network.hpp"
#include "stage/offer_queue.hpp"
#include "stage/peer_queues.hpp"
#include "stage/senders.hpp"
#include "stage/window.hpp"

namespace tp {

class Gate {
 public:
  // A share of the window. Whoever is given one owes a release().
  struct Permit {
    uint64_t machine = 0;
    uint64_t bytes = 0;
    Instant given;
  };

  struct Request {
    LinkId link = 0;
    uint64_t machine = 0;
    RunId run;
    double step_bytes = 0;
    StepIndex step = 0;
    uint64_t bytes = 0;
    Duration waited{0};
    Duration hold{0};
    // Runs after `beat` of waiting, unless that is 0, and again after `beat` and the pause that it is told.
    // If it gives false, the offer is turned away.
    Duration beat{0};
    std::function<bool(Duration pause)> keeps_waiting;
    // One of these runs, perhaps inside enter().
    std::function<void(const Permit&)> grant;
    std::function<void(Duration expected_wait, const Address& move_to)> turn_away;
  };

  // `blocked` says whether later stages are behind. Call pump() when that may have changed.
  Gate(Loop& loop, std::function<bool()> blocked, std::function<size_t()> pool_size)
      : loop_(loop), blocked_(std::move(blocked)), pool_size_(std::move(pool_size)) {}

  void enter(Request request);
  void received(uint64_t bytes);
  void release(const Permit& permit);
  // True if the permit's rank should try its link before it sends.
  [[nodiscard]] bool wants_sounding(const Permit& permit) const {
    return senders_.needs_sounding(permit.machine, permit.bytes, pool_size_());
  }
  // In place of release(), if that link was full.
  void take_back(const Permit& permit);
  void pump();
  void turn_all_away();
  // Sends the last offers in the queue, about `bytes` of them, to another helper. Returns how many bytes that
  // was.
  uint64_t send_tail_to(const Address& helper, uint64_t bytes);
  // Drops the offers of a rank that has gone, with no answer.
  void forget_link(LinkId link);

  [[nodiscard]] const Window& window() const { return window_; }
  [[nodiscard]] const Senders& senders() const { return senders_; }
  [[nodiscard]] size_t waiting() const { return waiting_.size(); }

  // Since an offer last waited or was granted.
  [[nodiscard]] Duration idle_time() const { return queue_.empty() ? loop_.now() - moved_ : 0ms; }
  [[nodiscard]] uint64_t backlog_bytes() const { return queue_.bytes(); }
  [[nodiscard]] uint64_t last_machine() const { return queue_.empty() ? 0 : queue_.back().machine; }
  // How long the queue will take, or else how long it has stood still.
  [[nodiscard]] Duration backlog_time() const;
  // Since the queue was last empty.
  [[nodiscard]] Duration queued_time() const { return queue_.empty() ? 0ms : loop_.now() - queued_since_; }
  [[nodiscard]] uint32_t grace_ms(Duration pause = 0ms) const { return peers.grace_ms(loop_.now(), pause); }

  PeerQueues peers;

 private:
  struct Waiting {
    Request request;
    OfferQueue::Entry entry;
    Instant until;
    Loop::TimerId timer = 0;
  };

  // The permit's machine is then granted nothing for `rest`.
  void end_permit(const Permit& permit, Duration rest);
  void wait_on(Waiting& waiting, Duration pause);
  void remind(Waiting& waiting);
  [[nodiscard]] Duration expected_wait(const Request& request);
  Request leave(uint64_t id);
  void turn_away(uint64_t id);

  Loop& loop_;
  std::function<bool()> blocked_;
  std::function<size_t()> pool_size_;
  Window window_;
  Senders senders_;
  OfferQueue queue_;
  std::map<uint64_t, Waiting> waiting_;
  std::set<std::pair<LinkId, uint64_t>> by_link_;
  uint64_t last_id_ = 0;
  Instant moved_;  // The last grant.
  Instant queued_since_;
};

}  // namespace tp
