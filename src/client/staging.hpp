// The first half of a send: finding a helper that grants the block, and getting it STAGED there.
#pragma once

#include "client/transfer.hpp"

namespace tp {

struct OpenRun {
  Declaration declaration;
  uint64_t first_group = 0;
  [[nodiscard]] uint64_t group_of(Slot slot) const { return first_group + slot / group_size(declaration); }
};

// An offer that a helper has not answered yet.
struct PendingOffer {
  PendingOffer(Rank& rank, Address helper, const Offer& request, Duration patience)
      : lease(rank, std::move(helper)),
        asked(rank.loop.now()),
        hold(request.hold_ms * 1ms),
        encode(request.encoded),
        answer(rank.rpc.ask(lease.link(), request, hold + patience)) {}
  Rank::Lease lease;
  Instant asked;
  Duration hold;
  bool encode;
  Inbox<Result<OfferReply>> answer;
};

// What one attempt at a block leaves for the next.
struct Effort {
  Digest digest;
  Instant began;
  uint64_t attempts = 0;
  uint64_t preference = 0;
  Address helper;  // Empty: choose one.
  // At most one of these is in progress with `helper`.
  std::unique_ptr<PendingOffer> offer;
  std::unique_ptr<Transfer> transfer;
  Duration expected_wait{0};
  bool told_to_wait = false;
  uint32_t failures = 0;      // Since the last answer.
  uint32_t slow_helpers = 0;  // How many it has left for being slow.

  void go_to(Address next) {
    helper = std::move(next);
    expected_wait = 0ms;
  }
};

class Staging {
 public:
  Staging(Rank& rank, const OpenRun& run, const OutgoingBlock& block, Effort& effort);

  // Makes no offer after `last_offer`, and returns by `cut_off` with kUnavailable, the reason for a BUSY.
  // On success the block is at effort.helper.
  Task<Result<Staged>> run(Instant last_offer, Instant cut_off);

 private:
  Task<std::optional<Result<Staged>>> try_helper(Instant last_offer, Instant cut_off);
  Task<std::optional<Result<Grant>>> wait_for_grant(Instant last_offer);
  void make_offer();
  void look_elsewhere();
  Result<Grant> read_answer(Result<OfferReply> reply);
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Duration allowance() const;
  [[nodiscard]] double weight_bytes() const;

  Rank& rank_;
  const OpenRun& run_;
  const OutgoingBlock& block_;
  Effort& effort_;
  const FieldSpec& field_;
  std::string reason_ = "no helper has granted the block yet";
};

}  // namespace tp
