// The repair of a stripe turns its records into copies, which take more room than their parity. If the helper
// was only away, they would keep the room that the repair of a real loss needs. So when staging space is
// short the parity takes such a record back, and the record's holder then releases the other copies, its
// *spares*.
#pragma once

#include "helper/hold/partner_watch.hpp"
#include "helper/node/disk_watch.hpp"

namespace tp {

class Spares {
 public:
  Spares(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence, PartnerWatch& watch,
         const DiskWatch& disk);

  // Call it when something may have been repaired.
  void start();
  // The caller has checked that this helper is the one that is asked, and that its disk works.
  CountOnYou::Reply vouch(const CountOnYou& question);

 private:
  Task<> run();
  [[nodiscard]] Incarnation holder_of(const HeldStripe::Member& member) const;
  [[nodiscard]] std::set<RecordVersion> whole_stripes(const StepName& step);
  Task<> take_back(Incarnation holder, std::vector<std::pair<StripeRef, size_t>> members);
  [[nodiscard]] bool has_spares(const Held& held);
  Task<> release(StepName step, Incarnation parity_holder, std::vector<HeldRef> records);
  void on_release(const ReleaseSpares& notice, const Caller& caller);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  PartnerWatch& watch_;
  const DiskWatch& disk_;
  bool running_ = false;
  Scope scope_;
};

}  // namespace tp
