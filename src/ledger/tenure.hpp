// Whether a run is still this pool's. Another pool may have adopted it while this one was paused or cut off,
// or its folder may have been removed. A member votes only on the store's recent word, or if the store does
// not answer: sends must go on in an outage. `adopt` waits until that word has run out.
#pragma once

#include "ledger/members.hpp"
#include "ledger/tenancy.hpp"

namespace tp {

class Tenure final : public VoteScreen {
 public:
  Tenure(Node& node, Members& members);

  Admission admit(const Member& member) override;
  void hold(const RunId& run, std::function<void()> retry) override;

 private:
  struct Run {
    Instant good_until;
    Instant renew_at;
    Tenancy tenancy;
    bool asking = false;
    bool acting = false;
    std::vector<std::function<void()>> waiting;
  };

  Run& renewed(const RunId& id);
  Instant woke();
  Task<> ask(RunId id, Run& run);
  void grant(Run& run, Instant from);
  Task<> give_up(RunId id, Run& run);
  Task<> forget_old();

  Node& node_;
  Members& members_;
  std::map<RunId, Run> runs_;
  Instant awake_;
  Instant woke_ = Instant::min();
  Scope scope_;
};

}  // namespace tp
