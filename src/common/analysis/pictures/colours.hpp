// The colour map of every picture.
#pragma once

#include <array>
#include <cstdint>

namespace tp::analysis {

using Rgba = std::array<uint8_t, 4>;

// `position` goes from 0 (dark violet) through blue and green to 1 (light yellow). Perceived lightness rises
// evenly along the way, so the map also reads in grey.
Rgba colour_at(double position);

}  // namespace tp::analysis
