// One block on its way to one helper, from the grant to STAGED. It outlives an attempt that ends first, so no
// byte is sent twice however slow the link.
#pragma once

#include "client/probe.hpp"
#include "client/rank.hpp"

namespace tp {

struct Grant {
  OfferReply reply;
  bool encode = false;
};

class Transfer {
 public:
  // The helper may be silent for `patience`. If it asks for a sounding, a round trip within `clear` passes.
  Transfer(Rank& rank, Address helper, Grant grant, Duration patience, Duration clear);

  // Gives STAGED or a failure. It gives nothing at the deadline, or once it will_miss(due), and then holds no
  // buffer of the block's.
  Task<std::optional<Result<Staged>>> run(const FieldSpec& field, const OutgoingBlock& block,
                                          Instant deadline, Instant due);
  // True if half of its time has gone, and the chunks arrive too slowly for the rest.
  [[nodiscard]] bool will_miss(Instant due) const;
  // True if it failed only because the link was full. The block may be offered to the same helper again.
  [[nodiscard]] bool has_yielded() const { return yielded_; }
  [[nodiscard]] Duration elapsed() const { return rank_.loop.now() - began_; }

 private:
  // A count of the chunks that have arrived, or the answer.
  using Event = std::variant<uint64_t, Result<Staged>>;

  // A chunk as it travels.
  struct Piece {
    ChunkData message;
    Buffer payload;
  };

  [[nodiscard]] uint32_t heartbeat_ms() const;
  void ask_for_staged();
  void sound(const FieldSpec& field, const OutgoingBlock& block);
  Result<> read_sounding(const Result<bool>& clear);
  void keep_link();
  Task<> send_chunks(const FieldSpec& field, const OutgoingBlock& block);
  void load(const FieldSpec& field, const OutgoingBlock& block, uint32_t number, const Chunk& chunk);
  void send_piece();
  void let_go();

  Rank& rank_;
  Rank::Lease lease_;
  Grant grant_;  // has_chunk also covers those that have been sent.
  Duration patience_;
  Duration clear_;
  Instant began_;
  Instant reported_;
  uint64_t received_ = 0;
  std::optional<Piece> piece_;  // The next to be sent.
  size_t lead_bytes_ = 0;       // Of that, sent with soundings.
  Probe probe_;                 // Of the latest sounding.
  bool yielded_ = false;
  std::optional<Inbox<Result<bool>>> sounding_;
  Inbox<Event> events_;
};

}  // namespace tp
