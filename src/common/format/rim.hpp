// A nodal box's *rim* is the last layers that stored_box() leaves to its neighbours. A record has it after
// the box, for a salvage in which the neighbours are missing. No digest, statistic or manifest includes it.
#pragma once

#include "common/format/chunks.hpp"

namespace tp {

// A bit for each of the grid's axes along which the box has one more layer.
using Rim = uint8_t;

// None for a box that keeps nothing else, or that its rim would take past the limit for a block.
Rim rim_between(const Box& stored, const Box& given, Dtype dtype);
// Whether an untrusted rim can be that of a box that lies in the field.
bool is_rim_of(const FieldSpec& field, const Box& box, Rim rim);
// Whether a box of this field was given with layers that it does not have.
bool has_lost_layers(const FieldSpec& field, const Box& box);

Box with_rim(Box box, Rim rim);
// The box and then each layer of its rim, as a record has them. They tile with_rim().
std::vector<Box> box_and_layers(Box box, Rim rim);
// Those of each of these, whose raw values lie end to end.
std::vector<Chunk> chunks_with_rim(const Box& box, Rim rim, Dtype dtype);
inline bool is_in_rim(const Chunk& chunk, const Box& box) { return intersect(chunk.box, box).cells() == 0; }
// Whether a chunk counts towards the range on which the codec's bound depends. The rounding to float32 takes
// its share of the bound in the rim too, but the rim is no part of the step's range.
inline bool counts_in_range(const FieldSpec& field, const Chunk& chunk, const Box& box) {
  return needs_range(field) && (field.narrowed || !is_in_rim(chunk, box));
}

}  // namespace tp
