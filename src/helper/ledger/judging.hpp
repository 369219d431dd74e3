// What a driver may conclude about an epoch's successor, for 2f + 1 names of which f may fail. No I/O.
#pragma once

#include "helper/ledger/messages.hpp"

namespace tp {

// One place for each member of an epoch; empty while it has not answered.
using Standings = std::vector<std::optional<Standing>>;

// True if these members between them remember all that the epoch has chosen, and stop it choosing anything
// else. It must hold of those that promise, and again of those that accept. A bare quorum will not do for
// either, since a restarted disk may be old.
bool suffices(const Epoch& epoch, const Standings& standings);

// True if the epoch has no more members than a vote takes, so that each of them has every chosen vote. They
// judge its successor only while all are intact. Otherwise a seal passes that to the store, for good.
bool is_bare(const Epoch& epoch);
// A seal of this round or a later one does that, since no successor is ever nominated with so high a ballot.
constexpr uint64_t kPassingRound = uint64_t{1} << 62;

// True if the epoch may have had a successor that all these members have forgotten, as they may once the
// store has it. The store's chain must then be read, after the seal.
bool needs_the_store(const Epoch& epoch, const MemberStates& states);

// True if so many are forgotten that the rest may know neither a step's votes nor that it is published.
bool lost_a_quorum(const Epoch& epoch, const Standings& standings);

// The successor that a driver must propose again, if any member has accepted one.
// After a lost quorum that is only one which the store judges, since the forgotten may have chosen a rival.
std::optional<Epoch> accepted_successor(const MemberStates& states, bool quorum_is_lost = false);

// An epoch to follow `from`, but for its id, members and pool. After a lost quorum it is numbered far ahead,
// so that it outranks whatever the forgotten members may have gone on to.
Epoch successor_of(const Epoch& from, EpochKind kind, bool quorum_is_lost);

// True if an exclusive create in the store decides that link, and not the members of `from`.
bool store_judges(const Epoch& from, const Epoch& next);

// True if `later` has been forced on a ledger that did not know of `epoch`, or has gone on from such a one.
bool is_of_later_era(const Epoch& later, const Epoch& epoch);

// Stops the process unless `next` may follow `from`.
void check_link(const Epoch& from, const Epoch& next);

// True if a quorum of this epoch's ledger has ever been forgotten.
bool has_lost_votes(const Epoch& epoch);

}  // namespace tp
