// A broken stripe may need a record that only the store has. If none of its holders can read the store, this
// gives it to a helper that can.
#pragma once

#include "helper/hold/stripe_copier.hpp"

namespace tp {

class StoreSeeker {
 public:
  StoreSeeker(Node& node, Stripes& stripes, Presence& presence);

  // Call it when the stripes have changed.
  void start();

 private:
  Task<> run();
  Task<> see_to(std::vector<StripeRef> waiting);
  Task<bool> reads_store(Incarnation helper, StepName step);
  void on_can_you_read(const CanYouRead& question, const Caller& caller);
  Task<> answer(StepName step, Caller caller);

  Node& node_;
  Stripes& stripes_;
  StripeCopier copier_;
  bool running_ = false;
  bool is_reading_ = false;
  uint64_t turn_;  // Of the helper that is asked next.
  Scope scope_;
};

}  // namespace tp
