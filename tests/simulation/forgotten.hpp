#pragma once

#include "scene.hpp"

namespace tp::sim {

// The operator forgets two or all three members of a ledger, so that the store judges their successor. No
// vote may be lost that the survivor or the last snapshot has.
Task<> play_forgotten(Scene& scene);

}  // namespace tp::sim
