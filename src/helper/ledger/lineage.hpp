// A folder that is restored from a backup goes on with numbers that an abandoned attempt has used. So a
// number alone does not show that an epoch has replaced a copy. No I/O.
#pragma once

#include "helper/ledger/member.hpp"

namespace tp {

inline const Epoch& latest_of(const Member& copy) {
  return copy.decided() != nullptr ? *copy.decided() : copy.epoch();
}

// True if the copy and a decided epoch may hear of each other without a look at the store.
inline bool fits(const Member& copy, const Epoch& epoch) {
  const Epoch& own = latest_of(copy);
  const bool is_offer = copy.decided() == nullptr;
  // The folder may be from a backup that was made before that parking.
  if (copy.standing() != Standing::kIntact && own.parked() && own.number > epoch.number) return false;
  if (own.shares_opening(epoch) || copy.epoch().shares_opening(epoch)) return true;
  // Every chain has the first opening, and an offer to open has only what a snapshot has.
  if (!own.opening().is_resumption() || (is_offer && own.opened == own.number)) return true;
  if (own.rules_out(epoch)) return false;
  return own.number >= epoch.number ? is_offer : !copy.holds_votes();
}

}  // namespace tp
