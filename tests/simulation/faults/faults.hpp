// One seed's faults and resizes. Destroying it ends them all, but leaves the dead dead.
#pragma once

#include "faults/helper_faults.hpp"

namespace tp::sim {

class Faults {
 public:
  // They begin within `span` or so.
  Faults(Scene& scene, Aim& aim, Duration span);

  // True once there has been a resize and a fault.
  [[nodiscard]] bool have_begun() const { return resized_ && struck_; }

  // For a seed of chaos.
  void add_rivals();

 private:
  using Fault = Task<> (Faults::*)();

  Task<> sometime(Fault fault);
  void plan_chaos();
  Task<> resize();
  Task<> close_run();
  Task<> disturb_rank();
  Task<> one_faulty_helper();
  void fail_domain(const Host& first);
  Task<> lose_holders();
  Task<> one_faulty_uplink();
  Task<> any_uplink();
  Task<> narrow_link();
  Task<> cheat();
  Task<> claim_all_credit();
  Task<> any_helper();
  Task<> storm();
  Task<> partition();
  Task<> whole_domain();
  Task<> one_after_another();
  Task<> whole_pool_killed();
  Task<> whole_pool_drained();
  Task<> service_outage();
  Task<> all_leases_expire();
  Task<> drain_new_member();
  Task<> forgetful_majority();
  Task<> destroy_block();
  void note(const char* fault);

  Scene& scene_;
  Cluster& cluster_;
  Random& random_;
  Aim& aim_;
  Duration span_;
  HelperFaults helper_;
  bool resized_ = false;
  bool struck_ = false;
  Scope scope_;
};

}  // namespace tp::sim
