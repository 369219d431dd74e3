#include "helper/core/user_reports.hpp"

#include "common/protocol/tuning.hpp"
#include "helper/node/spread.hpp"

namespace tp {
namespace {

// Times the pool's size, between one helper's reports. It bounds the accountant's load.
constexpr Duration kReportSpacing = 250us;

void keep_freshest(ReportUsers::Reply& best, const ReportUsers::Reply& reply) {
  for (const auto& [user, allowance] : reply) {
    const auto [kept, is_new] = best.try_emplace(user, allowance);
    if (allowance.age_ms < kept->second.age_ms) kept->second = allowance;
  }
}

bool is_fresh(const ReportUsers::Reply& reply, const ReportUsers& report) {
  return reply.size() == report.users.size() &&
         std::ranges::all_of(reply, [](const auto& item) { return item.second.age_ms * 1ms < kFreshFor; });
}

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

std::vector<Identity> UserReports::accountants() {
  std::erase_if(shunned_until_, [this](const auto& item) { return item.second <= node_.loop.now(); });
  std::vector<const Identity*> oldest;
  for (const HelperEntry* helper : node_.directory.by_age()) {
    if (!shunned_until_.contains(helper->identity.incarnation)) oldest.push_back(&helper->identity);
  }
  if (oldest.empty()) return {node_.self};
  return spread_over_domains(oldest, node_.directory.failures() + 1);
}

Task<> UserReports::ask(Identity accountant, ReportUsers report, Inbox<Result<ReportUsers::Reply>> replies) {
  const Inbox<Answer<ReportUsers::Reply>> answers(node_.loop);
  node_.ask(accountant.address, report, 2 * ReportUsers::kAnsweredBy, answers);
  Answer<ReportUsers::Reply> answer = co_await answers;
  if (!answer.result) {
    node_.count("accountant_failed");
    if (shunned_until_.emplace(accountant.incarnation, node_.loop.now() + kLongestRest).second)
      report_due_.ring();
  }
  replies.push(std::move(answer.result));
}

// All accountants count what a user with a quota takes, so that none is waited for. Otherwise the oldest will
// do, unless it is late or has lost the store.
Task<std::optional<ReportUsers::Reply>> UserReports::consult(ReportUsers report) {
  const std::vector<Identity> all = accountants();
  const Inbox<Result<ReportUsers::Reply>> replies(node_.loop);
  const bool has_a_quota =
      std::ranges::any_of(report.users, [](const auto& item) { return item.second.heard.has_value(); });
  std::optional<ReportUsers::Reply> best;
  size_t asked = 0;
  for (size_t wanted = has_a_quota ? all.size() : 1, answered = 0; answered < all.size();
       wanted = all.size()) {
    while (asked < wanted) scope_.spawn(ask(all[asked++], report, replies));
    const Duration patience = kLeastLate + (best ? 0s : ReportUsers::kAnsweredBy);
    const std::optional<Result<ReportUsers::Reply>> reply = co_await replies.within(patience);
    if (reply) ++answered;
    if (reply && *reply) keep_freshest(best ? *best : best.emplace(), **reply);
    if (best && (!reply || is_fresh(*best, report))) break;
  }
  co_return best;
}

Task<> UserReports::keep_reporting(HeldByUser held_by_user) {
  for (;;) {
    const Instant began = node_.loop.now();
    const ReportUsers report{node_.self.incarnation, allowances_.reports(held_by_user(), began)};
    if (report.users.empty()) {
      co_await report_due_;
      continue;
    }
    const std::optional<ReportUsers::Reply> reply = co_await consult(report);
    for (const auto& [user, figures] : report.users) {
      if (!reply) break;
      reply->contains(user) ? allowances_.note_answer(user, figures, reply->at(user), node_.loop.now())
                            : allowances_.note_uncounted(user);
    }
    co_await sleep(node_.loop, kReportSpacing * static_cast<int64_t>(node_.directory.ring().size()));
    co_await report_due_.until(began + kReportPeriod);
  }
}

}  // namespace tp
