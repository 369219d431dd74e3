// Answers other holders that want to give up a copy, by the rule of helper/hold/keepers.hpp.
#pragma once

#include "helper/hold/partner_watch.hpp"

namespace tp {

class CopyDesk {
 public:
  CopyDesk(Node& node, Holdings& holdings, WriteBack& write_back, Watchlist& watchlist, PartnerWatch& watch,
           Presence& presence)
      : node_(node),
        holdings_(holdings),
        write_back_(write_back),
        watchlist_(watchlist),
        watch_(watch),
        presence_(presence) {}

  // The caller has checked that this helper is the one that is asked, and that its disk works.
  DoYouHave::Reply answer(const DoYouHave& question);

 private:
  void take_in(const DoYouHave& question, const DoYouHave::Item& item, const HeldRef& held);

  Node& node_;
  Holdings& holdings_;
  WriteBack& write_back_;
  Watchlist& watchlist_;
  PartnerWatch& watch_;
  Presence& presence_;
};

// In as many messages as it takes. An error unless there is a word for each item.
Task<Result<DoYouHave::Reply>> ask_for_copies(Node& node, DoYouHave question);

}  // namespace tp
