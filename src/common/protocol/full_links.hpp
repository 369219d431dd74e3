// Blocks that nobody refuses may still crawl, and the remedy depends on whose link is full: more helpers
// cannot widen the ranks'. A sender's round trip to a helper crosses both links, and that helper's to its
// fellows only the pool's. No I/O.
#pragma once

#include "common/protocol/cause.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

// On a full link, sound helpers seem late too.
constexpr bool may_be_a_full_link(WaitCause cause) {
  return cause == WaitCause::kInTransit || cause == WaitCause::kHelperFault ||
         cause == WaitCause::kRanksLink || cause == WaitCause::kHelpersLinks;
}

// From the time that packets queue on those two ways. Empty unless that points at one side.
// `standing` is the least of the last few `to_helper`. A private uplink keeps the queue on its full link
// short, so a short one counts too if it never empties.
inline Trouble find_full_link(Duration to_helper, Duration among_helpers, Duration standing) {
  constexpr Duration kLeastQueue = kQueueSlack / 2;
  const bool never_empties = standing >= kQueueSlack / 10 && standing > kLateFactor * among_helpers;
  const bool is_mostly_own = to_helper > kLateFactor * among_helpers;
  if (is_mostly_own && among_helpers < kLeastQueue && (to_helper >= kLeastQueue || never_empties))
    return {WaitCause::kRanksLink, "the link of the ranks' machine is full"};
  if (!is_mostly_own && among_helpers >= kLeastQueue)
    return {WaitCause::kHelpersLinks, "the helpers' own links are full"};
  return {};
}

}  // namespace tp
