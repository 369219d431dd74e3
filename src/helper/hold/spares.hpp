// The repair of a stripe turns its records into copies, which take more room than their parity. If the helper
// was only away, they would keep the room that the repair of a real loss needs. So when staging space is
// short each parity takes such a record back, and the record's holder then releases the other copies, its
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
  using Members = std::vector<std::pair<StripeRef, size_t>>;  // With their positions.
  using Askers = std::map<Incarnation, uint32_t>;  // Holders of a record's parities, with their rows.

  Task<> run();
  [[nodiscard]] bool undoes_repairs() const;
  [[nodiscard]] std::map<Incarnation, Members> repaired_members();
  [[nodiscard]] bool may_have_all_parities(const HeldStripe& stripe);
  [[nodiscard]] Incarnation holder_of(const HeldStripe::Member& member) const;
  [[nodiscard]] std::set<RecordVersion> whole_stripes(const StepName& step);
  Task<> ask_after(Incarnation holder, Members members);
  [[nodiscard]] Askers askers_of(const Held& held);
  [[nodiscard]] bool are_enough(const Askers& askers) const;
  [[nodiscard]] bool has_spares(const Held& held);
  Task<> release(StepName step, Askers askers, std::vector<HeldRef> records);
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
