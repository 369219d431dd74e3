// The vectorised cases of copy_in_c_order().
#pragma once

#include "rank/writer/array.hpp"

namespace tp {

// Copies to C order an array whose cells are adjacent along `adjacent_axis`, which is 0 or 1.
void transpose(const ArrayView& source, size_t adjacent_axis, std::byte* target);

// From this size on, a copy should bypass the cache: it will have left it before the digest reads it.
constexpr size_t kLeastStreamedBytes = size_t{6} << 20;

// Copies an array whose cells are adjacent along its last axis, bypassing the cache.
void stream_rows(const ArrayView& source, std::byte* target);

}  // namespace tp
