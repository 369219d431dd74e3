#include "operator/admin/bearing.hpp"

#include <gmock/gmock.h>

#include "operator/admin/alerts.hpp"

namespace tp {
namespace {

class BearingTest : public testing::Test {
 protected:
  // A helper for each letter, which is its domain.
  void start(std::string_view domains) {
    for (const char domain : domains) {
      pool.helpers.push_back({.id = std::to_string(reports.size()), .domain = std::string(1, domain)});
      reports.emplace_back(HelperReport());
    }
  }
  [[nodiscard]] std::pair<int, int> borne() const {
    const Bearing bearing = bearing_of(pool, reports);
    return {bearing.helpers, bearing.domains};
  }
  [[nodiscard]] std::vector<std::string> alerts() const {
    return pool_alerts(pool, reports, ServiceHealth());
  }

  PoolStatus pool{.failures = 2};
  HelperReports reports;
};

TEST_F(BearingTest, OnlyActiveHelpersThatAnswerAndCanWriteCount) {
  start("abcdef");
  EXPECT_EQ(borne(), std::pair(2, 2));
  EXPECT_THAT(alerts(), testing::IsEmpty());
  pool.helpers[0].state = HelperState::kDraining;
  EXPECT_EQ(borne(), std::pair(2, 2));
  reports[1].reset();
  EXPECT_EQ(borne(), std::pair(1, 1));
  reports[2] = {.gauges = {{"disk_failing", 1}}};
  EXPECT_EQ(borne(), std::pair(0, 0));
  EXPECT_THAT(alerts(), testing::Contains(testing::HasSubstr("now bears 0: it has 3 helpers at work")));
}

TEST_F(BearingTest, APoolOnOneMachineBearsHelpersButNoDomain) {
  start("aaaaa");
  EXPECT_EQ(borne(), std::pair(2, 0));
  EXPECT_THAT(alerts(), testing::ElementsAre(testing::HasSubstr("needs 5 domains")));
  pool.failures = 1;
  EXPECT_EQ(borne(), std::pair(1, 0));
  EXPECT_THAT(alerts(), testing::IsEmpty());
}

TEST_F(BearingTest, TheWeakestLedgerCounts) {
  start("aabcde");
  RunSummary& run = pool.runs.emplace_back();
  EXPECT_EQ(borne(), std::pair(2, 2)) << "it lies in the store";
  run.ledger = run.voters = {"1", "2", "3"};
  EXPECT_EQ(borne(), std::pair(1, 1));
  run.failures = 2;
  run.ledger = run.voters = {"0", "1", "2", "3", "4"};
  EXPECT_EQ(borne(), std::pair(2, 1));
  run.voters.pop_back();
  EXPECT_EQ(borne(), std::pair(1, 0));
}

TEST_F(BearingTest, TheWeakestBlockCounts) {
  start("abcde");
  reports[3] = {.gauges = {{"records_bear", 1}}};
  EXPECT_EQ(borne(), std::pair(1, 1));
  EXPECT_THAT(alerts(), testing::ElementsAre(testing::HasSubstr("yet to be copied")));
}

TEST_F(BearingTest, ABlockWithNoHolderLeftBearsNothingAndIsAnAlertOnceItHasBeenLookedFor) {
  start("abcde");
  pool.failures = 1;
  reports[3] = {.gauges = {{"blocks_sought", 1}}};
  EXPECT_EQ(borne(), std::pair(0, 0));
  EXPECT_THAT(alerts(), testing::IsEmpty());
  reports[3] = {.gauges = {{"blocks_missing", 1}}};
  EXPECT_EQ(borne(), std::pair(0, 0));
  EXPECT_THAT(alerts(), testing::ElementsAre(testing::HasSubstr("out of reach")));
}

TEST_F(BearingTest, HoldersMayNotHaveMissedAPartnerUntilItsLeaseEnds) {
  start("abcdefgh");
  reports[0].reset();
  EXPECT_EQ(borne(), std::pair(1, 1));
  pool.helpers[0].state = HelperState::kSilent;
  EXPECT_EQ(borne(), std::pair(2, 2));
}

}  // namespace
}  // namespace tp
