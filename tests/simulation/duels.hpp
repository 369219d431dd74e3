#pragma once

#include "faults/aim.hpp"

namespace tp::sim {

// Rivals send other values for the same blocks, and members leave, while only the ledger's own messages are
// lost or late. So votes and successors are often accepted by a minority, or chosen with nobody knowing.
Task<> play_duels(Scene& scene, Aim& aim);

}  // namespace tp::sim
