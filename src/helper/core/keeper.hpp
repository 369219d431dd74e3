// Does what each run's ledger needs of this helper: a publisher where it is a member, and its other duties in
// their turn, a bounded number at once.
#pragma once

#include "helper/core/duties.hpp"
#include "helper/core/work_queue.hpp"
#include "helper/ledger/options.hpp"
#include "helper/publish/publisher.hpp"

namespace tp {

class Keeper {
 public:
  Keeper(Node& node, Members& members, PublisherParts publishing, LedgerOptions options);

  // These two have this helper try, for a few seconds, to give a parked ledger members, or to close a run.
  // `is_new` if this helper has just declared the run.
  void wake(const RunId& run, bool is_new = false);
  void close(const RunId& run);
  // Puts off the parking of a ledger that has members.
  void keep(const RunId& run) { idle_.keep(run); }
  // Call it when the node is draining.
  void drain();
  // How ledgers still depend on this helper, or null.
  [[nodiscard]] const char* drain_obstacle() const;
  // Call it last in a drain, once the helper takes no copy any more.
  Task<> note_drained();

 private:
  struct Wishes {
    Instant resume_until;
    Instant close_until;
    bool closes_again = false;  // The run was half closed when that was asked for.
    bool is_new = false;
  };
  struct Tending {
    explicit Tending(Loop& loop) : changed(loop) {}
    Bell changed;
    int failures = 0;   // In its present duty,
    Instant first_due;  // which was due then.
    Bid bid;
  };

  [[nodiscard]] bool is_of_no_use(const Member& copy) const;
  void review_soon(const RunId& run);
  void review_all_soon();
  Task<> review_runs();
  Task<> review_earlier_copies();
  Task<> learn_own_ledgers();
  void review(const RunId& id);
  void update_publisher(const RunId& id);
  [[nodiscard]] std::optional<Duty> duty(const RunId& id, Chore chore) const;
  [[nodiscard]] uint64_t epoch_of(const RunId& id) const;
  [[nodiscard]] Instant earliest_start(const RunId& id, Chore chore, const Duty& duty) const;
  void queue(std::optional<WorkQueue::Ticket>& ticket, const RunId& id, Chore chore, const Duty& duty,
             Bell called);
  Task<> tend(RunId id, Chore chore, Tending& tending);
  Task<Result<>> perform(RunId id, Chore chore, Duty duty, Tending& tending);
  Task<Result<>> until_overtaken(RunRef run, Task<Result<>> work, Tending& tending);
  Task<Result<>> hand_over(RunRef run, Duty duty, Tending& tending);
  Task<Result<>> leave(RunRef run);
  Task<> post(RunId id);

  Node& node_;
  Members& members_;
  PublisherParts publishing_;
  LedgerOptions options_;
  std::map<RunId, Wishes> wishes_;
  std::set<RunId> in_doubt_;
  std::map<RunId, ConfigId> awaiting_operator_;
  std::map<std::pair<RunId, Chore>, Tending> tending_;
  std::map<RunId, std::unique_ptr<Publisher>> publishers_;
  std::set<RunId> to_review_;
  bool knows_own_ledgers_ = false;
  bool review_all_ = false;
  Bell review_;
  Bell copies_changed_{node_.loop};
  FellowWatch fellows_{node_, [this] { review_all_soon(); }};
  IdleWatch idle_{node_, members_, options_.idle_time};
  Duties duties_{node_, members_, fellows_, idle_, options_.idle_time};
  // Apart, because ledgers must be able to move while the store hangs, and opens must not wait for closes.
  WorkQueue moves_;
  WorkQueue resumes_;
  WorkQueue store_work_;
  WorkQueue links_;
  WorkQueue news_;
  Scope scope_;
};

}  // namespace tp
