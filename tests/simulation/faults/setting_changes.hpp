#pragma once

#include "scene.hpp"

namespace tp::sim {

// An operator sets the pool to one failure and to two in turn, and last to two. It need bear only one until
// all its helpers and ledgers say otherwise. Start it before the first helper.
Task<> change_setting(Scene& scene);

}  // namespace tp::sim
