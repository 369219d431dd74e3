// Reports to the pool's accountant what this helper takes of each user, and keeps node.allowances up to date.
// No send waits for it.
#pragma once

#include "helper/stage/intake.hpp"

namespace tp {

class UserReports {
 public:
  UserReports(Node& node, const Intake& intake);

 private:
  Task<> keep_reporting();
  [[nodiscard]] Identity accountant();

  Node& node_;
  const Intake& intake_;
  std::map<Incarnation, Instant> shunned_until_;
  Scope scope_;
};

}  // namespace tp
