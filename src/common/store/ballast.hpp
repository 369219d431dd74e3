// A store cannot be asked how much room it has, nor to keep any. So each shard holds ballast: files of random
// bytes that anybody may delete, and that make room when they go. These calls block.
#pragma once

#include "common/store/store.hpp"

namespace tp {

// Calls give kDenied if it is another account's.
constexpr const char* kBallastFolder = ".ballast";

// The same store, in which a control file that finds no space takes it from the ballast. That is every file
// but packs, stripes and kRoomProbe. `shard` must have no parts.
std::unique_ptr<Store> spending_ballast(std::unique_ptr<Store> shard);

// A write of this key shows whether the store has room beside its ballast.
constexpr const char* kRoomProbe = ".probe";

// Puts back what is missing of the half MiB on each shard that only control files may take.
Result<> restore_control_ballast(Store& store);

Result<bool> has_step_ballast_of(Store& store, uint64_t bytes);
// The same, and adds the smallest missing piece to each shard that lacks any. Callers that do so together
// each write it, but the store keeps only one.
Result<bool> grow_step_ballast(Store& store, uint64_t bytes, uint64_t seed);
// Whether so many more bytes fit at a moment when that ballast is whole. kNoSpace if they do not fit at all.
Result<bool> fits_beside_step_ballast(Store& store, uint64_t bytes, uint64_t ballast, uint64_t seed);
Result<bool> has_step_ballast(Store& store);
Result<> drop_step_ballast(Store& store);
// The same, on each shard that tells that it has less than so much room.
Result<> drop_step_ballast_where_short(Store& store, uint64_t bytes);

// True if the store has shards, and one of them tells that it has so much room. That can stand in for
// ballast.
bool a_shard_has_free(Store& store, uint64_t bytes);

}  // namespace tp
