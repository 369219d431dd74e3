// Packs a mask's cells together with vector instructions.
#pragma once

#include "common/base/buffer.hpp"
#include "results/reader/cell_mask.hpp"

namespace tp {

// For cells of four or eight bytes. A stretch's position counts from `source`, and its rank from `selected`.
void copy_masked(std::span<const CellMask::Stretch> stretches, size_t cell_bytes, ByteSpan source,
                 std::byte* selected);

}  // namespace tp
