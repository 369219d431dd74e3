// The lattice coding: lossless, for an array of 32-bit codes. Each is predicted from earlier ones by fitted
// weights. Its context is the size of the errors around it, and how far the prediction is from an integer.
#pragma once

#include "common/base/box.hpp"
#include "common/codec/tokens.hpp"

namespace tp::codec {

constexpr std::array<Family, 4> kLatticeFamilies{1, 3, 5, 7};
constexpr Contexts kLatticeContexts{40 * kLatticeFamilies.size(), kLatticeFamilies};

// `codes` is a Scratch. A cell whose byte in `mask`, if given, is 1 is not coded: both calls make it repeat
// the cell before.
void write_lattice(const Extent& extent, uint32_t* codes, const uint8_t* mask, TokenWriter& writer);
void read_lattice(const Extent& extent, uint32_t* codes, const uint8_t* mask, TokenReader& reader);

}  // namespace tp::codec
