#include "helper/core/user_reports.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/core/accountant.hpp"

namespace tp {
namespace {

// Times the pool's size, between one helper's reports. It bounds the accountant's load.
constexpr Duration kReportSpacing = 250us;

}  // namespace

void UserReports::start(HeldByUser held_by_user) {
  // So that a user's first block finds their allowance known.
  node_.directory.observe([this] {
    for (const RunId& id : node_.directory.changed_runs()) {
      const std::string user = node_.directory.owner_of(id);
      if (!allowances_.has_met(user)) meter_.note_active(user);
    }
  });
  scope_.spawn(keep_reporting(std::move(held_by_user)));
}

Identity UserReports::accountant() {
  std::erase_if(shunned_until_, [this](const auto& item) { return item.second <= node_.loop.now(); });
  for (const HelperEntry* helper : node_.directory.by_age()) {
    if (!shunned_until_.contains(helper->identity.incarnation)) return helper->identity;
  }
  return node_.self;
}

Task<> UserReports::keep_reporting(HeldByUser held_by_user) {
  const Inbox<Answer<ReportUsers::Reply>> answers(node_.loop);
  for (;;) {
    const Instant began = node_.loop.now();
    ReportUsers report{node_.self.incarnation, allowances_.reports(held_by_user(), began)};
    if (report.users.empty()) {
      co_await report_due_;
      continue;
    }
    const Identity to = accountant();
    node_.ask(to.address, report, 2 * ReportUsers::kAnsweredBy, answers);
    const Answer<ReportUsers::Reply> answer = co_await answers;
    if (answer.result) {
      for (const auto& [user, figures] : report.users) {
        const auto allowance = answer.result->find(user);
        allowance == answer.result->end() ? allowances_.note_uncounted(user)
                                          : allowances_.note_answer(user, figures, allowance->second);
      }
    } else {
      node_.count("accountant_failed");
      if (shunned_until_.emplace(to.incarnation, began + kLongestRest).second) report_due_.ring();
    }
    co_await sleep(node_.loop, kReportSpacing * static_cast<int64_t>(node_.directory.ring().size()));
    co_await report_due_.until(began + kReportPeriod);
  }
}

}  // namespace tp
