// Reports to the pool's accountants what this helper takes of each user, and keeps their allowances up to
// date. A send waits for them only beyond this helper's part of a quota.
#pragma once

#include "helper/core/accountant.hpp"
#include "helper/node/user_meter.hpp"

namespace tp {

class UserReports {
 public:
  using HeldByUser = std::function<UserReportsByName()>;

  explicit UserReports(Node& node) : node_(node) {}

  // It can be used before start().
  UserMeter& meter() { return meter_; }
  void start(HeldByUser held_by_user);

 private:
  Task<> keep_reporting(HeldByUser held_by_user);
  [[nodiscard]] std::vector<Identity> accountants();
  // Nothing if no accountant answers.
  Task<std::optional<ReportUsers::Reply>> consult(ReportUsers report);
  Task<> ask(Identity accountant, ReportUsers report, Inbox<Result<ReportUsers::Reply>> replies);

  Node& node_;
  Allowances allowances_;
  Bell report_due_{node_.loop};
  UserMeter meter_{node_.loop, allowances_, [this] { report_due_.ring(); }};
  std::map<Incarnation, Instant> shunned_until_;
  Scope scope_;
};

}  // namespace tp
