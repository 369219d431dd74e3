// When a ledger should move, and to whom. No I/O.
#pragma once

#include "helper/node/directory.hpp"

namespace tp {

// An active helper for each name that the pool's setting asks for, in different failure domains, keeping the
// present members where it can. As a last resort, drainers will do.
std::vector<Identity> choose_members(const Directory& directory, const RunEntry& run,
                                     const std::set<Incarnation>& unfit, bool last_resort = false);

// True if enough helpers are active to take a ledger.
bool has_a_quorum(const Directory& directory);
// The same, without those whose disks take no votes.
bool has_a_fit_quorum(const Directory& directory);

// True if it keeps its lease, in the incarnation that was installed.
bool is_living(const Directory& directory, const Identity& member);
// Stands for a helper's part in one epoch, which can be forgotten while it lives.
Incarnation as_member_of(const Epoch& epoch, Incarnation member);
bool is_forgotten(const Directory& directory, const Epoch& epoch, const Identity& member);
bool has_forgotten_quorum(const Directory& directory, const Epoch& epoch);
// False if so few helpers are forgotten that no epoch can have one.
bool may_have_forgotten_quorum(const Directory& directory);
// The entry of the helper that runs, or last ran, in this member's folder. Null if there is none.
const HelperEntry* entry_for_folder(const Directory& directory, const Identity& member);
bool has_living_member(const Directory& directory, const Epoch& epoch);
// True if a member is draining, has restarted or is lost.
bool lacks_a_member(const Directory& directory, const RunEntry& run);

// True if the pool has more helpers or domains to offer than the ledger's active members cover, or if it is
// set to bear another number of failures and has a quorum for that.
bool could_improve(const Directory& directory, const RunEntry& run);

// True if `targets` bear more faults than those of the present members that are active and not `unfit`,
// or if the pool's setting has changed.
bool improves(const Directory& directory, const RunEntry& run, const std::vector<Identity>& targets,
              const std::set<Incarnation>& unfit);

}  // namespace tp
