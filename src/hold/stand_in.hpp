// Where the store does not take records in time, other helpers stand in for it.
#pragma once

#include "hold/cover.hpp"
#include "hold/hooks.hpp"
#include "hold/write_back.hpp"

namespace tp {

class StandIn {
 public:
  StandIn(Node& node, Holdings& holdings, WriteBack& write_back, Presence& presence, CopyElsewhere copy);

  // For records that one more fault may destroy. They are written at once, and until that has succeeded they
  // get another copy whenever they lack one.
  void rescue(const StepName& step, std::span<const HeldRef> records);

 private:
  Task<> run(Cover lack);
  [[nodiscard]] bool is_due(const Held& held, Cover lack);
  Task<> copy(StepName step, std::vector<HeldRef> parcel, Errand errand);

  Node& node_;
  Holdings& holdings_;
  WriteBack& write_back_;
  Presence& presence_;
  CopyElsewhere copy_;
  std::set<StepName> rescued_;  // Steps that may have such records.
  Scope scope_;
};

}  // namespace tp
