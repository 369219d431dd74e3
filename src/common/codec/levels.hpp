// One real number for each cell of any type, which is what statistics and analyses work on.
#pragma once

#include <optional>

#include "common/base/buffer.hpp"
#include "common/base/dtype.hpp"

namespace tp {

// Sets each level to its cell's value, or to its magnitude if it has components. A cell with the fill value
// in any component becomes NaN. Returns how many did. `values` need not be aligned.
size_t find_levels(Dtype dtype, std::optional<double> fill_value, ByteSpan values, std::span<double> levels);

}  // namespace tp
