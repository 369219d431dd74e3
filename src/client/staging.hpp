// The first half of a send: finding a helper that grants the block, and getting it STAGED there.
#pragma once

#include "client/transfer.hpp"

namespace tp {

struct OpenRun {
  Declaration declaration;
  uint64_t first_group = 0;
  [[nodiscard]] uint64_t group_of(Slot slot) const { return first_group + slot / group_size(declaration); }
};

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
  void turn_to(Address next) {
    helper = std::move(next);
    due.reset();
  }

  Digest digest;
  Instant began;
  Instant rested;  // When an attempt last stopped staging it.
  uint64_t attempts = 0;
  uint64_t preference = 0;
  Address helper;
  std::optional<Instant> due;  // When its budget ends, once it has had an offer.
  std::vector<Address> held_up_by;
  Address suggested;  // By the helper before.
  // At most one of these is in progress with `helper`.
  std::unique_ptr<PendingOffer> offer;
  std::unique_ptr<Transfer> transfer;
  std::optional<Staged> staged;  // By `helper`, too late in an attempt to be committed.
  bool replaces_staged = false;  // The retry came late or with other values, and may do so each time.
  bool was_committed = false;    // `staged` is from a commit that had no answer.
  bool asks_the_way = false;     // With its latest offer.
  bool told_to_wait = false;
  bool met_delay = false;     // The pool was slow to answer, or an attempt has ended.
  uint32_t failures = 0;      // Since the last answer.
  uint32_t refusals = 0;      // How many helpers were gone, or sent it away.
  uint32_t setbacks = 0;      // How many helpers it has left for being silent or stuck.
  uint32_t slow_helpers = 0;  // How many have used up their budget.
};

class Staging {
 public:
  Staging(Rank& rank, const OpenRun& run, const OutgoingBlock& block, Effort& effort);

  // Makes no offer after `last_offer`, and returns by `cut_off` with kUnavailable, the reason for a BUSY.
  // It returns at a first failure if it `may_end_early`. On success the block is at effort.helper.
  Task<Result<Staged>> run(Instant last_offer, Instant cut_off, std::function<bool()> may_end_early);

 private:
  Task<std::optional<Result<Staged>>> try_helper(Instant last_offer, Instant cut_off);
  Task<std::optional<Result<Grant>>> wait_for_grant(Instant last_offer);
  Address choose();
  void make_offer();
  void look_elsewhere();
  void note_wait(std::string_view why);
  void extend_budget(uint32_t grace_ms);
  bool is_overdue();
  Error leave_as_slow();
  void note_hold_up();
  Result<Grant> read_answer(Result<OfferReply> reply);
  [[nodiscard]] bool is_lost() const;
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Duration budget() const;
  [[nodiscard]] Duration allowance(Duration fixed) const;
  [[nodiscard]] double weight_bytes() const;

  Rank& rank_;
  const OpenRun& run_;
  const OutgoingBlock& block_;
  Effort& effort_;
  const FieldSpec& field_;
  uint64_t raw_bytes_;
  std::string reason_ = "no helper has granted the block yet";
};

}  // namespace tp
