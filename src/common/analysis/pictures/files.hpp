// The files that the pictures analysis attaches to a result.
#pragma once

#include "common/codec/stats.hpp"

namespace tp::analysis {

// A palette PNG: entries 0 to 254 span `range`, and 255, for NaN, is transparent. The first of the rows in
// `values` is drawn at the bottom.
Buffer encode_png(std::span<const double> values, uint32_t width, ValueRange range);

// A NumPy .npy file of a C-order array.
Buffer encode_npy(std::span<const double> values, std::span<const uint64_t> shape, Dtype dtype);

}  // namespace tp::analysis
