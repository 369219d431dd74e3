// etcd fails at some point of a handover, and stays down while the run goes on.
#pragma once

#include "scene.hpp"

namespace tp::sim {

Task<> play_etcd_outage(Scene& scene);
// etcd and the store are both down. Members drain all the same, and their ledger moves.
Task<> play_blackout(Scene& scene);

}  // namespace tp::sim
