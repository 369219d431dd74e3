#include "helper/node/level.hpp"

#include <fmt/format.h>

namespace tp {

Result<> check_level(uint8_t level) {
  if (serves_level(level)) return {};
  if (level > kWireVersion) {
    return fail(
        Code::kConflict,
        "the pool has finished its upgrade to level {}, and this release knows only level {}. Use the "
        "later release, and keep every helper's folder",
        level, kWireVersion);
  }
  return fail(
      Code::kConflict,
      "the pool has level {}, and this release serves levels {} and {}. Run `tidepool upgrade --finish` "
      "from the release that the pool runs. If that is too old too, stop the pool, and run it from "
      "this release",
      level, kLowestLevelServed, kWireVersion);
}

Result<LevelEntry> plan_raise(const Directory& pool, uint8_t known) {
  if (const uint8_t level = std::max(known, pool.level()); level > kWireVersion)
    return fail(check_level(level).error());
  std::vector<HelperId> earlier;
  for (const auto& [id, entry] : pool.helpers()) {
    if (entry.wire_version < kWireVersion && entry.state != HelperState::kLost) earlier.push_back(id);
  }
  if (earlier.empty()) return LevelEntry{kWireVersion, pool.level_entry().modified};
  constexpr size_t kMostNamed = 10;
  const size_t count = earlier.size();
  earlier.resize(std::min(count, kMostNamed));
  return fail(Code::kConflict,
              "the upgrade cannot be finished while the pool has helpers of an earlier release: {}{}. Drain "
              "them, or start them from this release",
              fmt::join(earlier, ", "),
              count > kMostNamed ? fmt::format(" and {} more", count - kMostNamed) : "");
}

}  // namespace tp
