// Reads again what waits long on this helper's disk, so that a bad sector is repaired before another loss.
// It drops nothing: it only has others stop counting on what it cannot read.
#pragma once

#include "helper/hold/holdings.hpp"

namespace tp {

class Scrubber {
 public:
  Scrubber(Node& node, Journal& journal, Holdings& holdings, Stripes& stripes);

 private:
  Task<> run();
  Task<> check_step(StepName step);
  // Rests afterwards, to leave most of the disk's time to others.
  Task<> check(Journal::EntryId entry, std::function<void(const Result<>&)> note);

  Node& node_;
  Journal& journal_;
  Holdings& holdings_;
  Stripes& stripes_;
  Scope scope_;
};

}  // namespace tp
