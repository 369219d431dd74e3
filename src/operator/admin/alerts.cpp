#include "operator/admin/alerts.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/wording.hpp"
#include "common/env/wire_version.hpp"
#include "operator/admin/bearing.hpp"
#include "operator/admin/helper_alerts.hpp"

namespace tp {
namespace {

constexpr double kLongExposure = 1;

void add_helpers(std::vector<std::string>& alerts, const std::vector<HelperId>& ids, std::string_view what) {
  if (!ids.empty()) alerts.push_back(helpers_sentence(ids, what));
}

// Helpers with one kind of trouble share an alert, which has the words of the first.
class Troubled {
 public:
  void add(const HelperId& id, const Trouble& trouble) {
    Group& group = groups_[trouble.cause];
    if (group.ids.empty()) group.words = trouble.words;
    group.ids.push_back(id);
  }
  void add_alerts(std::vector<std::string>& alerts, std::string_view what) const {
    for (const auto& [cause, group] : groups_) {
      alerts.push_back(helpers_sentence(group.ids, what));
      if (!group.words.empty()) alerts.back() += fmt::format(". {} says: {}", group.ids.front(), group.words);
    }
  }

 private:
  struct Group {
    std::vector<HelperId> ids;
    std::string words;
  };

  std::map<WaitCause, Group> groups_;
};

}  // namespace

Exposure exposure_of(const HelperReports& reports) {
  Exposure exposure;
  for (const std::optional<HelperReport>& report : reports) {
    if (!report) continue;
    exposure.bytes += gauge(*report, "exposed_bytes");
    exposure.seconds = std::max(exposure.seconds, gauge(*report, "exposed_seconds"));
  }
  return exposure;
}

std::map<uint8_t, std::set<std::string>> refused_hosts(const HelperReports& reports) {
  std::map<uint8_t, std::set<std::string>> hosts;
  for (const std::optional<HelperReport>& report : reports) {
    if (!report) continue;
    for (const RefusedPeer& peer : report->refused) hosts[peer.wire_version].insert(peer.host);
  }
  return hosts;
}

std::vector<std::string> pool_alerts(const PoolStatus& pool, const HelperReports& reports,
                                     const Result<ServiceHealth>& services) {
  std::vector<std::string> alerts;
  if (!pool.doubt.empty()) alerts.push_back("The list of helpers and runs may be old, since " + pool.doubt);
  if (!services) alerts.push_back("etcd and the store could not be checked: " + services.error().message);
  if (services && !services->etcd_error.empty())
    alerts.push_back("etcd takes no writes, so new runs and resizes wait: " + services->etcd_error);
  if (services && !services->etcd_members_error.empty())
    alerts.push_back("etcd has members that do not answer: " + services->etcd_members_error);
  if (has_any(reports, "store_full"))
    alerts.emplace_back(
        "The store is full, so publishing waits. Delete steps with `tidepool rm`, or enlarge it");
  if (services && !services->store_error.empty())
    alerts.push_back("The store takes no writes, so publishing waits: " + services->store_error);
  for (const ShardHealth& shard : shards_of(reports, services)) {
    if (!shard.trouble.empty()) alerts.push_back(describe(shard));
  }
  if (!pool.helpers.empty() &&
      std::ranges::count(pool.helpers, HelperState::kActive, &HelperStatus::state) <= pool.failures)
    alerts.push_back(fmt::format("Fewer than {} helpers are active, so any rank that sends must wait",
                                 pool.failures == 1 ? "two" : "three"));
  if (const Bearing bearing = bearing_of(pool, reports); falls_short(bearing))
    alerts.push_back(describe(bearing));
  std::vector<HelperId> silent;
  Troubled failing;
  Troubled full;
  std::vector<HelperId> ailing;
  for (size_t i = 0; i < reports.size(); ++i) {
    const HelperStatus& helper = pool.helpers[i];
    // One that drains may have left since the pool's status was read.
    const bool missed = helper.state == HelperState::kActive && !reports[i];
    if (missed || helper.state == HelperState::kSilent) silent.push_back(helper.id);
    if (reports[i] && (gauge(*reports[i], "store_failing") > 0 || !reports[i]->store.empty()))
      failing.add(helper.id, reports[i]->store);
    if (reports[i] && gauge(*reports[i], "staging_full") > 0) full.add(helper.id, reports[i]->staging);
    if (reports[i] && gauge(*reports[i], "disk_failing") > 0) ailing.push_back(helper.id);
  }
  add_helpers(alerts, silent, "not answering");
  failing.add_alerts(alerts, "unable to write to the store");
  full.add_alerts(alerts, "out of staging space");
  add_helpers(alerts, ailing, "with a failing disk, to be replaced");
  if (has_any(reports, "blocks_missing"))
    alerts.emplace_back(
        "Saved blocks are out of reach. Bring back the helpers that hold them, or have them sent again");
  if (const Exposure exposure = exposure_of(reports);
      exposure.bytes > 0 && exposure.seconds >= kLongExposure) {
    alerts.push_back(fmt::format(
        "{} of saved blocks have had too few copies for up to {:.0f} s, so losing {} may destroy them",
        size_text(static_cast<uint64_t>(exposure.bytes)), exposure.seconds,
        counted(pool.failures, "more disk")));
  }
  for (const std::optional<HelperReport>& report : reports) {
    if (report) alerts.insert(alerts.end(), report->upkeep_waits.begin(), report->upkeep_waits.end());
  }
  std::ranges::move(compare_setups(pool, reports).alerts, std::back_inserter(alerts));
  for (const auto& [version, hosts] : refused_hosts(reports)) {
    alerts.push_back(
        fmt::format("Programs of {} release of Tidepool were refused in the last minute, and can save "
                    "nothing (wire version {}, and the pool's is {}). They run on: {}",
                    version < kWireVersion ? "an earlier" : "a later", version, kWireVersion,
                    some_of({hosts.begin(), hosts.end()})));
  }
  return alerts;
}

std::vector<std::string> listing_alerts(const Result<LeftRuns>& left) {
  if (!left) return {"Runs that have left the pool could not be checked: " + left.error().message};
  std::vector<std::string> alerts;
  if (left->unnamed > 0) {
    alerts.push_back(fmt::format("The store has {} on runs that left the pool with unpublished blocks",
                                 counted(left->unnamed, "damaged note")));
  }
  if (left->more > 0) {
    alerts.push_back(
        fmt::format("Up to {} that left the pool could not be checked for stuck steps, since there are too "
                    "many; archive or delete some",
                    counted(left->more, "run")));
  }
  return alerts;
}

std::vector<std::string> run_alerts(std::vector<std::pair<RunId, RunHealth>> runs) {
  std::ranges::stable_sort(runs, {}, [](const auto& run) { return run.second.state; });
  std::vector<std::string> alerts;
  for (const auto& [id, health] : runs) {
    for (const std::string& trouble : health.troubles)
      alerts.push_back(fmt::format("{}, run {}: {}", id.name, id.run, trouble));
  }
  return alerts;
}

}  // namespace tp
