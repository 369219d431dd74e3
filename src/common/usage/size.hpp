#pragma once

#include <string_view>

#include "common/base/result.hpp"

namespace tp {

// Reads a size such as "100MB" or "1.5 TiB", up to 1 EB. kInvalid, with the cause, for one that could be
// meant in two ways.
Result<uint64_t> parse_size(std::string_view text);

}  // namespace tp
