// The first half of a send: finding a helper that grants the block, and getting it STAGED there.
#pragma once

#include "client/rank.hpp"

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
  Address helper;  // Where it waits or has chunks. Empty: choose one.
  std::unique_ptr<PendingOffer>
      offer;  // To `helper`. It keeps the block's place from one attempt to the next.
  uint64_t attempts = 0;
  uint64_t preference = 0;

  Duration expected_wait{0};
  bool told_to_wait = false;

  uint32_t failures = 0;      // Since the last answer.
  Duration transferring{0};   // Time spent on `helper` since its first grant.
  uint32_t slow_helpers = 0;  // How many it has left for being slow.

  void go_to(Address next) {
    helper = std::move(next);
    expected_wait = transferring = 0ms;
  }
};

class Staging {
 public:
  Staging(Rank& rank, const OpenRun& run, const OutgoingBlock& block, Effort& effort);

  // Makes no offer after `last_offer`, and returns by `cut_off` with kUnavailable, the reason for a BUSY.
  // On success the block is at effort.helper.
  Task<Result<Staged>> run(Instant last_offer, Instant cut_off);

 private:
  struct Grant {
    OfferReply reply;
    bool encode = false;
  };

  [[nodiscard]] bool would_be_cut_off(const OfferReply& grant) const;
  [[nodiscard]] Duration patience() const;
  void move_on();
  void look_elsewhere();
  void note_success();
  [[nodiscard]] uint64_t block_bytes() const { return block_.box.cells() * size_of(field_.dtype); }
  void make_offer();
  Result<Grant> read_answer(Result<OfferReply> reply);
  Task<std::optional<Result<Grant>>> wait_for_grant(Instant last_offer);

  Task<Result<Staged>> transfer(Grant grant);
  Task<> send_chunks(LinkId link, Grant grant);
  [[nodiscard]] Duration allowance() const;
  bool worth_resuming();
  [[nodiscard]] bool too_slow(size_t received, Duration since_last_chunk) const;

  Rank& rank_;
  const OpenRun& run_;
  const OutgoingBlock& block_;
  Effort& effort_;
  const FieldSpec& field_;
  std::vector<Chunk> chunks_;
  Instant began_;
  Instant cut_off_;
  std::string reason_ = "no helper has granted the block yet";
};

}  // namespace tp
