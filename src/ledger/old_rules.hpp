// What a run's ledger holds, given the copies of it that an earlier release has left on the helpers' disks.
// Such a copy names neither its generation nor whether its handover won, and dropped ones come back. No I/O.
#pragma once

#include "ledger/rules.hpp"

namespace tp {

// The copies of one configuration.
struct OldConfig {
  Revision base = 0;  // Later handovers have higher ones. Rivals have the same.
  MemberStates copies;
  bool is_named = false;  // By etcd, so it has won.
};

struct OldVotes {
  std::vector<Vote> votes;  // By step and slot.
  Revision floor = 0;       // A copy with a lower base adds nothing, and may be another run's of this name.
};

// `fill` has the votes of a snapshot, which count where no copy has one.
OldVotes merge_old_configs(std::vector<OldConfig> configs, std::span<const Vote> fill);

}  // namespace tp
