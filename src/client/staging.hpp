// The first half of a send: finding a helper that grants the block, and getting it STAGED there.
#pragma once

#include "client/rank.hpp"

namespace tp {

struct OpenRun {
  Declaration declaration;
  uint64_t first_group = 0;
  [[nodiscard]] uint64_t group_of(Slot slot) const { return first_group + slot / group_size(declaration); }
};

// What one attempt at a block leaves for the next.
struct Effort {
  Digest digest;
  Instant began;
  Address helper;  // Where it waits or has chunks. Empty: choose one.
  uint64_t preference = 0;
  int64_t view = 0;  // The one that `helper` was chosen by.
  Duration expected_wait{0};
  bool told_to_wait = false;
  uint32_t probes = 0;
  uint32_t failures = 0;      // Since the last answer.
  Duration transferring{0};   // Time spent on `helper` since its first grant.
  uint32_t slow_helpers = 0;  // How many it has left for being slow.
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

  void choose_helper();
  void move_on();
  void note_success();
  [[nodiscard]] uint64_t block_bytes() const { return block_.box.cells() * size_of(field_.dtype); }
  Task<Result<Grant>> offer(Address helper, Duration hold);
  Task<std::optional<Grant>> try_another();
  Task<Result<Staged>> transfer(Grant grant);
  Task<> send_chunks(LinkId link, Grant grant);
  [[nodiscard]] bool too_slow(size_t received, Duration since_last_chunk) const;

  Rank& rank_;
  const OpenRun& run_;
  const OutgoingBlock& block_;
  Effort& effort_;
  const FieldSpec& field_;
  std::vector<Chunk> chunks_;
  Instant cut_off_;
};

}  // namespace tp
