// Undoes the repair for a helper that was only away, when staging space is short. Otherwise its copies would
// keep the room that the repair of a real loss needs.
#pragma once

#include "helper/hold/partner_watch.hpp"
#include "helper/node/disk_watch.hpp"

namespace tp {

class Spares {
 public:
  Spares(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, Watchlist& watchlist,
         PartnerWatch& watch, const DiskWatch& disk);

  // Call it when a record has been put on the watchlist.
  void start();
  // The caller has checked that this helper is the one that is asked, and that its disk works.
  CountOnYou::Reply vouch(const CountOnYou& question);

 private:
  // A record, and those who protected it before its repair.
  struct Case {
    HeldRef held;
    Holders spares;
    Holders witnesses;
    StripeRef stripe;  // If this helper has rebuilt the record, so that its own copy goes too.
    bool operator==(const Case&) const = default;
  };

  Task<> run();
  [[nodiscard]] std::map<RecordVersion, StripeRef> whole_stripes(const StepName& step);
  [[nodiscard]] std::optional<Case> case_of(const HeldRef& held, const StripeRef& stripe);
  Task<> see_to(StepName step);
  void undo(const StepName& step, std::span<const Case> cases);
  void on_release(const ReleaseSpares& notice, const Caller& caller);
  void give_up(const StepName& step, std::span<const HeldRef> records);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  Watchlist& watchlist_;
  PartnerWatch& watch_;
  const DiskWatch& disk_;
  bool running_ = false;
  Scope scope_;
};

}  // namespace tp
