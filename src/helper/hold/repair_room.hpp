// How much room the repair of the failures that a pool bears can take. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace tp {

// The part of each helper's room that new records must leave free. `domains` has the number of active helpers
// in each failure domain.
double share_for_repairs(std::vector<size_t> domains, uint32_t failures);

}  // namespace tp
