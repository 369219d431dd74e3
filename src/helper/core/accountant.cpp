#include "helper/core/accountant.hpp"

#include <spdlog/spdlog.h>

#include "common/base/wording.hpp"
#include "common/usage/user_settings.hpp"

namespace tp {
namespace {

constexpr Duration kFollowedFor = 5 * kReportPeriod;
constexpr Duration kSurveyedFor = 3 * kSettlingTime;  // So that the last steps get into tallies.
constexpr Duration kAccountPoll = 5ms;
constexpr Duration kLongestRestOfALook = 30s;
// Times as long as the work took, so that a large or slow store is looked at less often.
constexpr int kRestAfterALook = 4;

struct UserLimits {
  Result<std::optional<Quota>> quota;
  std::optional<StoreSpace> space;
  size_t shards = 1;
};

UserLimits read_user_limits(Store& store, const std::string& user) {
  return {read_user_setting<Quota>(store, user), store.space(), store.parts().size()};
}

// No writer opens those, so otherwise only the next survey would find them.
std::set<std::string> with_their_windows(Store& store, const std::set<std::string>& simulations) {
  std::set<std::string> all = simulations;
  for (const std::string& name : list_names(store, "").value_or(std::vector<std::string>())) {
    if (is_name_of_windows(name) && simulations.contains(name.substr(0, name.rfind('.')))) all.insert(name);
  }
  return all;
}

}  // namespace

Accountant::Accountant(Node& node) : node_(node), survey_now_(node.loop) {
  node_.serve(this, &Accountant::on_report);
  scope_.spawn(keep_surveying());
}

void Accountant::on_report(const ReportUsers& report, const Caller& caller) {
  for (const auto& [user, figures] : report.users) {
    const bool is_new = !users_.contains(user);
    users_[user].asked = node_.loop.now();
    if (is_new) scope_.spawn(follow(user));
  }
  scope_.spawn(answer(report, caller));
}

Task<> Accountant::answer(ReportUsers report, Caller caller) {
  const auto is_known = [this](const auto& item) {
    return users_.contains(item.first) && users_.at(item.first).is_known;
  };
  const Instant deadline = node_.loop.now() + ReportUsers::kAnsweredBy;
  while (!std::ranges::all_of(report.users, is_known) && node_.loop.now() < deadline)
    co_await sleep(node_.loop, kAccountPoll);
  ReportUsers::Reply allowances;
  for (const auto& item : report.users) {
    if (!is_known(item)) continue;
    Account& account = users_.at(item.first).account;
    account.helpers = node_.directory.ring().size();
    allowances[item.first] =
        account.answer(static_cast<uint64_t>(report.from), item.second, node_.loop.now());
  }
  caller.reply(allowances);
}

Task<> Accountant::follow(std::string user) {
  for (Followed& followed = users_.at(user); node_.loop.now() - followed.asked < kFollowedFor;) {
    const Instant began = node_.loop.now();
    co_await look_at(user, followed);
    co_await sleep(node_.loop, std::clamp(kRestAfterALook * (node_.loop.now() - began), kReportPeriod,
                                          kLongestRestOfALook));
  }
  users_.erase(user);
}

// Nothing depends on the exact figure for a user with no quota in a store with room.
Task<> Accountant::look_at(std::string user, Followed& followed) {
  const UserLimits limits = co_await node_.in_store(Lane::kPublish, read_user_limits, user);
  if (!limits.quota && limits.quota.error().code != Code::kCorrupt) co_return;
  Account& account = followed.account;
  if (limits.quota) {
    account.quota_bytes = *limits.quota ? std::optional((*limits.quota)->store_bytes) : std::nullopt;
  } else if (!followed.is_known) {
    spdlog::error("{}", limits.quota.error().message);
  }
  const bool measures = account.quota_bytes || is_tight(limits.space);
  if (measures) {
    if (std::exchange(wanted_until_, node_.loop.now() + kSurveyedFor) < node_.loop.now()) survey_now_.ring();
    const Instant deadline = node_.loop.now() + ReportUsers::kAnsweredBy / 2;
    while (!has_surveyed_ && node_.loop.now() < deadline) co_await sleep(node_.loop, kAccountPoll);
    const std::set<std::string> known = simulations_of(user);
    const std::set<std::string> names = co_await node_.in_store(Lane::kPublish, with_their_windows, known);
    for (const std::string& name : names) co_await measure(name, false);
  }
  uint64_t own = 0;
  uint64_t all = 0;
  for (const auto& [name, runs] : simulations_) {
    for (const auto& [run_name, run] : runs) {
      all += run->bytes;
      own += run->owner == user ? run->bytes : 0;
    }
  }
  if (measures || !followed.is_known) account.note_stored(own, node_.loop.now());
  account.shards = limits.shards;
  account.space = limits.space;
  if (is_tight(limits.space)) account.space->total_bytes = all / limits.shards + limits.space->free_bytes;
  if (!std::exchange(followed.is_known, true) && measures)
    spdlog::info("keeping the account of '{}', who has {} in the store", user, size_text(own));
}

std::set<std::string> Accountant::simulations_of(const std::string& user) const {
  std::set<std::string> names;
  for (const auto& [name, runs] : simulations_) {
    if (std::ranges::any_of(runs, [&](const auto& run) { return run.second->owner == user; }))
      names.insert(name);
  }
  for (const auto& [id, run] : node_.directory.runs()) {
    if (run->owner == user) names.insert(id.name);
  }
  return names;
}

// The oldest helper also surveys unasked, for the tallies that keep `usage` and `ls` quick.
Task<> Accountant::keep_surveying() {
  for (Duration rest = kSettlingTime;;) {
    co_await survey_now_.within(rest);
    const Instant began = node_.loop.now();
    const Directory& pool = node_.directory;
    if (!pool.runs().empty() && !pool.by_age().empty() &&
        pool.by_age().front()->identity.incarnation == node_.self.incarnation)
      wanted_until_ = began + kSurveyedFor;
    if (wanted_until_ < began) continue;
    const bool is_done = co_await survey();
    has_surveyed_ |= is_done;
    rest = is_done ? std::max(kSettlingTime, kRestAfterASurvey * (node_.loop.now() - began)) : kReportPeriod;
  }
}

Task<bool> Accountant::survey() {
  const std::string root;
  Result<std::vector<std::string>> names = co_await node_.in_store(Lane::kPublish, list_names, root);
  if (!names) co_return false;
  std::ranges::sort(*names);
  std::erase_if(simulations_,
                [&](const auto& item) { return !std::ranges::binary_search(*names, item.first); });
  for (const std::string& name : *names) co_await measure(name, true);
  node_.count("store_surveys");
  co_return true;
}

// One that cannot be read keeps its last figures.
Task<> Accountant::measure(std::string name, bool is_thorough) {
  while (!measuring_.insert(name).second) co_await sleep(node_.loop, kAccountPoll);
  Measuring how{.most_step_listings = kListingsInATurn, .writes_tallies = is_thorough};
  if (!is_thorough) {
    how.runs_in_use.emplace();
    for (const auto& [id, run] : node_.directory.runs()) {
      if (id.name == name) how.runs_in_use->insert(id.run);
    }
  }
  for (bool goes_on = true; goes_on && !node_.draining();) {
    how.before = simulations_[name];
    how.now = node_.loop.now();
    Result<SimulationUsage> runs = co_await node_.in_store(Lane::kPublish, measure_simulation, name, how);
    goes_on = runs && is_partial(*runs);
    if (runs) simulations_[name] = std::move(*runs);
  }
  measuring_.erase(name);
}

}  // namespace tp
