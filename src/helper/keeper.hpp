// Follows etcd, and does what each run's ledger needs of this helper: a publisher where it is a member, and
// its other duties in their turn, a bounded number at once.
#pragma once

#include "helper/duties.hpp"
#include "helper/work_queue.hpp"
#include "ledger/handover.hpp"
#include "ledger/options.hpp"
#include "publish/publisher.hpp"

namespace tp {

class Keeper {
 public:
  Keeper(Node& node, Members& members, Proposer& proposer, Assembler& assembler, LedgerOptions options);

  // Has this helper try, for a few seconds, to give a parked ledger members.
  void wake(const RunId& run);
  // Puts off the parking of a ledger that has members.
  void keep(const RunId& run) { idle_.keep(run); }
  // True if no ledger depends on this helper. The last to leave a pool see its complete steps published.
  [[nodiscard]] bool is_free() const;

 private:
  struct Tending {
    explicit Tending(Loop& loop) : changed(loop) {}
    Bell changed;
    std::optional<Revision> settle_tried;
    bool settle_may_succeed = false;  // If it is tried again.
    Instant first_due;                // Of its present duty.
    Turn turn;
    std::optional<Handover> handover;  // In progress.
  };

  void review_soon(const RunId& run);
  void review_all_soon();
  Task<> review_runs();
  void review(const RunId& id);
  void update_publisher(const RunId& id);
  [[nodiscard]] bool is_wished(const RunEntry& run) const;
  [[nodiscard]] bool may_have_claimed(const RunEntry& run) const;
  [[nodiscard]] std::optional<Duty> duty(const RunEntry& run) const;
  [[nodiscard]] Instant earliest_start(const RunEntry& run, const Duty& duty) const;
  void queue(std::optional<WorkQueue::Ticket>& ticket, const RunEntry& run, const Duty& duty,
             Tending& tending);
  Task<> tend(RunId id, Tending& tending);
  Task<Result<>> perform(RunRef run, Duty duty, int failures, Tending& tending);
  Task<Result<>> unless_wished(RunRef run, Task<Result<>> work, Tending& tending);
  Task<Result<>> release(RunRef run, Tending& tending);
  Task<Result<>> leave(RunRef run);
  Task<> record(RunId run, LedgerConfig next);

  Node& node_;
  Members& members_;
  Proposer& proposer_;
  Assembler& assembler_;
  LedgerOptions options_;
  std::map<RunId, Instant> wished_until_;  // Until the run has members, or its claim has been seen to.
  std::map<RunId, Tending> tending_;
  std::map<RunId, std::unique_ptr<Publisher>> publishers_;
  std::set<RunId> to_review_;
  bool review_all_ = false;
  Bell review_;
  size_t unrecorded_ = 0;  // Handovers that it has won a moment ago.
  FellowWatch fellows_{node_, [this] { review_all_soon(); }};
  IdleWatch idle_{node_, members_, options_.idle_time};
  Duties duties_{node_, members_, fellows_, idle_, options_.idle_time};
  // Apart, because ledgers must be able to move while the store hangs, and opens must not wait for closes.
  WorkQueue moves_;
  WorkQueue resumes_;
  WorkQueue store_work_;
  Scope scope_;
};

}  // namespace tp
