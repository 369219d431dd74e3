// The plot about an etcd that goes back in time, again and again.
#pragma once

#include "scene.hpp"

namespace tp::sim {

// Jobs keep sending while the pool is resized, also with the store down. Then every helper is killed, and
// etcd is emptied or given any earlier backup. The helpers come back in any order, after new ones or with an
// old disk, and the operator drains them or closes a run at once.
Task<> play_restores(Scene& scene);

}  // namespace tp::sim
