// Gives back to records and stripes the protection that they have lost, from what helpers have. It never uses
// the store or waits for it, so it goes at the pace of disks and links.
#pragma once

#include "common/protocol/window.hpp"
#include "helper/hold/hooks.hpp"
#include "helper/hold/repair_plan.hpp"
#include "helper/hold/stripe_copier.hpp"
#include "helper/hold/take_over.hpp"

namespace tp {

class Repair {
 public:
  Repair(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, Watchlist& watchlist,
         TakeOver& take_over, PassingOn& passing_on, Resends& resends, CopyElsewhere copy);

  // Call it when something may have lost its protection, or a drain has begun.
  void wake();
  // Of a record with no partner, which the last plan has not seen.
  void note_bare() { plan_.bears = 0; }
  [[nodiscard]] bool is_busy() const { return urgent_.jobs > 0; }
  // These three as of the last plan.
  [[nodiscard]] uint64_t bytes_to_take() const { return plan_.to_take; }
  [[nodiscard]] Exposed exposure() const { return plan_.exposure; }
  [[nodiscard]] uint32_t bears() const { return static_cast<uint32_t>(plan_.bears); }

 private:
  // Jobs under way. Too many would fill a slow link until sound helpers seem silent, whose records would then
  // be repaired too. So the window begins small, and grows for as long as more jobs get more done.
  struct Flow {
    uint64_t most_bytes = 0;
    Window window{kPieceBytes};
    uint64_t bytes = 0;
    size_t jobs = 0;

    [[nodiscard]] bool has_room(Instant now);
    [[nodiscard]] uint64_t bytes_of_a_job(Instant now);
  };

  Task<> run();
  void make_plan();
  void start_jobs(std::deque<RepairJob>& jobs, Flow& flow);
  Task<> run_job(RepairJob job, Flow& flow);
  // These are true if they have moved any bytes.
  Task<bool> rebuild(RepairJob job);
  Task<bool> copy_records(RepairJob job, std::optional<Loaded> loaded = std::nullopt);
  Task<bool> copy_stripe(StripeRef stripe);
  void note_copies(const RepairJob& job, Errand errand, const Holders& holders,
                   const std::vector<HeldRef>& records);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  Watchlist& watchlist_;
  TakeOver& take_over_;
  PassingOn& passing_on_;
  CopyElsewhere copy_;
  RepairPlanner planner_;
  StripeCopier stripe_copier_;
  RepairPlan plan_;
  Instant planned_;
  bool is_outdated_ = false;         // The plan.
  Flow urgent_{uint64_t{48} << 20};  // Twice that was no quicker on a disk of 2 GB/s.
  Flow spreading_{uint64_t{16} << 20};
  Bell work_;
  Scope jobs_;
  Scope scope_;
};

}  // namespace tp
