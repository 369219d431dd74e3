#include "operator/admin/helper_alerts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/base/wording.hpp"

namespace tp {
namespace {

using HelpersByValue = std::map<std::string, std::vector<HelperId>>;

// What the helpers that have lately written to one shard say of it.
struct ShardVotes {
  Trouble refusal;
  Trouble lateness;
  size_t writers = 0;
  size_t late_writers = 0;
  size_t late_writes = 0;

  // One late write is chance.
  [[nodiscard]] bool is_slow() const { return late_writes > 1 && 2 * late_writers > writers; }
};

std::map<uint32_t, ShardVotes> votes_on_shards(const HelperReports& reports) {
  std::map<uint32_t, ShardVotes> shards;
  for (const std::optional<HelperReport>& report : reports) {
    if (!report) continue;
    for (const ShardHealth& shard : report->shards) {
      ShardVotes& votes = shards[shard.shard];
      ++votes.writers;
      votes.late_writers += shard.late_writes > 0 ? 1 : 0;
      votes.late_writes += shard.late_writes;
      Trouble& kept = shard.late_writes > 0 ? votes.lateness : votes.refusal;
      if (kept.empty()) kept = shard.trouble;
    }
  }
  return shards;
}

// A sentence for each group but the largest. `unlike` gives its middle, from its value and the usual one.
void add_minorities(std::vector<std::string>& alerts, const HelpersByValue& groups, const auto& unlike) {
  const auto usual =
      std::ranges::max_element(groups, {}, [](const auto& group) { return group.second.size(); });
  for (const auto& [value, ids] : groups) {
    if (value != usual->first) alerts.push_back(helpers_sentence(ids, unlike(value, usual->first)));
  }
}

void compare_plugins(std::vector<std::string>& alerts, const std::vector<const HelperReport*>& reports) {
  std::set<std::string> names;
  for (const HelperReport* report : reports) {
    if (!report->setup.plugins) continue;
    for (const auto& [name, digest] : *report->setup.plugins) names.insert(name);
  }
  for (const std::string& name : names) {
    HelpersByValue builds;
    for (const HelperReport* report : reports) {
      const auto& plugins = report->setup.plugins;
      if (plugins) builds[plugins->contains(name) ? plugins->at(name) : ""].push_back(report->id);
    }
    add_minorities(alerts, builds, [&](const std::string& own, const std::string& usual) {
      if (own.empty()) return fmt::format("without the plug-in '{}', which the others have", name);
      if (usual.empty()) return fmt::format("with the plug-in '{}', which the others lack", name);
      return fmt::format("with another build of the plug-in '{}' than the others", name);
    });
  }
}

}  // namespace

std::string some_of(std::vector<std::string> names) {
  constexpr size_t kNamed = 32;
  if (const size_t count = names.size(); count > kNamed) {
    names.resize(kNamed);
    names.push_back(fmt::format("and {} more", count - kNamed));
  }
  return fmt::format("{}", fmt::join(names, " "));
}

std::string helpers_sentence(const std::vector<HelperId>& ids, std::string_view what) {
  return fmt::format("{} {}: {}", counted(ids.size(), "helper"), what, some_of(ids));
}

// The check's small file may get past a limit, a proxy or a slow link that packs do not.
std::vector<ShardHealth> shards_of(const HelperReports& reports, const Result<ServiceHealth>& services) {
  std::map<uint32_t, ShardVotes> votes = votes_on_shards(reports);
  std::vector<ShardHealth> shards = services ? services->shards : std::vector<ShardHealth>();
  // If most are slow, it is the store as a whole, or the way to it.
  const size_t slow = std::ranges::count_if(votes, [](const auto& item) { return item.second.is_slow(); });
  for (ShardHealth& shard : shards) {
    const ShardVotes& its = votes[shard.shard];
    if (shard.trouble.empty()) shard.trouble = its.refusal;
    if (shard.trouble.empty() && its.is_slow() && 2 * slow <= shards.size()) shard.trouble = its.lateness;
  }
  return shards;
}

std::string describe(const ShardHealth& shard) {
  const WaitCause cause = shard.trouble.cause;
  return fmt::format("Shard {}, at {}, {}: {}", shard.shard, shard.location,
                     cause == WaitCause::kStoreFull   ? "is full"
                     : cause == WaitCause::kStoreSlow ? "is slow"
                                                      : "fails",
                     shard.trouble.words);
}

SetupFindings compare_setups(const PoolStatus& pool, const HelperReports& reports) {
  SetupFindings findings;
  std::vector<const HelperReport*> heard;
  HelpersByValue releases;
  HelpersByValue in_memory;
  HelpersByValue remote;
  for (const std::optional<HelperReport>& report : reports) {
    if (!report) continue;
    heard.push_back(&*report);
    const HelperSetup& setup = report->setup;
    releases[setup.release].push_back(report->id);
    if (!setup.staging_on.empty())
      (setup.stages_in_memory ? in_memory : remote)[setup.staging_on].push_back(report->id);
  }
  add_minorities(findings.alerts, releases, [](const std::string& own, const std::string& usual) {
    return fmt::format("of release {}, while the others are of {}", own, usual);
  });
  compare_plugins(findings.alerts, heard);
  // A pool that only one machine can reach is lost with that machine anyway.
  const bool is_local = std::ranges::all_of(pool.helpers, [](const HelperStatus& helper) {
    return helper.address.empty() || helper.address.starts_with("127.");
  });
  for (const auto& [kind, ids] : in_memory) {
    (is_local ? findings.notes : findings.alerts)
        .push_back(helpers_sentence(
            ids, fmt::format("staging in memory ({}), so that a power cut destroys saved blocks", kind)));
  }
  for (const auto& [kind, ids] : remote) {
    findings.notes.push_back(helpers_sentence(
        ids, fmt::format("staging on {}, where one fault may take all copies of a block", kind)));
  }
  return findings;
}

}  // namespace tp
