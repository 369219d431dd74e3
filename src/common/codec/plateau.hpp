// A plateau is a large part of a chunk that has one code and ends in a cliff: land that holds zeros, or the
// gas ahead of a shock. Its outline costs less as a mask than as errors of prediction.
#pragma once

#include <cstdint>
#include <span>

namespace tp::codec {

// Returns how many cells the plateau has, if there is one, and then sets a byte of `mask` to 0 or 1 for each
// cell.
size_t mask_plateau(std::span<const uint32_t> codes, uint8_t* mask);

// The same as runs (escapes.hpp), which are none if there is no plateau. `bitmap` is room to work in.
std::span<uint32_t> plateau_runs(std::span<const uint16_t> codes, uint64_t* bitmap, uint32_t* runs);

}  // namespace tp::codec
