#include "helper/core/accountant.hpp"

#include <spdlog/spdlog.h>

#include "common/base/wording.hpp"
#include "common/store/shards.hpp"

namespace tp {
namespace {

constexpr Duration kFollowedFor = 5 * kReportPeriod;
constexpr Duration kSurveyedFor = 3 * kSettlingTime;  // So that the last steps get into tallies.
constexpr Duration kAccountPoll = 5ms;
constexpr Duration kLongestRestOfALook = 30s;
constexpr Duration kAgeOfAGuess = 1h;  // Figures that may lack whole runs give way to any real count.
// Times as long as the work took, so that a large or slow store is looked at less often.
constexpr int kRestAfterALook = 4;

struct UserLimits {
  Result<std::optional<Quota>> quota;
  std::optional<StoreSpace> space;
  size_t shards = 1;
  std::optional<LastCount> count;  // If it was asked for, and the store has answered.
};

UserLimits read_user_limits(Store& store, const std::string& user, bool wants_count) {
  const std::vector<ShardInfo> shards = known_shards(store).value_or(std::vector<ShardInfo>());
  const size_t active = std::ranges::count(shards, ShardState::kActive, &ShardInfo::state);
  UserLimits limits{read_user_setting<Quota>(store, user), store.space(), std::max<size_t>(active, 1)};
  if (!wants_count || !limits.quota) return limits;
  const Result<std::optional<LastCount>> count = read_user_setting<LastCount>(store, user);
  if (count || count.error().code == Code::kCorrupt)
    limits.count = count.value_or(std::nullopt).value_or(LastCount());
  return limits;
}

}  // namespace

Accountant::Accountant(Node& node) : node_(node), survey_now_(node.loop) {
  node_.serve(this, &Accountant::on_report);
  node_.directory.observe([this] {
    if (!node_.is_oldest()) return;
    const Directory& pool = node_.directory;
    const auto follow_owner = [this](const RunRef& run) {
      if (run && !run->owner.empty() && !run->ledger.parked()) begin_following(run->owner);
    };
    for (const RunId& id : pool.changed_runs()) follow_owner(pool.run(id));
    if (pool.helpers_changed())
      std::ranges::for_each(pool.runs(), follow_owner, &std::pair<const RunId, RunRef>::second);
  });
  scope_.spawn(keep_surveying());
}

Accountant::Followed& Accountant::begin_following(const std::string& user) {
  const auto [followed, is_new] = users_.try_emplace(user, Followed{.since = node_.loop.now()});
  followed->second.asked = node_.loop.now();
  if (is_new) scope_.spawn(follow(user));
  return followed->second;
}

// A run that is open takes blocks while the store is down, so its owner's quota must be known by then.
bool Accountant::follows_unasked(const std::string& user) const {
  return node_.is_oldest() && std::ranges::any_of(node_.directory.runs(), [&](const auto& item) {
           return item.second->owner == user && !item.second->ledger.parked();
         });
}

void Accountant::on_report(const ReportUsers& report, const Caller& caller) {
  for (const auto& [user, figures] : report.users) {
    Account& account = begin_following(user).account;
    if (figures.heard) account.catch_up(*figures.heard, node_.loop.now());
  }
  scope_.spawn(answer(report, caller));
}

Task<> Accountant::answer(ReportUsers report, Caller caller) {
  const auto awaits_first_look = [this](const auto& item) {
    const auto followed = users_.find(item.first);
    return followed != users_.end() && !followed->second.has_looked &&
           node_.loop.now() < followed->second.since + ReportUsers::kAnsweredBy;
  };
  while (std::ranges::any_of(report.users, awaits_first_look)) co_await sleep(node_.loop, kAccountPoll);
  ReportUsers::Reply allowances;
  for (const auto& [user, figures] : report.users) {
    if (!users_.contains(user) || !users_.at(user).account.looked) continue;
    Account& account = users_.at(user).account;
    account.helpers = node_.directory.ring().size();
    allowances[user] = account.answer(static_cast<uint64_t>(report.from), figures, node_.loop.now());
  }
  caller.reply(allowances);
}

Task<> Accountant::follow(std::string user) {
  for (Followed& followed = users_.at(user);
       node_.loop.now() - followed.asked < kFollowedFor || follows_unasked(user);) {
    const Instant began = node_.loop.now();
    Scope meanwhile;
    meanwhile.spawn(watch_quota(user, followed));
    co_await look_at(user, followed);
    co_await leave_count(user);
    co_await sleep(node_.loop, std::clamp(kRestAfterALook * (node_.loop.now() - began), kReportPeriod,
                                          kLongestRestOfALook));
  }
  users_.erase(user);
}

// For as long as a slow look and the rest after it last.
Task<> Accountant::watch_quota(std::string user, Followed& followed) {
  for (;;) {
    co_await sleep(node_.loop, kReportPeriod * 3 / 2);
    const auto quota = co_await node_.in_store(Lane::kPublish, read_user_setting<Quota>, user);
    if (quota) note_quota(user, followed.account, *quota);
  }
}

// Measuring may outlast a burst, so until then a new quota goes by what was last measured.
void Accountant::note_quota(const std::string& user, Account& account, const std::optional<Quota>& quota) {
  const bool is_new = quota && !account.quota_bytes;
  account.quota_bytes = quota ? std::optional(quota->store_bytes) : std::nullopt;
  if (!is_new) return;
  account.note_stored(stored_by(user), node_.loop.now());
  account.looked = node_.loop.now() - kAgeOfAGuess;
}

// Nothing depends on the exact figure for a user with no quota in a store with room.
Task<> Accountant::look_at(std::string user, Followed& followed) {
  const bool wants_count = !counts_.contains(user);
  const UserLimits limits = co_await node_.in_store(Lane::kPublish, read_user_limits, user, wants_count);
  if (limits.count) {
    counts_.try_emplace(user, Counts{has_surveyed_ ? LastCount() : *limits.count, *limits.count});
  }
  if (!limits.quota && limits.quota.error().code != Code::kCorrupt) co_return;
  Account& account = followed.account;
  if (limits.quota) {
    note_quota(user, account, *limits.quota);
  } else if (!followed.has_looked) {
    spdlog::error("{}", limits.quota.error().message);
  }
  const bool measures = account.quota_bytes || is_tight(limits.space);
  bool is_whole = true;
  if (measures) is_whole = co_await measure_user(user);
  const Instant now = node_.loop.now();
  StoredBytes stored = stored_by(user);
  if (!followed.has_looked && measures)
    spdlog::info("keeping the account of '{}', who has {} in the store", user, size_text(stored.all));
  // Figures that lack something give way to another accountant's, and then count as old.
  const Instant dated = now - (is_whole ? 0s : has_surveyed_ ? 2 * kFreshFor : kAgeOfAGuess);
  if (is_whole || !account.looked || *account.looked <= dated) {
    if (measures || !followed.has_looked) account.note_stored(std::move(stored), now);
    account.looked = dated;
  }
  followed.has_looked = true;
  account.shards = limits.shards;
  account.space = limits.space;
  if (!is_tight(limits.space)) co_return;
  uint64_t all = 0;
  for (const auto& [name, runs] : simulations_) {
    for (const auto& [run_name, run] : runs) all += run->bytes;
  }
  account.space->total_bytes = all / limits.shards + limits.space->free_bytes;
}

// False if some of the user's runs may be missing.
Task<bool> Accountant::measure_user(std::string user) {
  if (std::exchange(wanted_until_, node_.loop.now() + kSurveyedFor) < node_.loop.now()) survey_now_.ring();
  const Instant deadline = node_.loop.now() + ReportUsers::kAnsweredBy / 2;
  while (!has_surveyed_ && node_.loop.now() < deadline) co_await sleep(node_.loop, kAccountPoll);
  const std::string root;
  const Result<std::vector<std::string>> all = co_await node_.in_store(Lane::kPublish, list_names, root);
  if (all) keep_only(*all);
  bool is_whole = all && has_surveyed_;
  const std::set<std::string> names = simulations_of(user, all.value_or(std::vector<std::string>()));
  for (const std::string& name : names) {
    const bool is_measured = co_await measure(name, false);
    is_whole = is_whole && is_measured;
  }
  co_return is_whole;
}

// A name that is new since the last survey may be that of windows, or be in use in another pool.
std::set<std::string> Accountant::simulations_of(const std::string& user,
                                                 const std::vector<std::string>& names) const {
  std::set<std::string> own;
  for (const auto& [id, run] : node_.directory.runs()) {
    if (run->owner == user) own.insert(id.name);
  }
  const auto is_own = [&](const auto& run) { return run.second->owner == user; };
  for (const std::string& name : names) {
    const auto known = simulations_.find(name);
    const bool is_new = known == simulations_.end() || known->second.empty();
    const bool was_counted = counts_.contains(user) && counts_.at(user).unmeasured.bytes.contains(name);
    if (is_new ? has_surveyed_ || was_counted : std::ranges::any_of(known->second, is_own)) own.insert(name);
  }
  return own;
}

StoredBytes Accountant::stored_by(const std::string& user) const {
  StoredBytes stored;
  for (const auto& [name, runs] : simulations_) {
    for (const auto& [run_name, run] : runs) {
      if (run->owner != user) continue;
      const uint64_t counted = run->bytes - run->remains_bytes;
      stored.all += counted;
      if (run->is_empty) stored.of_empty_runs += counted;
      const RunRef open = node_.directory.run(run->id);
      if (open && !open->closed() && run->waiting.bytes > 0) stored.waiting[run->id.uid] = run->waiting;
    }
  }
  if (const auto counts = counts_.find(user); counts != counts_.end()) {
    for (const auto& [name, bytes] : counts->second.unmeasured.bytes) {
      const auto known = simulations_.find(name);
      if (known == simulations_.end() || known->second.empty()) stored.all += bytes;
    }
  }
  return stored;
}

// One that is not measured yet keeps its old figure, or is only named if it is new.
Task<> Accountant::leave_count(std::string user) {
  if (!node_.is_oldest() || node_.draining() || (!has_surveyed_ && !counts_.contains(user))) co_return;
  Counts& counts = counts_[user];
  LastCount count;
  for (const auto& [name, runs] : simulations_) {
    for (const auto& [run_name, run] : runs) {
      if (run->owner == user && run->bytes > run->remains_bytes)
        count.bytes[name] += run->bytes - run->remains_bytes;
    }
  }
  count.bytes.insert(counts.unmeasured.bytes.begin(), counts.unmeasured.bytes.end());
  for (const auto& [id, run] : node_.directory.runs()) {
    if (run->owner == user && !run->closed()) count.bytes.try_emplace(id.name, 0);
  }
  if (!count.outdates(counts.written, std::exchange(counts.seen, count) == count)) co_return;
  const Result<> written =
      co_await node_.in_store(Lane::kPublish, write_user_setting<LastCount>, user, count);
  if (written) counts.written = std::move(count);
}

void Accountant::keep_only(std::vector<std::string> names) {
  std::ranges::sort(names);
  const auto has_gone = [&](const auto& item) { return !std::ranges::binary_search(names, item.first); };
  std::erase_if(simulations_, has_gone);
  for (auto& [user, counts] : counts_) std::erase_if(counts.unmeasured.bytes, has_gone);
}

// The oldest helper also surveys unasked, for the tallies that keep `usage` and `ls` quick.
Task<> Accountant::keep_surveying() {
  for (Duration rest = kSettlingTime;;) {
    co_await survey_now_.within(rest);
    const Instant began = node_.loop.now();
    if (!node_.directory.runs().empty() && node_.is_oldest()) wanted_until_ = began + kSurveyedFor;
    if (wanted_until_ < began) continue;
    const bool is_done = co_await survey();
    has_surveyed_ |= is_done;
    std::set<std::string> owners;
    for (const auto& [name, runs] : simulations_) {
      for (const auto& [run_name, run] : runs) owners.insert(run->owner);
    }
    for (const std::string& owner : owners) {
      if (is_done && !owner.empty()) co_await leave_count(owner);
    }
    rest = is_done ? std::max(kSettlingTime, kRestAfterASurvey * (node_.loop.now() - began)) : kReportPeriod;
  }
}

Task<bool> Accountant::survey() {
  const std::string root;
  const Result<std::vector<std::string>> names = co_await node_.in_store(Lane::kPublish, list_names, root);
  if (!names) co_return false;
  keep_only(*names);
  for (const std::string& name : *names) co_await measure(name, true);
  node_.count("store_surveys");
  co_return true;
}

// One that cannot be read keeps its last figures, and gives false.
Task<bool> Accountant::measure(std::string name, bool is_thorough) {
  while (!measuring_.insert(name).second) co_await sleep(node_.loop, kAccountPoll);
  Measuring how{.most_step_listings = kListingsInATurn, .writes_tallies = is_thorough};
  if (!is_thorough) {
    how.runs_in_use.emplace();
    for (const auto& [id, run] : node_.directory.runs()) {
      if (id.name == name) how.runs_in_use->insert(id.run);
    }
  }
  bool is_measured = false;
  for (bool goes_on = true; goes_on && !node_.draining();) {
    how.before = simulations_[name];
    how.now = node_.loop.now();
    Result<SimulationUsage> runs = co_await node_.in_store(Lane::kPublish, measure_simulation, name, how);
    goes_on = runs && is_partial(*runs);
    is_measured = runs && !goes_on;
    if (runs) simulations_[name] = std::move(*runs);
  }
  for (auto& [user, counts] : counts_) {
    if (is_measured) counts.unmeasured.bytes.erase(name);
  }
  measuring_.erase(name);
  co_return is_measured;
}

}  // namespace tp
