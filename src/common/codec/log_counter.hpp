// A further pass over a skewed chunk, which counts its cells by their sign, exponent and leading digits.
#pragma once

#include "common/codec/stats.hpp"

namespace tp::codec {

// `fill` is from fill_as(), and `range` that of the valid cells. The caller holds a DefaultFloatMode.
template <class T>
LogHistogram count_log_bins(ByteSpan values, T fill, ValueRange range);

}  // namespace tp::codec
