// The puts of one run that are not yet saved: which to send next, and what to tell the user. No threads or
// I/O.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "rank/client/session.hpp"
#include "rank/writer/placement.hpp"

namespace tp {

class Backlog {
 public:
  using Ticket = uint64_t;  // Counts a run's puts.
  struct Attempt {
    Ticket ticket = 0;
    OutgoingBlock block;
  };

  // Enough to fill the uplink's batches.
  static constexpr size_t kMaxAttempts = kMaxBatchBlocks;
  static constexpr size_t kMaxAttemptBytes = size_t{32} << 20;

  explicit Backlog(const Declaration& declaration) : declaration_(declaration) {}

  Ticket add(const Placement& placement, pid_t thread = 0);
  // A part of a whole step, whose placement has only its step and key. Once it is prepared, it holds the
  // bytes of its record.
  Ticket add_part(const Placement& placement, size_t raw_bytes, pid_t thread);
  // It is not tried again, and the answer to an attempt that is under way is ignored. With a cause, it is a
  // put that has failed.
  void withdraw(Ticket ticket, const std::optional<Error>& cause);
  void prepared(Ticket ticket, Result<OutgoingBlock> block);
  // No attempt at it starts until it is moved. True if one is under way.
  bool hold(Ticket ticket);
  // Gives a part its step, which may be another. `change` does that to its block, if it is prepared.
  void move(Ticket ticket, StepIndex step, const std::function<void(OutgoingBlock&)>& change);
  // The attempts to start now. The lowest step goes first, since the pool may refuse later ones until it has
  // it.
  std::vector<Attempt> start_attempts();
  [[nodiscard]] bool has_room_for_an_attempt() const {
    return attempts_.size() < kMaxAttempts && attempt_bytes_ < kMaxAttemptBytes;
  }
  void answered(Ticket ticket, const Result<SendReport>& answer);

  [[nodiscard]] Ticket next_ticket() const { return next_ticket_; }
  [[nodiscard]] bool settled_before(Ticket ticket) const;
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  // True if puts are waiting, and none is of a step before this one.
  [[nodiscard]] bool has_only_steps_from(StepIndex step) const;
  [[nodiscard]] bool has_failure() const { return failed_ > 0; }
  [[nodiscard]] size_t held_bytes() const { return held_bytes_; }
  // Names the blocks that are waiting, and why. Empty if there are none.
  [[nodiscard]] std::string describe_unsaved() const;

  // Puts that failed for good. Each is an error of one take_warning(), and of one take_failure() as well.
  Result<> take_warning();
  Result<> take_failure();
  // A thread begins to flush, and ends with the failures that others have taken: those of its own puts, and
  // any since it began.
  void begin_flush(pid_t thread) { flushing_.insert(thread); }
  Result<> end_flush(pid_t thread);

 private:
  struct Entry {
    Placement placement;
    pid_t thread = 0;
    size_t bytes = 0;
    OutgoingBlock block;
    bool is_held = false;
  };

  void remove(Ticket ticket);
  void give_up(Ticket ticket, const Error& why);
  [[nodiscard]] Error failure() const;
  [[nodiscard]] bool must_wait(const Entry& entry) const;

  const Declaration& declaration_;
  Ticket next_ticket_ = 0;
  std::map<Ticket, Entry> entries_;
  std::set<std::pair<StepIndex, Ticket>> ready_;
  std::set<BlockKey> attempts_;
  std::map<Ticket, std::pair<BlockKey, size_t>> under_way_;  // With their bytes.
  size_t attempt_bytes_ = 0;
  size_t held_bytes_ = 0;
  std::string last_refusal_;

  Error first_failure_;
  std::vector<std::string> failed_names_;  // The first few.
  size_t failed_ = 0;
  bool warning_due_ = false;
  std::set<pid_t> failed_threads_;
  std::set<pid_t> flushing_;
  std::map<pid_t, Error> owed_;
};

}  // namespace tp
