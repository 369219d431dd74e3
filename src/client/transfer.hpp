// One block on its way to one helper, from the grant to STAGED. It outlives an attempt that ends first, so no
// byte is sent twice however slow the link.
#pragma once

#include "client/rank.hpp"

namespace tp {

struct Grant {
  OfferReply reply;
  bool encode = false;
  bool has_values = false;  // They went with the offer, so the helper has been staging for a while.
};

class Transfer {
 public:
  // The helper may be silent for `patience`, and is left if the rest of the block would take it over
  // `allowance`.
  Transfer(Rank& rank, Address helper, Grant grant, Duration patience, Duration allowance);

  // Gives STAGED or a failure, or nothing at the deadline. In that case it holds no buffer of the block's.
  Task<std::optional<Result<Staged>>> run(const FieldSpec& field, const OutgoingBlock& block,
                                          Instant deadline);
  [[nodiscard]] bool gave_up_as_slow() const { return gave_up_; }
  [[nodiscard]] Duration elapsed() const { return rank_.loop.now() - began_; }

 private:
  // A count of the chunks that have arrived, or the answer.
  using Event = std::variant<uint64_t, Result<Staged>>;

  Task<> send_chunks(const FieldSpec& field, const OutgoingBlock& block);
  [[nodiscard]] bool too_slow() const;

  Rank& rank_;
  Rank::Lease lease_;
  Grant grant_;  // has_chunk also covers those that have been sent.
  Duration allowance_;
  Instant began_;
  Instant last_chunk_;
  uint64_t received_ = 0;
  bool gave_up_ = false;
  Inbox<Event> events_;
};

}  // namespace tp
