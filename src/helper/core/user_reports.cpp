#include "helper/core/user_reports.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/core/accountant.hpp"

namespace tp {
namespace {

// Times the pool's size, between one helper's reports. It bounds the accountant's load.
constexpr Duration kReportSpacing = 250us;

}  // namespace

UserReports::UserReports(Node& node, const Intake& intake) : node_(node), intake_(intake) {
  // So that a user's first block finds their allowance known.
  node_.directory.observe([this] {
    for (const RunId& id : node_.directory.changed_runs()) {
      const std::string user = node_.owner_of(id);
      if (!node_.allowances.has_met(user)) node_.note_user(user);
    }
  });
  scope_.spawn(keep_reporting());
}

Identity UserReports::accountant() {
  std::erase_if(shunned_until_, [this](const auto& item) { return item.second <= node_.loop.now(); });
  for (const HelperEntry* helper : node_.directory.by_age()) {
    if (!shunned_until_.contains(helper->identity.incarnation)) return helper->identity;
  }
  return node_.self;
}

Task<> UserReports::keep_reporting() {
  const Inbox<Answer<ReportUsers::Reply>> answers(node_.loop);
  for (;;) {
    const Instant began = node_.loop.now();
    ReportUsers report{node_.self.incarnation, node_.allowances.reports(intake_.held_by_user(), began)};
    if (report.users.empty()) {
      co_await node_.report_due;
      continue;
    }
    const Identity to = accountant();
    node_.ask(to.address, report, 2 * ReportUsers::kAnsweredBy, answers);
    const Answer<ReportUsers::Reply> answer = co_await answers;
    if (answer.result) {
      for (const auto& [user, allowance] : *answer.result)
        node_.allowances.note_answer(user, report.users[user], allowance);
    } else {
      node_.count("accountant_failed");
      if (shunned_until_.emplace(to.incarnation, began + kLongestRest).second) node_.report_due.ring();
    }
    co_await sleep(node_.loop, kReportSpacing * static_cast<int64_t>(node_.directory.ring().size()));
    co_await node_.report_due.until(began + kReportPeriod);
  }
}

}  // namespace tp
