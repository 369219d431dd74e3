// Reads what a pack has spread out, or summed up. Every call blocks. `key` is the pack's.
#pragma once

#include "common/format/pack.hpp"
#include "common/format/part_sum.hpp"
#include "common/store/store.hpp"

namespace tp {

// The bodies of some of a pack's records, unchecked. A pack that is laid out by field is read once.
Result<Buffers> read_packed_bodies(Store& store, const std::string& key, std::span<const PackEntry> entries);

// The sum of just these parts, in the pack's order. It is the pack's own if they are all that it holds and
// that is small and intact, and then has all fields. Otherwise it comes from their tables.
Result<PartSum> read_part_sum(Store& store, const std::string& key, std::span<const PackEntry* const> parts,
                              const NameRange& range = {});
// The most memory that this takes.
uint64_t memory_to_sum(std::span<const PackEntry* const> parts, const NameRange& range);

}  // namespace tp
