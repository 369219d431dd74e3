// How much room the repair of the failures that a pool bears can take. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tp {

// The part of each helper's room that new records must leave free. `domains` has the number of active helpers
// in each failure domain.
double share_for_repairs(std::vector<size_t> domains, uint32_t failures);

struct DomainRoom {
  size_t helpers = 0;
  double bytes = 0;  // Their staging limits together.
};
// No helper may fill more than this limit would let it. The largest domains may have been the lost holders
// and the one that is left, and their repair must fit on the others.
uint64_t limit_that_is_repairable(std::vector<DomainRoom> domains, uint32_t failures);

}  // namespace tp
