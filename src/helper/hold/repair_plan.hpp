// What a helper has to repair, and in which order. It follows from who holds what and who is there, and never
// from how the store is doing. No I/O.
#pragma once

#include <deque>

#include "helper/hold/cover.hpp"
#include "helper/hold/passing_on.hpp"
#include "helper/hold/resends.hpp"

namespace tp {

// The most urgent first.
enum class Remedy : uint8_t {
  kRebuild,     // A stripe's unprotected records. Any of several disks' loss would destroy them.
  kCopy,        // Records that are on too few disks.
  kCopyStripe,  // It is all that there is of a record.
  kPassOn,      // Records that have their copies, but one of those is on a drainer.
  kSpread,      // Records that are on enough disks, but in too few failure domains.
};

// Records or stripes of one step.
struct RepairJob {
  Remedy remedy = Remedy::kCopy;
  StepName step;
  bool is_retry = false;
  bool is_anothers = false;  // That helper has had its turn.
  Holders partners;          // That have all its records.
  std::vector<HeldRef> records;
  std::vector<StripeRef> stripes;
  uint64_t memory = 0;  // That it needs while it is under way.
};

// Saved blocks that the loss of one more disk may destroy.
struct Exposed {
  uint64_t bytes = 0;
  Instant since = Instant::max();  // The oldest was found.
};

struct RepairPlan {
  uint64_t job_bytes = 0;  // A job takes nothing further once it has so many.
  std::deque<RepairJob> urgent;
  std::deque<RepairJob> spreading;  // Apart, so that nothing urgent waits for a domain that takes no copies.
  std::vector<HeldRef> to_write;    // They have waited for a copy in vain.
  Exposed exposure;
  size_t bears = 1;      // The fewest further failures that anything would survive, up to the pool's setting.
  uint64_t to_take = 0;  // The staging space that its rebuilding needs here.
  size_t looked_at = 0;
  bool has_more = false;  // A later plan may have other jobs, with no change to tell of it.
};

class RepairPlanner {
 public:
  RepairPlanner(Node& node, const Holdings& holdings, const Stripes& stripes, Presence& presence,
                PassingOn& passing_on, Resends& resends)
      : node_(node),
        holdings_(holdings),
        stripes_(stripes),
        presence_(presence),
        passing_on_(passing_on),
        resends_(resends) {}

  // For all stripes, and the records of `steps`, which are in order. It notes in each since when it has been
  // exposed.
  RepairPlan plan(std::span<const StepName> steps, uint64_t job_bytes);
  // By copies of the record. It lacks nothing while it has a parity for each failure instead.
  [[nodiscard]] Cover cover_of(const Held& held);
  // By the stripe's own copies, which it needs only if it is stuck, or another helper must rebuild it.
  [[nodiscard]] Cover cover_of(const HeldStripe& stripe);
  // For one more copy, or for all of a drainer's.
  [[nodiscard]] bool has_helpers_besides(const Holders& partners) const;

 private:
  void add_stripe(RepairPlan& plan, const StripeRef& stripe);
  void add_record(RepairPlan& plan, const HeldRef& held);
  void pass_on(RepairPlan& plan, const HeldRef& held, bool lacks_a_copy);
  [[nodiscard]] Cover cover_without(const Held& held, const Holders& leavers);
  [[nodiscard]] size_t parities_of(const Held& held);
  [[nodiscard]] bool falls_to_one_of(const Holders& others, uint64_t lot) const;
  void note_exposure(RepairPlan& plan, Instant& since, uint64_t bytes) const;

  Node& node_;
  const Holdings& holdings_;
  const Stripes& stripes_;
  Presence& presence_;
  PassingOn& passing_on_;
  Resends& resends_;
};

}  // namespace tp
