#include "stage/pack_rules.hpp"

#include <algorithm>
#include <utility>

namespace tp {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;
constexpr size_t kFullGroup = 40;
constexpr Duration kShortWait = 10s;

constexpr size_t kLeastTeamRecords = 24;
constexpr size_t kMostTeamRecords = 64;
constexpr uint64_t kTeamRawBytes = 64 * kMiB;
// Routing gives a narrower step groups of under 16 blocks. Small holdings are then the bulk of it and not its
// strays, so only those that are cheap to move are moved.
constexpr size_t kWideStep = 768;
constexpr uint64_t kCheapRawBytes = 16 * kMiB;
constexpr uint64_t kLargeRawBytes = kMiB / 4;

// Holders with `limit` records or more stay by themselves.
std::vector<Team> teams_of_those_under(size_t limit, std::span<const size_t> records, const StepShape& step) {
  const size_t enough = std::clamp<size_t>(kTeamRawBytes / std::max<uint64_t>(step.raw_block_bytes, 1),
                                           kLeastTeamRecords, kMostTeamRecords);
  std::vector<Team> teams;
  Team team;
  size_t gathered = 0;
  for (size_t holder = 0; holder < records.size(); ++holder) {
    const bool costly = step.blocks < kWideStep && records[holder] * step.raw_block_bytes > kCheapRawBytes;
    if (costly || records[holder] >= limit) {
      teams.push_back({holder});
      continue;
    }
    team.push_back(holder);
    if (records[holder] > records[team.front()]) std::swap(team.front(), team.back());
    gathered += records[holder];
    if (gathered < enough) continue;
    teams.push_back(std::exchange(team, {}));
    gathered = 0;
  }
  if (!team.empty()) teams.push_back(std::move(team));
  return teams;
}

}  // namespace

Duration wait_for_more(const Unwritten& unwritten, size_t step_blocks, bool cache_crowded) {
  const auto& [records, bytes] = unwritten;
  if (bytes >= kMostPackBytes || (records >= kFullGroup && bytes >= 4 * kMiB)) return 0s;
  const bool more_may_come = step_blocks >= kWideStep && records < kWorthAFile;
  const bool large = bytes >= (more_may_come ? 32 : 16) * kMiB;
  // What a filling cache does not write now, it has to read back from the disk later.
  if (large && cache_crowded) return 0s;
  return large || records >= kFullGroup ? kShortWait : kLongestWait;
}

uint64_t most_read_back_bytes(size_t step_blocks) { return (step_blocks >= kWideStep ? 24 : 16) * kMiB; }

Duration drain_spread(size_t helpers_on_machine) {
  constexpr int64_t kFewHelpers = 16;
  return std::clamp<Duration>(150ms * (static_cast<int64_t>(helpers_on_machine) - kFewHelpers), 0s, 4s);
}

bool worth_sharing_in_drain(const Unwritten& unwritten) {
  return unwritten.records < kWorthAFile && unwritten.bytes <= 2 * kMiB;
}

std::vector<Team> form_teams(std::span<const size_t> records, const StepShape& step) {
  if (records.size() <= step.free_packs) return teams_of_those_under(0, records, step);
  // A small record costs less to move than a file does to write. Of large ones, only as many move as must.
  for (size_t limit = step.raw_block_bytes < kLargeRawBytes ? kWorthAFile : 0;; ++limit) {
    std::vector<Team> teams = teams_of_those_under(limit, records, step);
    if (limit == kWorthAFile || (step.packs + teams.size() + 1) * kWorthAFile <= step.blocks) return teams;
  }
}

}  // namespace tp
