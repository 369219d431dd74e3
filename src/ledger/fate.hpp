// Whether a helper still needs its copy of a ledger. etcd may have gone back in time, so an entry that is
// absent, or merely another, proves nothing. Generations do: each is made from all the votes of the one
// before. No I/O.
#pragma once

#include "ledger/messages.hpp"
#include "node/directory.hpp"

namespace tp {

enum class Fate : uint8_t {
  kCurrent,
  kAwaited,     // etcd's news of it is still to come.
  kSuperseded,  // Its handover has lost, or a later generation has its votes.
  kInDoubt,     // etcd does not account for it. The store has to.
};

// `copy` is the name that it gives its journal entries.
Fate fate_of(const LedgerPart& copy, Standing standing, const Directory& directory);

// True if `config`, which has won, shows that `copy` is not needed.
bool supersedes(const LedgerConfig& config, const LedgerPart& copy);

// True if a member runs in the incarnation that was installed, so etcd has not gone back since.
bool has_living_member(const LedgerConfig& config, const Directory& directory);

}  // namespace tp
