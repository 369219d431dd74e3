#pragma once

#include "writer/array.hpp"

namespace tp {

// Copies to C order an array whose cells are adjacent along `adjacent_axis`, which is 0 or 1.
void transpose(const ArrayView& source, size_t adjacent_axis, std::byte* target);

}  // namespace tp
