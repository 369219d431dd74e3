#pragma once

#include <set>
#include <string>
#include <vector>

#include "helper/node/entries.hpp"

namespace tp {

// The first `count` candidates, taking each failure domain once (and none in `used`) before any twice.
inline std::vector<Identity> spread_over_domains(const std::vector<const Identity*>& candidates, size_t count,
                                                 std::set<std::string> used = {}) {
  std::vector<Identity> chosen;
  std::vector<const Identity*> passed_over;
  for (const Identity* candidate : candidates) {
    if (chosen.size() == count) break;
    used.insert(candidate->domain).second ? chosen.push_back(*candidate) : passed_over.push_back(candidate);
  }
  for (const Identity* candidate : passed_over) {
    if (chosen.size() < count) chosen.push_back(*candidate);
  }
  return chosen;
}

}  // namespace tp
