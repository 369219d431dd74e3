#include <gmock/gmock.h>

#include "operator/scaling/follower.hpp"
#include "operator/scaling/hook.hpp"
#include "scaling/surveys.hpp"

namespace tp::scaling {
namespace {

TEST(Meter, CountsEachBlockOnceThroughJoinsSilencesAndRestarts) {
  Meter meter;
  EXPECT_TRUE(meter.advance(survey_at(0s, {report_of(50, 1000), std::nullopt})).runs.empty());

  // h1 gives its zero only now, and h2 is new.
  Activity activity =
      meter.advance(survey_at(1s, {report_of(50.5, 1002), report_of(70, 900), report_of(0.25, 5)}));
  EXPECT_EQ(activity.runs[kJet].blocks, 7);
  EXPECT_EQ(activity.busy_seconds, (std::map<HelperId, double>{{"h0", 0.5}, {"h2", 0.25}}));

  EXPECT_TRUE(
      meter.advance(survey_at(2s, {std::nullopt, report_of(70, 900), report_of(0.25, 5)})).runs.empty());

  // h0 was paused in mid-send, and h2 has restarted.
  Survey survey = survey_at(3s, {report_of(90, 1003), report_of(70, 900), report_of(0.5, 10)});
  survey.pool.helpers[2].pid = 2;
  activity = meter.advance(survey);
  EXPECT_EQ(activity.runs[kJet].blocks, 11);
  EXPECT_EQ(activity.busy_seconds["h0"], 1);
}

TEST(Load, WorkIsDatedByEachHelpersOwnClock) {
  const auto report = [](uint64_t clock_ms, uint64_t age_ms) {
    HelperReport report = report_of(0.5, 2);
    report.clock_ms = clock_ms;
    report.runs[0].first_tried_ms = 2 * (clock_ms - age_ms);
    return report;
  };
  Meter meter;
  meter.advance(survey_at(0s, {}));
  const Survey survey = survey_at(1s, {report(100, 3000), report(9'000'000, 5000)});
  const RunLoad load = load_of(survey, meter.advance(survey)).runs.at(kJet);
  EXPECT_DOUBLE_EQ(load.work_seconds, 1);
  EXPECT_DOUBLE_EQ(load.age_seconds, 4);
}

TEST(Load, OneHelperWithABadMountIsNoOutage) {
  const HelperReport failing{.gauges = {{"store_failing", 1}}};
  const HelperReport full{.gauges = {{"staging_full", 1}}};
  EXPECT_FALSE(load_of(survey_at(0s, {failing, HelperReport(), HelperReport()}), {}).store_trouble);
  EXPECT_TRUE(load_of(survey_at(0s, {failing, full, HelperReport()}), {}).store_trouble);
}

TEST(Leavers, ComeFromTheFullestDomainsAndAreNeverSeeds) {
  PoolStatus pool = survey_at(0s, std::vector<std::optional<HelperReport>>(7)).pool;
  for (size_t i = 0; i < 7; ++i) pool.helpers[i].domain = std::string(1, "abccccb"[i]);
  pool.helpers[3].state = HelperState::kDraining;
  const SeedList seeds{{"h1", "host-1:1"}, {"h2", "host-2:1"}};
  EXPECT_THAT(choose_leavers(pool, seeds, 3), testing::ElementsAre("h4", "h5", "h6"));
  EXPECT_THAT(choose_leavers(pool, seeds, 1), testing::ElementsAre("h4", "h5", "h6"));
  EXPECT_TRUE(choose_leavers(pool, seeds, 6).empty());
}

TEST(Leavers, LeaveThePoolTheDomainsThatItNeeds) {
  PoolStatus pool = survey_at(0s, std::vector<std::optional<HelperReport>>(8)).pool;
  for (size_t i = 0; i < 8; ++i) pool.helpers[i].domain = std::string(1, "aaabcdef"[i]);
  const SeedList seeds{{"h0", "a:1"}, {"h1", "a:2"}, {"h2", "a:3"}};
  EXPECT_EQ(choose_leavers(pool, seeds, 5).size(), 3);
  pool.failures = 2;
  EXPECT_EQ(choose_leavers(pool, seeds, 5).size(), 1);
}

}  // namespace
}  // namespace tp::scaling
