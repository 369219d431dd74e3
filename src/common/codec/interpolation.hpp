// The interpolation coding: from coarse to fine, each cell from decoded ones around it. Every operation on
// floats is a single IEEE one, in a fixed order, so a reader gets the writer's bits on any instruction set.
#pragma once

#include "common/codec/pass.hpp"

namespace tp::codec {

// From a few samples: whether interpolation may beat the lattice coding, which it does only if it leaves most
// residuals at zero.
bool is_smooth(const Extent& extent, float* cells, const uint8_t* mask);

// `cells` is a Scratch. Both calls set it to the decoded values, each within a half of the original, but for
// rounding. A cell whose byte in `mask`, if given, is 1 is not coded; the writer's must be finite all the
// same.
void write_interpolated(const Extent& extent, float* cells, const uint8_t* mask, TokenWriter& writer);
void read_interpolated(const Extent& extent, float* cells, const uint8_t* mask, TokenReader& reader);

}  // namespace tp::codec
