#include "common/usage/store_usage.hpp"

#include <nlohmann/json.hpp>

#include "common/usage/user_settings.hpp"

namespace tp {
namespace {

Result<SimulationUsage> measure_wholly(Store& store, const std::string& name, Measuring how,
                                       const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Result<SimulationUsage> runs = measure_simulation(store, name, how);
    if (!runs || !is_partial(*runs)) return runs;
    how.before = std::move(*runs);
  }
  return fail(Code::kUnavailable, "measuring was stopped");
}

}  // namespace

Result<StoreUsage> measure_store(Store& store, const StoreUsage& before, Instant now,
                                 const std::stop_token& stop) {
  const Result<std::vector<std::string>> names = list_names(store, "");
  const Result<std::vector<std::string>> users = names ? users_with_settings(store) : names;
  if (!users) return fail(users.error());
  StoreUsage usage;
  for (const std::string& user : *users) {
    const Result<std::optional<Quota>> quota = read_user_setting<Quota>(store, user);
    if (!quota) usage.errors.push_back(quota.error().message);
    if (quota && *quota) usage.users[user].quota_bytes = (*quota)->store_bytes;
  }
  std::string shard_away;
  for (const std::string& name : *names) {
    Measuring how{.now = now, .most_step_listings = stop.stop_possible() ? kListingsInATurn : SIZE_MAX};
    if (before.simulations.contains(name)) how.before = before.simulations.at(name);
    Result<SimulationUsage> runs = measure_wholly(store, name, std::move(how), stop);
    if (!runs && runs.error().code == Code::kDenied) {
      ++usage.hidden;
      continue;
    }
    if (!runs) {
      usage.errors.push_back(runs.error().message);
      continue;
    }
    for (const auto& [run_name, run] : usage.simulations[name] = std::move(*runs)) {
      UserUsage& user = usage.users[shown_user(run->owner)];
      user.stored_bytes += run->bytes;
      user.remains_bytes += run->remains_bytes;
      user.runs += run->is_deleted ? 0 : 1;
      if (!run->shard_away.empty()) shard_away = run->shard_away;
    }
  }
  if (!shard_away.empty()) usage.errors.push_back("the figures may be too low: " + shard_away);
  return usage;
}

std::string usage_json(const StoreUsage& usage) {
  using Json = nlohmann::json;
  Json users = Json::object();
  for (const auto& [name, user] : usage.users) {
    users[name] = {{"stored_bytes", user.stored_bytes},
                   {"runs", user.runs},
                   {"quota_bytes", user.quota_bytes ? Json(*user.quota_bytes) : Json()}};
    if (user.quota_bytes && user.remains_bytes > 0) users[name]["uncounted_bytes"] = user.remains_bytes;
  }
  return Json{{"users", users}, {"errors", usage.errors}}.dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tp
