// One helper's copy of one configuration of a ledger, put together from its journal's entries. No I/O.
#pragma once

#include "operator/migrate/old_formats.hpp"
#include "operator/migrate/old_rules.hpp"

namespace tp::migrate {

struct OldCopy {
  HelperId helper;
  OldMembers config;
  Revision base = 0;
  bool won = false;
  bool holds_votes = false;  // Or else it only tells that `config` has won.
  LedgerState state;
  JournalSpot spot;
};
using OldCopies = std::map<RunId, std::vector<OldCopy>>;

// Adds a helper's copies to `copies`. `parts` are in the order in which they were written.
void add_copies(OldCopies& copies, const HelperId& helper, std::span<const OldPart> parts);

}  // namespace tp::migrate
