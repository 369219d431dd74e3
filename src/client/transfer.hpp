// One block on its way to one helper, from the grant to STAGED. It outlives an attempt that ends first, so no
// byte is sent twice however slow the link.
#pragma once

#include "client/rank.hpp"

namespace tp {

struct Grant {
  OfferReply reply;
  bool encode = false;
};

class Transfer {
 public:
  // The helper may be silent for `patience`.
  Transfer(Rank& rank, Address helper, Grant grant, Duration patience);

  // Gives STAGED or a failure. It gives nothing at the deadline, or once it will_miss(due), and then holds no
  // buffer of the block's.
  Task<std::optional<Result<Staged>>> run(const FieldSpec& field, const OutgoingBlock& block,
                                          Instant deadline, Instant due);
  // True if half of its time has gone, and the chunks arrive too slowly for the rest.
  [[nodiscard]] bool will_miss(Instant due) const;
  [[nodiscard]] Duration elapsed() const { return rank_.loop.now() - began_; }

 private:
  // A count of the chunks that have arrived, or the answer.
  using Event = std::variant<uint64_t, Result<Staged>>;

  Task<> send_chunks(const FieldSpec& field, const OutgoingBlock& block);

  Rank& rank_;
  Rank::Lease lease_;
  Grant grant_;  // has_chunk also covers those that have been sent.
  Instant began_;
  Instant reported_;
  uint64_t received_ = 0;
  Inbox<Event> events_;
};

}  // namespace tp
