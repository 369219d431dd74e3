// A restart, a rebuild or a drain can leave a record with two sets of holders that have not heard of each
// other. So holders of records that have moved say so to one helper for each step, which tells them who else
// has. That is only a hint, and is soon forgotten.
#pragma once

#include "helper/hold/holdings.hpp"

namespace tp {

class MeetingPlace {
 public:
  explicit MeetingPlace(Node& node) : node_(node) { node_.serve(this, &MeetingPlace::on_who_else_has); }

  // For each of these records of one step. None if their helper does not answer.
  Task<std::vector<Holders>> who_else_has(StepName step, std::vector<RecordVersion> records);

 private:
  using Heard = std::map<StepName, std::map<RecordVersion, Holders>>;

  void on_who_else_has(const WhoElseHas& question, const Caller& caller);
  Task<> forget();

  Node& node_;
  Heard lately_;
  Heard before_;
  Scope scope_;
};

}  // namespace tp
