// What senders and helpers say to each other. Types 1 to 15. docs/protocol.md tells the order.
#pragma once

#include "common/async/rpc.hpp"
#include "common/format/record.hpp"
#include "common/protocol/cause.hpp"
#include "common/protocol/names.hpp"
#include "common/protocol/view.hpp"

namespace tp {

constexpr size_t kMaxBatchBlocks = 512;  // In one piece, prepare or commit.

// For the fields that end in _ms.
inline uint32_t as_ms(Duration time) {
  return static_cast<uint32_t>(std::clamp<int64_t>(to_ms(time), 0, UINT32_MAX));
}

// True if retrying cannot help. A denial may come from a stranger that has taken over a helper's address.
inline bool is_final(const Error& error) { return error.permanent() && error.code != Code::kDenied; }

// The error's message, naming the helper once.
inline std::string blame(const Address& helper, const Error& error) {
  return error.message.starts_with(helper) ? error.message : fmt::format("{}: {}", helper, error.message);
}

// What became of one block of a batch.
template <class T>
struct PerBlock {
  T value{};
  std::optional<Code> error;
  std::string message;
  WaitCause cause{};
  MSGPACK_DEFINE(value, error, message, cause)

  static PerBlock of(Result<T> result) {
    if (result) return {std::move(*result), {}, {}};
    return {{}, result.error().code, std::move(result.error().message), result.error().cause};
  }
  [[nodiscard]] Result<T> result() const {
    return error ? Result<T>(fail(Error{*error, message, cause})) : value;
  }
};

struct GetView {
  static constexpr uint16_t kType = 1;
  using Reply = View;
  MSGPACK_DEFINE()
};

// Shows a sender whether packets wait on its own link.
struct Ping {
  static constexpr uint16_t kType = 15;
  using Reply = NoReply;
  MSGPACK_DEFINE()
};

struct Opened {
  View view;  // Empty if the sender needs none.
  RunUid uid{};
  bool is_finished = false;  // It takes no new block, and has no roster to join.
  // The store is down, so the run may have been removed from it. Only a launch that has opened it before may
  // write.
  bool is_unproved = false;
  MSGPACK_DEFINE(view, uid, is_finished, is_unproved)
};

// With no uid it joins the run of that name, or declares one. With a uid it only brings that run back.
struct Open {
  static constexpr uint16_t kType = 2;
  using Reply = Opened;
  Declaration declaration;
  int64_t view = 0;            // The version that the sender has, unless that leads nowhere.
  bool is_view_fresh = false;  // It has only just come, so even a newer one can wait.
  bool awaits_store = false;   // An unproved run is of no use to the sender, so a slow store gets its time.
  MSGPACK_DEFINE(declaration, view, is_view_fresh, awaits_store)
};

// All but the values of a block that has yet to be compressed.
struct RawBlock {
  Slot slot = 0;
  Digest digest;
  Box box;
  StepLabel label;
  double value_range = 0;
  Rim rim = 0;
  Digest with_rim;  // If it has one: what its digest would be with the rim's chunks.
  MSGPACK_DEFINE(slot, digest, box, label, value_range, rim, with_rim)
};

// A helper's word that a block's record decodes, and is synced on its disk.
struct Receipt {
  Incarnation holder{};
  uint64_t disk = 0;  // A hash of its id: two addresses or incarnations can be one helper.
  uint64_t signature = 0;
  uint32_t failures = 1;  // That the pool is set to bear, as far as this helper knows.
  MSGPACK_DEFINE(holder, disk, signature, failures)
};
using Receipts = std::vector<Receipt>;  // The first is the packer's.

struct PieceAnswer {
  int64_t view = 0;
  uint32_t not_now_ms = 0;  // Unless it is 0, the helper has taken nothing, and expects to be busy so long.
  std::vector<PerBlock<Receipts>> blocks;
  // With receipts come the helper's failure domain and its view's rule, since the sender's view may be stale.
  uint32_t domain = 0;
  bool keeps_apart = false;
  MSGPACK_DEFINE(view, not_now_ms, blocks, domain, keeps_apart)
};

// Asks a helper to hold a piece: some blocks of one step, as records or raw. A piece of up to kChunkBytes may
// be the payload. Otherwise the first progress report is the credit, and each counts the bytes that have
// arrived. The helper compresses raw blocks and places their other copies, so they get all their receipts.
// kNotFound: the helper does not know the run, which may need opening again.
struct OfferPiece {
  static constexpr uint16_t kType = 3;
  using Reply = PieceAnswer;
  uint64_t piece = 0;  // Random.
  StepName step;
  std::vector<uint64_t> records;  // Their sizes.
  std::vector<RawBlock> raw;      // Instead of records.
  uint32_t waited_ms = 0;         // Since a rank first sent one of them.
  bool counts = false;            // In the run's traffic, as one copy of each block does.
  bool from_helper = false;       // Its records are checked, and the sender's own credit may depend on them.
  // Makes the piece a stripe's parity. These are the receipts of its records' holders, which were sent the
  // very bytes that it is made of. `records` then has the size of each one's envelope, and last the parity's.
  // The answer has a receipt for each record; the stripe is taken or refused as a whole.
  std::vector<Receipt> stripe;
  uint64_t parity_checksum = 0;
  bool repairs = false;  // Its records are saved already, so it may use the room that is kept for repairs.
  uint32_t parity_row = 0;
  bool is_urgent = false;  // A rank is in doubt until it is placed.
  MSGPACK_DEFINE(piece, step, records, raw, waited_ms, counts, from_helper, stripe, parity_checksum, repairs,
                 parity_row, is_urgent)
};

// On the bulk link. The payload is the piece's next bytes.
struct PiecePart {
  static constexpr uint16_t kType = 4;
  uint64_t piece = 0;
  uint64_t offset = 0;
  MSGPACK_DEFINE(piece, offset)
};

struct CancelPiece {
  static constexpr uint16_t kType = 5;
  uint64_t piece = 0;
  MSGPACK_DEFINE(piece)
};

// Tells each holder of these records who the others are.
struct Placed {
  static constexpr uint16_t kType = 6;
  StepName step;
  std::vector<RecordKey> keys;
  Holders holders;
  // How many of them, at the end, have only a parity of the records' stripe. They are in the order of its
  // rows.
  uint32_t parities = 0;
  MSGPACK_DEFINE(step, keys, holders, parities)
};

// All that a commit needs, through any uplink and any helper.
struct Staged {
  std::optional<Binding> binding;  // Empty if the step is published already.
  Holders holders;
  uint64_t signature = 0;   // The proposer's, on those and the block's name.
  uint32_t prepare_ms = 0;  // The uplink's slowest of late, which tells how long a commit may take.
  MSGPACK_DEFINE(binding, holders, signature, prepare_ms)
};

template <class T>
struct BatchAnswer {
  int64_t view = 0;
  int64_t members_view = 0;  // Newer than `view` if the helper is behind.
  std::vector<PerBlock<T>> blocks;
  MSGPACK_DEFINE(view, members_view, blocks)
};

// Has a ballot bound to each block's digest, which saves nothing. Any helper takes it. kNotFound as above.
// For one block it means that a copy is lacking: the pool bears as many failures as it has receipts.
struct PrepareBlocks {
  static constexpr uint16_t kType = 7;
  struct Block {
    RecordKey key;
    Receipts receipts;
    MSGPACK_DEFINE(key, receipts)
  };
  using Outcome = Staged;
  using Reply = BatchAnswer<Staged>;
  StepName step;
  std::vector<Block> blocks;  // Each slot once.
  MSGPACK_DEFINE(step, blocks)
};

struct Saved {
  StepIndex published = 0;  // At least this many steps are.
  MSGPACK_DEFINE(published)
};

// The only message that can save a block, and only a rank can cause it. Any helper takes it, any number of
// times. With no binding it only compares the digest with the published step's. kNotFound for one block: its
// vote is decided, but its holders are late to show that they still have it.
struct CommitBlocks {
  static constexpr uint16_t kType = 8;
  struct Block {
    RecordKey key;
    Staged staged;
    uint32_t waited_ms = 0;   // Since its rank first sent it.
    bool is_decided = false;  // As its rank has heard. So only the holders are asked, and have longer.
    MSGPACK_DEFINE(key, staged, waited_ms, is_decided)
  };
  using Outcome = Saved;
  using Reply = BatchAnswer<Saved>;
  StepName step;
  std::vector<Block> blocks;  // Each slot once.
  MSGPACK_DEFINE(step, blocks)
};

}  // namespace tp
