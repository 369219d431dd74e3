// Reports to the pool's accountant what this helper takes of each user, and keeps their allowances up to
// date. A send waits for it only beyond this helper's part of a quota.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/user_meter.hpp"

namespace tp {

class UserReports {
 public:
  using HeldByUser = std::function<std::map<std::string, uint64_t>()>;

  explicit UserReports(Node& node) : node_(node) {}

  // It can be used before start().
  UserMeter& meter() { return meter_; }
  void start(HeldByUser held_by_user);

 private:
  Task<> keep_reporting(HeldByUser held_by_user);
  [[nodiscard]] Identity accountant();

  Node& node_;
  Allowances allowances_;
  Bell report_due_{node_.loop};
  UserMeter meter_{node_.loop, allowances_, [this] { report_due_.ring(); }};
  std::map<Incarnation, Instant> shunned_until_;
  Scope scope_;
};

}  // namespace tp
