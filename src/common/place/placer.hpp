// Gets pieces onto enough helpers' disks: for an uplink, and for a helper that has compressed blocks or lost
// a partner. A copy is bound to a helper only when the window has room for it, and goes to another if it is
// late.
#pragma once

#include <set>

#include "common/async/peers.hpp"
#include "common/place/flight.hpp"
#include "common/place/routes.hpp"
#include "common/protocol/cause.hpp"
#include "common/protocol/window.hpp"

namespace tp {

// What the pieces of one stripe share.
struct StripeHolders {
  std::vector<ViewEntry> taken;
  Instant deadline = Instant::max();      // For its other pieces to leave, once one is synced.
  std::map<uint64_t, ViewEntry> holders;  // By disk, once a piece is synced there.
};

// Blocks of one step.
struct Piece {
  RunShape run;
  StepIndex step = 0;
  std::vector<RecordKey> keys;
  std::vector<uint64_t> records;  // As in OfferPiece.
  std::vector<RawBlock> raw;
  Buffers bytes;
  Instant since;              // When a rank first sent one of them.
  uint64_t bytes_behind = 0;  // That wait for it. The more there are, the more helpers it may choose from.
  std::vector<ViewEntry>
      silent;              // Helpers that were late without a word. It keeps out of their domains if it can.
  bool is_urgent = false;  // As in OfferPiece. It does not wait for the window.
  // By default one more than the failures that the pool bears, with the packer's and the first copy.
  std::optional<size_t> copies;
  // For a helper's own records.
  bool from_helper = false;
  std::optional<Incarnation> packer;  // A holder that is not to be told.
  Holders partners;                   // Further ones, of which the new holders are told.
  std::vector<ViewEntry> taken;       // Helpers that have a copy already.
  bool may_share_domain = false;      // As the last resort for a block that is acknowledged already.
  bool repairs = false;               // As in OfferPiece.
  // For a piece of a stripe. It needs a domain of its own, and its holder is told of no other.
  std::shared_ptr<StripeHolders> stripe;
  Receipts parity_of;  // These three as in OfferPiece.
  uint64_t parity_checksum = 0;
  uint32_t parity_row = 0;
  bool is_resent = false;  // In the place of a part that its stripe has lost. Its caller sets the deadline.
  // For a record whose stripe has come to nothing.
  struct Held {
    ViewEntry holder;
    Receipt receipt;
  };
  std::optional<Held> first_copy;
};

struct PlacedStripe;

// For each block. One that arrives damaged may have been so at its rank, so it fails alone, and the rank
// tries again. For a helper's own records an error is permanent.
using PieceReceipts = std::vector<Result<Receipts>>;

class Placer {
 public:
  struct Hooks {
    std::function<void()> on_room;                         // wants() may have become true.
    std::function<void(int64_t, const Address&)> on_view;  // A helper has this version.
    std::function<void()> on_failure;                      // The view may be stale.
    std::function<void(const RunId&)> on_unknown_run;
    std::function<void(const Address&)> on_dark;  // Optional. Its machine does not answer.
    std::function<void(PlacedStripe)> on_stripe;  // Optional.
  };
  // The piece is given up, with no callback, when the last copy of this goes. That must precede the Placer.
  using Ticket = std::shared_ptr<void>;

  // It `has_neighbours` if each rank of its machine may have a Placer of its own.
  Placer(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Hooks hooks, bool has_neighbours = false);
  Placer(const Placer&) = delete;
  Placer& operator=(const Placer&) = delete;
  ~Placer();

  // Tries for as long as it takes. `on_headway` hears that a copy has moved on, or been hedged the first
  // time.
  [[nodiscard]] Ticket place(Piece piece, std::function<void(PieceReceipts)> done,
                             std::function<void()> on_headway = {});
  void tell(const ViewEntry& holder, const Placed& notice) { rpc_.tell(peers_.link(holder.address), notice); }
  [[nodiscard]] const Hooks& hooks() const { return hooks_; }
  // Call it when the routes have a new view.
  void note_view();
  // True if a new piece of this run would leave at once.
  [[nodiscard]] bool wants(const RunId& run);
  [[nodiscard]] uint64_t window() { return window_.limit(loop_.now()); }
  [[nodiscard]] size_t stripe_width() const { return routes_.stripe_width(loop_.now()); }
  [[nodiscard]] size_t failures() const { return routes_.failures(); }
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }
  [[nodiscard]] uint64_t held_bytes(const RunId& run) const;
  [[nodiscard]] uint64_t waiting_bytes() const;  // Of pieces with a copy that has not left.
  // What every copy has yet to send of a piece that is this one block. 0 if there is no such piece.
  [[nodiscard]] uint64_t unsent_bytes(const StepName& step, const RecordKey& key) const;
  // Why the run's oldest piece is not placed, if a helper has refused, failed or kept it.
  [[nodiscard]] Trouble trouble(const RunId& run) const;
  // The latest step of each run for which helpers keep saying that they have no room.
  [[nodiscard]] std::map<RunId, StepIndex> refused_steps() const;

 private:
  struct Job {
    uint64_t serial = 0;
    Piece piece;
    uint64_t size = 0;
    std::function<void(PieceReceipts)> done;
    std::function<void()> on_headway;
    PieceReceipts receipts;
    std::vector<ViewEntry> holders;
    std::vector<uint64_t> disks;
    std::set<Address> unreached;  // Packets to them were lost, or waited in a queue.
    std::set<Address> tried;      // In vain, from its first outright failure on.
    std::set<Address> slow_to_fail;
    size_t copies = 0;  // That it needs.
    size_t in_flight = 0;
    bool counted = false;
    bool has_asked_a_witness = false;
    bool has_no_place = false;  // In its stripe.
    uint32_t refusals = 0;      // By helpers that answer, other than "not now".
    uint32_t hedges = 0;
    uint32_t silences = 0;  // Hedges since any helper last spoke of it.
    uint32_t stalls = 0;    // Hedges of copies whose bytes had not arrived.
    uint32_t failures = 0;
    std::vector<Instant> refusals_end;  // Since it last waited.
    Instant began;
    Duration quickest_copy = Duration::max();  // From its offer to its receipt.
    Instant not_before;
    Trouble trouble;

    std::vector<ViewEntry>& taken() { return piece.stripe ? piece.stripe->taken : piece.taken; }
    [[nodiscard]] bool lacks_a_copy() const { return holders.size() + in_flight < copies; }
  };
  struct Copy {
    Job& job;
    Address to;
    uint32_t domain = 0;
    uint32_t life = 0;
    LinkId control = 0;
    LinkId bulk = 0;
    bool counts = false;
    Flight flight;
    Loop::TimerId timer = 0;
    Instant check_at;
    bool was_held_up = false;  // This process was, so the copy's times say nothing of its helper.
    bool is_hedged = false;    // It may still win, but is not counted on.
    bool excused = false;      // Once, for this process's own lateness.
    Instant next_ping;
    uint32_t quick_pings = 0;               // In a row, of other helpers, while it was held back.
    std::optional<Instant> asked_for_life;  // Its own helper, which has yet to answer.

    [[nodiscard]] bool is_held_back_in_vain() const { return quick_pings >= 2; }
  };
  using Copies = std::map<uint64_t, Copy>;  // By the piece's number on the wire, so oldest first.

  void wake_at(Instant when);
  void pump();
  void start_copies();
  [[nodiscard]] bool has_room(const RunId& run);
  [[nodiscard]] size_t copies_for(const Piece& piece) const;
  [[nodiscard]] bool keeps_apart(const Piece& piece) const;
  [[nodiscard]] std::optional<ViewEntry> choose(Job& job);
  [[nodiscard]] bool lacks_a_place(const Job& job, const std::optional<ViewEntry>& best) const;
  [[nodiscard]] Flight flight_for(const Job& job);
  void start_copy(Job& job);
  void send_parts();
  void end_copy(Copies::iterator copy, bool holds);
  void finish(Job& job, PieceReceipts receipts);
  void drop(uint64_t serial);

  // In placer_answers.cpp.
  void on_progress(uint64_t number, uint64_t bytes);
  void on_answer(uint64_t number, Result<PieceAnswer> answer);
  [[nodiscard]] Result<> check_domain(Job& job, const Address& from, const PieceAnswer& answer);
  void take_receipts(Copies::iterator copy, const PieceAnswer& answer);
  void complete(Job& job);
  void tell_holders(const Job& job);
  void put_off(Copies::iterator copy, Duration busy_for, Trouble reason);
  void give_up(Copies::iterator copy, const Error& why);
  void note_failure(Job& job, Trouble reason);

  // In placer_hedging.cpp.
  void note_own_delay(Copy& copy);
  void note_speed(Copy& copy);
  [[nodiscard]] bool pool_is_slow(const Job& job) const;
  void ask_a_witness(Job& job);
  [[nodiscard]] Duration late_after(const Copy& copy) const;
  [[nodiscard]] bool meets_a_queue(const Copy& copy, Instant now) const;
  [[nodiscard]] bool is_late(const Copy& copy, Instant now) const;
  void ping_another(uint64_t number, Copy& copy);
  void ask_for_life(uint64_t number, Copy& copy);
  [[nodiscard]] bool is_lifeless(const Copy& copy, Instant now) const;
  void watch(uint64_t number, Copy& copy);
  void check(uint64_t number);
  void hedge(Copies::iterator found, Instant now);
  void recall(uint64_t number, const Copy& copy);

  Loop& loop_;
  Rpc& rpc_;
  Peers& peers_;
  Routes& routes_;
  Hooks hooks_;
  bool has_neighbours_;
  Window window_{kChunkBytes};
  std::map<uint64_t, Job> jobs_;  // Oldest first.
  Copies copies_;
  uint64_t last_job_ = 0;
  uint64_t last_copy_;
  uint64_t held_bytes_ = 0;
  Instant heard_;  // From any helper.
  Loop::TimerId wake_timer_ = 0;
  Instant wakes_at_ = Instant::max();
};

}  // namespace tp
