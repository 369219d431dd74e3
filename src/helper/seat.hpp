// Where a helper stands among the active helpers of its machine.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tp {

struct Seat {
  size_t place = 0;  // In the order in which they joined.
  size_t helpers = 0;
  uint64_t crowd = 0;  // How many blocks of a burst fall to each.
};

}  // namespace tp
