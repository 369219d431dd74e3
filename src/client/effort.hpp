// Where a block stands with the helpers that it has tried.
#pragma once

#include "client/inquiry.hpp"
#include "client/transfer.hpp"

namespace tp {

// An offer that a helper has not answered yet. It stays in the helper's queue from one attempt to the next.
struct PendingOffer {
  PendingOffer(Rank& rank, Address helper, const Offer& request, Buffers values, Duration patience);
  // True if the helper's first word is overdue by that much.
  [[nodiscard]] bool is_ignored(Instant now, Duration by) const {
    return !heard && events.empty() && now >= asked + beat + by;
  }

  Rank::Lease lease;
  Instant asked;
  Duration hold;
  Duration beat;
  bool encode;
  bool has_values;
  bool heard = false;
  Inbox<std::variant<uint64_t, Result<OfferReply>>> events;  // A packed WaitReport, or the answer.
};

// What one attempt at a block leaves for the next.
struct Effort {
  // The next helper has a budget of its own. Empty: choose one.
  void turn_to(Address next);
  // The rank's other blocks keep away from it too.
  void leave_helper(Rank& rank);
  // The helper has been silent, stuck or slow, so this block does not come back to it. In a crowd, a second
  // such helper is a sign of overload, and the block stays away for a while.
  void note_hold_up(Rank& rank);
  // That is a hold-up, and a sign that the rank's own link is slow, unless the block had to start over.
  void note_budget_used(Rank& rank);
  // Like a hold-up, for a helper that may only have had a queue, which is no such sign.
  void keep_off_helper(Rank& rank);
  // Unless `delay` is 0, it makes no offer until so long after it began, and the helper's budget starts then.
  void take_new_turn(Duration delay);
  // Call it at the helper's first offer.
  void begin_budget(Rank& rank, Duration budget);
  // When to see whether the helper must be left.
  [[nodiscard]] Instant next_look() const { return inquiry ? std::min(*due, inquiry->next_look()) : *due; }
  // True if the helper is the one that the block has left before.
  [[nodiscard]] bool met_again() const { return inquiry && inquiry->found_one_fault(); }

  Digest digest;
  Instant began;
  Instant rested;      // When an attempt last stopped staging it.
  Instant resume;      // It makes no offer before this.
  Duration queued{0};  // In queues, while others were long too.
  uint64_t attempts = 0;
  uint64_t preference = 0;
  Address helper;
  std::optional<Instant> due;  // When its budget ends, once it has had an offer.
  std::vector<Address> held_up_by;
  std::unique_ptr<Inquiry> inquiry;  // Into `helper`, if one other has held the block up.
  Address suggested;                 // By the helper before.
  // At most one of these is in progress with `helper`.
  std::unique_ptr<PendingOffer> offer;
  std::unique_ptr<Transfer> transfer;
  std::optional<Staged> staged;  // By `helper`, too late in an attempt to be committed.
  bool replaces_staged = false;  // The retry came late or with other values, and may do so each time.
  bool starts_over = false;      // So part of this helper's budget went on a block that it did stage.
  bool was_committed = false;    // `staged` is from a commit that had no answer.
  bool asks_the_way = false;     // With its latest offer.
  bool told_to_wait = false;
  bool met_delay = false;     // The pool was slow to answer, or an attempt has ended.
  uint32_t failures = 0;      // Since the last answer.
  uint32_t refusals = 0;      // How many helpers were gone, or sent it away.
  uint32_t setbacks = 0;      // How many helpers it has left for being silent or stuck.
  uint32_t slow_helpers = 0;  // How many have used up their budget.
  uint32_t hold_ups = 0;
  uint32_t yields = 0;  // How many grants it has given back because the link was full.
};

}  // namespace tp
