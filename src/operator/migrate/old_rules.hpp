// What a run's ledger holds, given the copies of it that the first two releases left on the helpers' disks.
// Such a copy names neither its generation nor whether its handover won, and dropped ones come back. No I/O.
#pragma once

#include <map>

#include "helper/ledger/rules.hpp"

namespace tp::migrate {

constexpr size_t kOldQuorum = 2;  // Those ledgers had three members.

// Where a copy's entries lie in its helper's journal. Later ones have higher numbers.
struct JournalSpot {
  uint64_t written = 0;  // The last that has votes, or else the first.
  uint64_t voted = 0;    // The last that a proposer sent, or 0.
  MSGPACK_DEFINE(written, voted)
};

// The copies of one configuration.
struct OldConfig {
  Revision base = 0;  // On one etcd, later handovers have higher ones, and rivals have the same.
  MemberStates copies;
  bool is_named = false;  // By etcd, so it has won.
  ConfigId id{};
  std::map<HelperId, JournalSpot> disks;
  bool is_spent = false;  // Its votes are not needed. It may still show that others are out of date.
};

// Nobody is asked to vote in a configuration that has not won.
bool has_won(const OldConfig& config);
// True if a member of `other` has voted since `config` last wrote to that disk.
bool is_outlived(const OldConfig& config, const OldConfig& other);
// True if `later` has the higher base, and is shown not to have that from an earlier etcd.
bool follows(const OldConfig& later, const OldConfig& earlier);

struct OldVotes {
  std::vector<Vote> votes;  // By step and slot.
  Revision floor = 0;       // A copy with a lower base adds nothing, and may be another run's of this name.
  std::vector<ConfigId> outlived;  // Nor do these, whatever their bases.
  // Two that differ, of which either may be the later. `votes` is then only a guess.
  std::optional<std::pair<ConfigId, ConfigId>> unordered;
};

// `fill` has the votes of a snapshot, which count where no copy has one. `reached` is the revision of an
// entry that an earlier release wrote, if it names one of them: no base up to that is in doubt.
OldVotes merge_old_configs(std::vector<OldConfig> configs, std::span<const Vote> fill,
                           StepIndex published = 0, Revision reached = 0);

}  // namespace tp::migrate
