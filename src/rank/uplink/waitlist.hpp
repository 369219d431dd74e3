// The blocks that wait in an uplink, tied to no helper. It fetches their bytes a little ahead of the window,
// and makes a piece of whatever is ready when there is room: lowest step first, and the runs in turn.
// Records that may get parity leave one at a time, smallest first. So a stripe's are of like sizes, and the
// large ones have the most time to shrink. A record that leaves alone, and slowly, may shrink and start
// again.
#pragma once

#include <set>

#include "common/async/inbox.hpp"
#include "common/place/stripe.hpp"
#include "rank/uplink/pace.hpp"

namespace tp {

class Waitlist {
 public:
  // Its owner keeps it in place, and calls remove() before destroying it.
  struct Block {
    RunShape run;
    StepIndex step = 0;
    RawBlock raw;
    bool is_raw = false;
    uint64_t size = 0;
    Instant since;
    uint64_t serial = 0;
    LinkId rank = 0;
    std::function<void()> fetch;                                           // Asks its rank for the bytes.
    std::function<void(bool has_left)> shrink = [](bool /*has_left*/) {};  // Asks it for fewer.
    Instant heard;                                                         // When its rank last showed life.
    Instant leaves_by;        // Until then, a small one waits for company.
    bool is_decided = false;  // So its rank is in doubt until it is placed. It goes first, and in no stripe.
    std::vector<ViewEntry> silent;  // As in Piece.

    // The Waitlist's own.
    std::optional<Inbox<Result<Receipts>>> placed;
    std::optional<Instant> fetched;
    std::optional<Instant> left_alone;  // As a piece of its own, in no stripe.
    uint64_t striped_size = 0;          // Its size, or 0 if it is not for a stripe.
    Buffer bytes;
    Placer::Ticket piece;
  };

  // Records of `least_striped_bytes` or more get parity instead of a second copy, unless they are alone.
  Waitlist(Loop& loop, Placer& placer, uint64_t least_striped_bytes)
      : loop_(loop), placer_(placer), least_striped_bytes_(least_striped_bytes) {}

  Inbox<Result<Receipts>> add(Block& block);
  void supply(Block& block, Buffer bytes);
  // Call it when add() has answered.
  void settle(Block& block);
  void remove(Block& block);
  // Call it when there may be room, and now and then, since a rank may not answer a fetch.
  void pump();
  // When pump() is due at the latest, for a stripe that waits for more ranks or a record that has left alone.
  [[nodiscard]] Instant next_pump() const;
  // Nothing is sent before the first.
  void note_view() { has_view_ = true; }
  // Ranks that share a core shrink their records that many times more slowly.
  void note_ranks_for_a_core(size_t ranks) { ranks_for_a_core_ = std::max<size_t>(ranks, 1); }

  // True while ranks owe it so much that it asks only those that have just shown life.
  [[nodiscard]] bool is_wary() const { return is_wary_; }
  [[nodiscard]] bool awaits_bytes(const Block& block) const;
  [[nodiscard]] uint64_t held_bytes() const;

  // True if the run has ranks enough here for a stripe, and one has yet to submit a block of the step.
  std::function<bool(const RunId&, StepIndex)> lacks_a_rank = [](const RunId&, StepIndex) { return false; };

 private:
  struct Earlier {
    using is_transparent = void;
    bool operator()(const Block* a, const Block* b) const {
      return std::tie(a->step, b->is_decided, a->striped_size, a->since, a->serial) <
             std::tie(b->step, a->is_decided, b->striped_size, b->since, b->serial);
    }
  };
  using Blocks = std::set<Block*, Earlier>;
  struct Run {
    Blocks unfetched;
    Blocks fetching;
    Blocks ready;
    uint64_t bytes = 0;  // Of all three.
    uint64_t ready_bytes = 0;
    Blocks may_shrink;  // Of those, the ones that have not been asked to.
    Instant leaves_by;  // The earliest of theirs, and zero once that has come.
    uint64_t last_turn = 0;
    std::vector<std::weak_ptr<Striping>> stripes;  // Their blocks own them.
    Instant gap_ends = Instant::min();             // After the last record for a stripe.
    bool is_gathering = false;                     // That record came in the gap after another.
  };

  [[nodiscard]] uint64_t striped_size(const Block& block) const;
  void resize(Run& run, Block& block, uint64_t size) const;
  [[nodiscard]] bool expects_more(const RunId& id, StepIndex step) const;
  [[nodiscard]] bool is_coming(const Run& run, const std::function<bool(const Block&)>& fits) const;
  bool send_in_stripe(Run& run);
  void close_stripes(const RunId& id, const Run& run);
  void send_piece(Run& run);
  Piece take_piece(Run& run, std::span<Block* const> blocks);
  void make_way();
  void take_back(const RunId& id, StepIndex from);
  void fetch_ahead(Run& run, uint64_t& held);
  void ask_to_shrink();
  void ask_slow_leavers_to_shrink();
  [[nodiscard]] uint64_t unsent_bytes(const Block& block) const;
  void enqueue(Block& block);
  void call_back(Block& block);
  void take_out(Run& run, Block& block);
  [[nodiscard]] bool fits_own_room(const Block& block, uint64_t ahead) const;
  [[nodiscard]] bool has_lapsed(const Block& block) const;
  [[nodiscard]] std::map<LinkId, uint64_t> silent_ranks(const Run& run) const;
  [[nodiscard]] uint64_t promised_bytes(const Run& run) const;

  Loop& loop_;
  Placer& placer_;
  std::map<RunId, Run> runs_;
  std::map<std::pair<Instant, uint64_t>, Block*> leavers_;  // Alone and lately, by when and by serial.
  std::map<uint64_t, Block*> sent_;                         // In pieces that are not placed yet, by serial.
  uint64_t least_striped_bytes_;
  bool has_view_ = false;
  uint64_t turns_ = 0;
  Pace pace_;
  size_t ranks_for_a_core_ = 1;
  bool is_wary_ = false;
};

}  // namespace tp
