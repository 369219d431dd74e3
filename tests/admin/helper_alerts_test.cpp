#include "operator/admin/helper_alerts.hpp"

#include <gmock/gmock.h>

#include "common/protocol/full_links.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(HelperAlerts, TheFewWhoseReleaseDiffersAreNamed) {
  const HelperReports reports{HelperReport{.id = "a", .setup = {"0.5.0"}},
                              HelperReport{.id = "b", .setup = {"0.4.0"}}, std::nullopt,
                              HelperReport{.id = "d", .setup = {"0.5.0"}}};
  EXPECT_THAT(compare_setups({}, reports).alerts,
              ElementsAre("1 helper of release 0.4.0, while the others are of 0.5.0: b"));
}

TEST(HelperAlerts, StagingInMemoryIsAnAlertUnlessOnlyOneMachineReachesThePool) {
  const HelperReports reports{
      HelperReport{.id = "a", .setup = {.staging_on = "tmpfs", .stages_in_memory = true}}};
  EXPECT_THAT(compare_setups({.helpers = {{"a", "192.0.2.1:7400"}}}, reports).alerts,
              ElementsAre(HasSubstr("staging in memory (tmpfs)")));
  const SetupFindings local = compare_setups({.helpers = {{"a", "127.0.0.1:7400"}}}, reports);
  EXPECT_THAT(local.alerts, IsEmpty());
  EXPECT_THAT(local.notes, ElementsAre(HasSubstr("staging in memory (tmpfs)")));
}

TEST(HelperAlerts, AShardIsSlowOnlyIfMostOfItsWritersFindSoAndMostShardsAreNot) {
  const auto slow_ones = [](const std::vector<std::vector<uint32_t>>& late_writes_by_helper) {
    HelperReports reports;
    for (const std::vector<uint32_t>& late_writes : late_writes_by_helper) {
      HelperReport& report = reports.emplace_back().emplace();
      for (uint32_t shard = 0; shard < late_writes.size(); ++shard) {
        const Trouble trouble = late_writes[shard] > 0 ? Trouble{WaitCause::kStoreSlow, "late"} : Trouble();
        report.shards.push_back({shard, "", trouble, late_writes[shard]});
      }
    }
    std::vector<uint32_t> slow;
    for (const ShardHealth& shard : shards_of(reports, ServiceHealth{.shards = {{0}, {1}, {2}}})) {
      if (!shard.trouble.empty()) slow.push_back(shard.shard);
    }
    return slow;
  };
  EXPECT_THAT(slow_ones({{0, 1, 0}, {0, 1, 0}, {0, 0, 5}}), ElementsAre(1));
  EXPECT_THAT(slow_ones({{0, 1, 0}}), IsEmpty());
  EXPECT_THAT(slow_ones({{2, 2, 0}}), IsEmpty());
}

TEST(FullLinks, NoSideIsBlamedWithoutAQueueThatPointsAtIt) {
  EXPECT_EQ(find_full_link(300ms, 1ms, 0ms).cause, WaitCause::kRanksLink);
  EXPECT_EQ(find_full_link(300ms, 400ms, 0ms).cause, WaitCause::kHelpersLinks);
  EXPECT_TRUE(find_full_link(2ms, 1ms, 2ms).empty());
  EXPECT_TRUE(find_full_link(900ms, 40ms, 900ms).empty());
}

TEST(FullLinks, AShortQueueOnTheRanksLinkCountsOnlyIfItNeverEmpties) {
  EXPECT_EQ(find_full_link(12ms, 1ms, 10ms).cause, WaitCause::kRanksLink);
  EXPECT_TRUE(find_full_link(12ms, 1ms, 1ms).empty());
  EXPECT_TRUE(find_full_link(20ms, 5ms, 10ms).empty());
}

}  // namespace
}  // namespace tp
