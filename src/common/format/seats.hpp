// How the steps of a run that declares only its writers map onto slots and digests.
//
// A writer's step is one or more parts, each a record. The last is its *ending*: it has the slot of the
// writer's seat, names the earlier ones by their digests, and alone gets a vote. So a part counts exactly if
// a decided ending names it.
#pragma once

#include "common/base/digest.hpp"
#include "common/format/declaration.hpp"

namespace tp {

constexpr uint32_t kMaxWriters = 1U << 16;
constexpr uint32_t kMaxPartsOfASeat = 1U << 14;  // In one step, with its ending.
constexpr size_t kMaxHolders = 4;                // Of any record, as a vote or an ending names them.

// Of part `n`, from 0, unless that is the ending.
constexpr Slot part_slot(uint32_t seat, uint32_t n) { return (n + 1) * kMaxWriters + seat; }
constexpr uint32_t seat_of(Slot slot) { return slot % kMaxWriters; }
constexpr bool is_ending(Slot slot) { return slot < kMaxWriters; }

// Half of an ending's digest is the step's own number. So every vote, snapshot and manifest tells it.
constexpr int64_t number_in(const Digest& ending) { return static_cast<int64_t>(ending.low); }

struct EarlierPart {
  Digest digest;
  // The pool's word that it was staged, and on which incarnations. These two are in no digest.
  std::vector<uint64_t> holders;
  uint64_t signature = 0;
  MSGPACK_DEFINE(digest, holders, signature)
};

// What a part's header has beyond a block's.
struct PartHead {
  int64_t number = 0;  // The step's, as its writer gave it.
  uint64_t raw_bytes = 0;
  std::vector<EarlierPart> earlier;  // Only in an ending. Entry n has part_slot(seat, n).
  MSGPACK_DEFINE(number, raw_bytes, earlier)
};

}  // namespace tp
