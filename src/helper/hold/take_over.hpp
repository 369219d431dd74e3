// Makes a stripe's records this helper's own. They are then written, copied and passed on like any others.
#pragma once

#include "helper/hold/sources.hpp"
#include "helper/hold/watchlist.hpp"

namespace tp {

// The positions of the members that the stripe no longer protects, or will not once this helper has drained.
std::vector<size_t> unprotected_members(const HeldStripe& stripe);

class TakeOver {
 public:
  // The positions of the members that are wanted.
  using Choice = std::function<std::vector<size_t>(const HeldStripe&)>;
  struct Outcome {
    Loaded kept;                   // Synced here.
    std::vector<StripeRef> stuck;  // A wanted record can be neither fetched nor rebuilt.
  };

  TakeOver(Node& node, Holdings& holdings, Stripes& stripes, Watchlist& watchlist)
      : node_(node), holdings_(holdings), stripes_(stripes), watchlist_(watchlist) {}

  // For those due members that are on this disk already.
  void note_held(const StepName& step, std::span<const StripeRef> stripes);
  // The stripes are of one step. It keeps records until the staging space is full, or all if it
  // `may_overfill`.
  Task<Result<Outcome>> take(std::vector<StripeRef> stripes, Choice choose, Sources& sources,
                             bool may_overfill = false);

 private:
  Task<Result<Loaded>> keep(StepName step, std::vector<Obtained> obtained);
  Task<> adopt_late(StepName step, std::vector<Obtained> obtained, Inbox<Result<>> synced);
  Loaded adopt_synced(const StepName& step, std::vector<Obtained> obtained);
  void adopt(const StepName& step, std::span<const HeldRef> records);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Watchlist& watchlist_;
  int hung_writes_ = 0;
  Scope scope_;
};

}  // namespace tp
