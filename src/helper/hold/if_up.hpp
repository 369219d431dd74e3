#pragma once

#include "helper/node/directory.hpp"

namespace tp {

// Null if the helper has left, restarted, lost its lease or been forgotten.
inline const HelperEntry* if_up(const Directory& directory, Incarnation incarnation) {
  const HelperEntry* helper = directory.helper(incarnation);
  if (helper == nullptr) return nullptr;
  const HelperState state = directory.state_of(*helper);
  return state != HelperState::kSilent && state != HelperState::kLost ? helper : nullptr;
}

}  // namespace tp
