#include "common/place/routes.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tp {
namespace {

constexpr Instant kNow = Instant() + 1h;

// Helper "7" is in domain 7 % domains.
View pool_of(uint32_t helpers, uint32_t domains) {
  View view{1, {}};
  for (uint32_t i = 0; i < helpers; ++i) view.helpers.push_back({std::to_string(i), i % domains});
  return view;
}

class Routing : public testing::Test {
 protected:
  Routing() { routes.adopt(pool_of(4, 2)); }
  Address choose(const std::vector<ViewEntry>& taken = {}) {
    return routes.for_copy(run, kMostUsed, taken, kNow).value().address;
  }

  RunShape run{{"jet", "0"}, 8};
  Routes routes{1};
};

TEST_F(Routing, ASetIsSpreadOverDomainsAndMostlySurvivesAResize) {
  const auto set_in = [&](const View& view) {
    const std::vector<uint32_t> ranked = rank_helpers(view, run.id);
    return std::set(ranked.begin(), ranked.begin() + kLeastSet);
  };
  const std::set<uint32_t> set = set_in(pool_of(100, 4));
  EXPECT_EQ(std::ranges::count_if(set, [](uint32_t helper) { return helper % 4 == 0; }), kLeastSet / 4);
  EXPECT_GE(std::ranges::count_if(set_in(pool_of(101, 4)), [&](uint32_t i) { return set.contains(i); }),
            kLeastSet - 1);
}

TEST_F(Routing, ACopyGoesToTheLeastLoadedHelperOfAnotherDomain) {
  routes.note_begun("1", 200);
  routes.note_begun("3", 100);
  EXPECT_EQ(choose({{"0", 0}}), "3");
  routes.note_busy("3", kNow + 1s);
  EXPECT_EQ(choose({{"0", 0}}), "1");
}

TEST_F(Routing, ADomainWithAQuarterOfItsHelpersLateIsUsedOnlyWhileTheOthersAreBusy) {
  routes.adopt(pool_of(24, 3));
  run.blocks = 24 * kBlocksForAHelper;
  for (int helper = 2; helper < 24; helper += 3) routes.note_begun(std::to_string(helper), 100);
  routes.note_failed("1", kNow);
  EXPECT_EQ(std::stoi(choose({{"0", 0}})) % 3, 1);
  routes.note_failed("4", kNow);
  EXPECT_EQ(std::stoi(choose({{"0", 0}})) % 3, 2);
  for (int helper = 2; helper < 24; helper += 3) routes.note_busy(std::to_string(helper), kNow + 1s);
  EXPECT_EQ(std::stoi(choose({{"0", 0}})) % 3, 1);
}

TEST_F(Routing, SlowDomainsNarrowAStripeToFourRecordsForAWhile) {
  routes.adopt(pool_of(32, 8));
  for (uint32_t domain = 0; domain < 8; ++domain) {
    EXPECT_EQ(routes.stripe_width(kNow), 6 - std::min(domain, 2U));
    routes.note_failed(std::to_string(domain), kNow);
  }
  EXPECT_EQ(routes.stripe_width(kNow + kMemory), 6);
}

TEST_F(Routing, TheSameDomainComesBeforeARestingHelperAndThatBeforeNone) {
  for (const char* helper : {"1", "3"}) routes.note_failed(helper, kNow);
  EXPECT_EQ(choose({{"0", 0}}), "2");
  EXPECT_EQ(choose({{"0", 0}, {"1", 1}, {"2", 0}}), "3");
  EXPECT_FALSE(routes.for_copy(run, kMostUsed, routes.view().helpers, kNow));
}

TEST_F(Routing, WithTwoDomainsTheFirstTakesACopyWhileBothHelpersOfTheOtherAreBusy) {
  for (const char* helper : {"1", "3"}) routes.note_busy(helper, kNow + 1s);
  EXPECT_EQ(choose({{"0", 0}}), "2");
}

TEST_F(Routing, OneBusyHelperIsNotAwaitedWhileMoreRestThanMayBeFaulty) {
  for (const char* helper : {"2", "3"}) routes.note_failed(helper, kNow);
  EXPECT_EQ(choose({{"0", 0}}), "1");
  routes.note_busy("1", kNow + 1s);
  EXPECT_NE(choose({{"0", 0}}), "1");
  EXPECT_EQ(choose({{"0", 0}, {"2", 0}}), "1");
}

TEST_F(Routing, ARestDoublesUntilTheHelperAnswersWell) {
  routes.note_failed("0", kNow);
  routes.note_failed("0", kNow);  // The same failure, seen by another call.
  EXPECT_FALSE(routes.is_resting("0", kNow + kIdleTime));
  routes.note_failed("0", kNow + kIdleTime);
  EXPECT_TRUE(routes.is_resting("0", kNow + 3 * kIdleTime - 1ms));
  routes.note_well("0");
  EXPECT_FALSE(routes.is_resting("0", kNow + kIdleTime));
}

TEST_F(Routing, ACallGoesToNoHelperTwiceAndToRestingOnesLast) {
  routes.note_failed("2", kNow);
  std::vector<Address> asked;
  while (asked.size() < 4) asked.push_back(routes.for_call(run, 0, asked, kNow));
  EXPECT_EQ(std::set(asked.begin(), asked.end()).size(), 4);
  EXPECT_EQ(asked.back(), "2");
  EXPECT_EQ(routes.for_call(run, 0, asked, kNow), "");
}

TEST_F(Routing, OneSlowHelperSetsNobodysStandard) {
  for (const char* helper : {"0", "1"}) routes.note_wait(Routes::Wait::kBytes, helper, 1ms, kNow);
  routes.note_wait(Routes::Wait::kBytes, "2", 9s, kNow);
  for (const char* helper : {"0", "2"})
    EXPECT_EQ(routes.late_after(Routes::Wait::kBytes, helper, kNow), kLeastLate);
  routes.note_wait(Routes::Wait::kBytes, "1", 9s, kNow);
  EXPECT_GT(routes.late_after(Routes::Wait::kBytes, "0", kNow), kMostLate);
}

TEST_F(Routing, SlowDisksDoNotExcuseASlowLink) {
  for (const char* helper : {"1", "2"}) {
    routes.note_wait(Routes::Wait::kBytes, helper, 1s, kNow);
    routes.note_wait(Routes::Wait::kArrival, helper, 1ms, kNow);
  }
  EXPECT_EQ(routes.late_after(Routes::Wait::kArrival, "0", kNow), kLeastLate);
  for (const char* helper : {"1", "2"}) routes.note_wait(Routes::Wait::kArrival, helper, 1s, kNow);
  EXPECT_GT(routes.late_after(Routes::Wait::kArrival, "0", kNow), kMostLate);
}

}  // namespace
}  // namespace tp
