// What the holders of records say to each other, and the assembler to them. Types 48 to 55, 58 to 60, 62,
// 63, 118, 119, 123 and 147.
#pragma once

#include "common/async/rpc.hpp"
#include "common/format/record.hpp"
#include "common/protocol/admin.hpp"
#include "common/protocol/names.hpp"
#include "helper/hold/forwarding_note.hpp"

namespace tp {

// Names a record's very bytes. One block can be encoded in several ways, and a stripe needs the one that its
// parity was made of.
struct RecordVersion {
  RecordKey key;
  uint64_t bytes = 0;  // A hash of its chunks' sizes and checksums.
  auto operator<=>(const RecordVersion&) const = default;
  MSGPACK_DEFINE(key, bytes)
};

inline RecordVersion version_of(const RecordHeader& header) {
  return {{header.slot, header.digest}, checksum(bytes_of(serialize(header.chunks)))};
}

// These records are durable in the store, or their step is published.
struct Stored {
  static constexpr uint16_t kType = 49;
  StepName step;
  std::vector<RecordVersion> records;
  MSGPACK_DEFINE(step, records)
};

// The reply has those of the steps that the helper still means to pack, if its writes to the store succeed.
struct StillPacking {
  static constexpr uint16_t kType = 55;
  using Reply = std::vector<StepName>;
  Incarnation to{};
  std::vector<StepName> steps;
  bool hurry = false;  // The asker is short of space.
  MSGPACK_DEFINE(to, steps, hurry)
};

// These records are with the heirs. Unless the sender is among those, it no longer has them.
struct GivenUp {
  static constexpr uint16_t kType = 52;
  StepName step;
  std::vector<RecordVersion> records;
  Incarnation from{};
  // One more than may fail, which each have them all and look after each other. None if they were damaged.
  Holders heirs;
  MSGPACK_DEFINE(step, records, from, heirs)
};

// Any other incarnation refuses it, and so does a helper whose disk fails.
struct AreYouThere {
  static constexpr uint16_t kType = 48;
  struct Reply {
    bool has_parity = false;  // Then it may have given a receipt for a record that it cannot give.
    ForwardingNote forwarding_note;
    MSGPACK_DEFINE(has_parity, forwarding_note)
  };
  Incarnation to{};
  MSGPACK_DEFINE(to)
};

// For records that the helper has given receipts for: whether each is stored, is on its disk, or can be had
// from heirs or rebuilt from holders that answer now.
struct CanYouGive {
  static constexpr uint16_t kType = 63;
  using Reply = std::vector<bool>;
  Incarnation to{};
  StepName step;
  std::vector<RecordKey> keys;
  MSGPACK_DEFINE(to, step, keys)
};

// For each record, whether the helper protects it by the parity of a stripe that lacks nothing.
struct CountOnYou {
  static constexpr uint16_t kType = 58;
  using Reply = std::vector<bool>;
  Incarnation to{};
  StepName step;
  std::vector<RecordVersion> records;
  MSGPACK_DEFINE(to, step, records)
};

// From a holder that wants to give up copies, or a parity. See helper/hold/keepers.hpp.
struct DoYouHave {
  static constexpr uint16_t kType = 62;
  enum class Purpose : uint8_t {
    kCount,  // The asker only looks for a surplus. With any other, it counts on the answer.
    kDrain,
    kDropSurplus,
  };
  struct Item {
    StepName step;
    RecordVersion record;
    Holders holders;             // That the asker knows to have it.
    bool wants_copies = false;   // As many as will be missing once the asker has gone.
    Holders without;             // That have not shown the asker a copy.
    bool is_for_good = false;    // As Held::stays_copied.
    bool is_reinforced = false;  // As in Held.
    bool is_third = false;       // The copy of the helper that is asked is the one that reinforces.
    MSGPACK_DEFINE(step, record, holders, wants_copies, without, is_for_good, is_reinforced, is_third)
  };
  struct Word {
    bool has_it = false;  // Synced.
    bool is_repair = false;
    Holders partners;              // That are said to have it too.
    bool misses_a_holder = false;  // Of the item's, so that it would replace a surplus copy at once.
    bool fails_to_copy = false;
    uint32_t times_counted_on = 0;
    bool is_reinforced = false;
    MSGPACK_DEFINE(has_it, is_repair, partners, misses_a_holder, fails_to_copy, times_counted_on,
                   is_reinforced)
  };
  struct Reply {
    bool drains = false;  // Then nobody may count on it.
    std::vector<Word> words;
    MSGPACK_DEFINE(drains, words)
  };
  Incarnation to{};
  Incarnation from{};
  Purpose purpose = Purpose::kCount;
  std::vector<Item> items;
  MSGPACK_DEFINE(to, from, purpose, items)
};

// The sender has these records. The reply names others that have lately said the same.
struct WhoElseHas {
  static constexpr uint16_t kType = 123;
  using Reply = std::vector<Holders>;
  Incarnation from{};
  StepName step;
  std::vector<RecordVersion> records;
  MSGPACK_DEFINE(from, step, records)
};

// From a drainer, whose files for these steps may still reach the store.
struct TidyAfterMe {
  static constexpr uint16_t kType = 118;
  using Reply = NoReply;
  std::set<StepName> steps;
  MSGPACK_DEFINE(steps)
};

// The answer comes at once, and is the error of the last piece if that has failed.
struct GrowBallast {
  static constexpr uint16_t kType = 119;
  struct Reply {
    bool is_slow = false;  // At the piece that it writes, or the last.
    MSGPACK_DEFINE(is_slow)
  };
  uint64_t bytes = 0;
  MSGPACK_DEFINE(bytes)
};

// The sender has these records, and has had proof that their parities protect them again.
struct ReleaseSpares {
  static constexpr uint16_t kType = 59;
  Incarnation to{};
  Holders informed;  // The sender, and all that get this notice.
  StepName step;
  std::vector<std::pair<RecordVersion, uint32_t>> records;  // Each with its times_counted_on before that.
  MSGPACK_DEFINE(to, informed, step, records)
};

// It is refused unless the helper can read the step's folder in the store.
struct CanYouRead {
  static constexpr uint16_t kType = 60;
  using Reply = NoReply;
  StepName step;
  MSGPACK_DEFINE(step)
};

// The payload is an encoded stripe. The answer comes once it is synced.
struct TakeStripe {
  static constexpr uint16_t kType = 50;
  using Reply = NoReply;
  Incarnation to{};
  Holders partners;      // That have it too.
  Incarnation fellow{};  // The sender, if it has made this parity to reinforce its own.
  MSGPACK_DEFINE(to, partners, fellow)
};

// From the holder of a stripe's parity. It also says what Placed does, which may have been lost or forgotten.
struct StillHolding {
  static constexpr uint16_t kType = 53;
  struct Item {
    StepName step;
    RecordVersion record;
    uint64_t stripe = 0;  // The hash of its records.
    uint32_t row = 0;     // Of the asker's parity.
    MSGPACK_DEFINE(step, record, stripe, row)
  };
  struct Word {
    bool has_it = false;
    uint32_t copies = 0;   // On other helpers.
    Incarnation fellow{};  // That has last asked for the same stripe's other parity.
    MSGPACK_DEFINE(has_it, copies, fellow)
  };
  using Reply = std::vector<Word>;
  HelperId to;
  Incarnation from{};
  std::vector<Item> items;
  bool hurry = false;  // The asker is short of space, or drains.
  MSGPACK_DEFINE(to, from, items, hurry)
};

// The reply's payload is the encoded record.
struct FetchRecord {
  static constexpr uint16_t kType = 54;
  HelperId to;
  StepName step;
  RecordVersion record;
  std::optional<uint64_t> parity_of;  // Asks instead for the stripe whose records have this hash.
  MSGPACK_DEFINE(to, step, record, parity_of)
};

constexpr Duration kWritingHeartbeat = 100ms;

enum class Need : uint8_t {
  kFilling,   // The step is not complete.
  kComplete,  // It waits for an earlier one.
  kAwaited,   // The asker cannot go on without it.
};

// A writer's word that its own write of this pack, into its run's folder, has succeeded.
struct PackWord {
  std::string name;
  uint64_t size = 0;
  // The file's first bytes: its index, and the sum of any parts if that is small. Both have checksums. Empty
  // if it is too large to keep or to send.
  std::string index;
  MSGPACK_DEFINE(name, size, index)
};

// Write what you would pack of this step, and your copies of `slots`. If they are awaited, the answer comes
// once they are durable, and otherwise at once.
struct Flush {
  static constexpr uint16_t kType = 51;
  struct Reply {
    std::vector<PackWord> packs;  // If awaited, all that the helper has written of the step, but for `known`.
    MSGPACK_DEFINE(packs)
  };
  StepName step;
  std::vector<Slot> slots;  // Ascending.
  HelperId to;              // Another helper at its address must not answer that it has nothing.
  Need need = Need::kAwaited;
  bool all = false;  // Every record of the step: one that no vote names may help to rebuild another.
  std::vector<std::string> known;  // Packs of this helper that the asker has been told of.
  // Those of them that their shards have not shown the asker. Their records are to be packed again.
  std::vector<std::string> unfit;
  MSGPACK_DEFINE(step, slots, to, need, all, known, unfit)
};

// From an assembler to the step's holders. The manifest is durable, so their copies may go.
struct StepIsPublished {
  static constexpr uint16_t kType = 147;
  StepName step;
  MSGPACK_DEFINE(step)
};

}  // namespace tp

MSGPACK_ADD_ENUM(tp::Need)
MSGPACK_ADD_ENUM(tp::DoYouHave::Purpose)
