// The first half of a send: finding a helper that grants the block, and getting it STAGED there.
#pragma once

#include "client/effort.hpp"

namespace tp {

struct OpenRun {
  Declaration declaration;
  uint64_t first_group = 0;
  [[nodiscard]] uint64_t group_of(Slot slot) const { return first_group + slot / group_size(declaration); }
  // A group's ranks call together, so that their blocks share messages.
  [[nodiscard]] uint64_t lot_of(const OutgoingBlock& block) const {
    return mix(group_of(block.slot), block.step);
  }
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
  [[nodiscard]] bool may_follow(const Address& move_to) const;
  void look_elsewhere();
  void note_wait(std::string_view why);
  void extend_budget(uint32_t grace_ms);
  bool is_overdue();
  Error leave_as_slow();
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
