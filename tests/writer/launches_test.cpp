#include "helper/launches.hpp"

#include <gtest/gtest.h>

#include "format/layout.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

constexpr int kInDoubt = -1;

class Launches : public testing::Test {
 protected:
  // The number of the launch, for a rank that asks at `now` on a machine that was started at `began`.
  int ask(uint64_t machine, Duration began, Duration now) {
    const Site site{machine, machine + began.count(), static_cast<uint64_t>(to_ms(now - began))};
    const std::optional<PlacedRun> placed = find_run(*store_, {mark_, "wish", site}, {}, to_ms(now)).value();
    return placed ? static_cast<int>(placed->placing.launch) : kInDoubt;
  }

  std::string run_of(const char* mark, const char* wish) {
    return find_run(*store_, {{"jet", mark}, wish}, {}, 0).value().value_or(PlacedRun()).run;
  }

  ScratchFolder folder_;
  std::unique_ptr<Store> store_ = open_store(folder_.path).value();
  const RunId mark_{"jet", "mpi1"};
};

TEST_F(Launches, AMachineThatWasInTheLastLaunchBeginsTheNextAndTheOthersFollow) {
  EXPECT_EQ(ask(1, 1s, 2s), 0);
  EXPECT_EQ(ask(0, 3s, 4s), kInDoubt);
  EXPECT_EQ(ask(1, 3s, 5s), 1);
  EXPECT_EQ(ask(0, 3s, 6s), 1);
  EXPECT_EQ(ask(2, 3s, 100h), 1);
}

TEST_F(Launches, ALateRequestOfAnEndedLaunchDoesNotDisturbTheNext) {
  EXPECT_EQ(ask(0, 1s, 2s), 0);
  EXPECT_EQ(ask(0, 3s, 4s), 1);
  EXPECT_EQ(ask(0, 1s, 5s), 0);
  EXPECT_EQ(ask(1, 3s, 6s), 1);
}

TEST_F(Launches, ALateMachineJoinsOnceTheLaunchShowsLife) {
  EXPECT_EQ(ask(0, 1s, 2s), 0);
  EXPECT_EQ(ask(1, 60s, 61s), kInDoubt);
  ASSERT_TRUE(note_life(*store_, mark_, 0, to_ms(62s)));
  EXPECT_EQ(ask(1, 60s, 63s), 0);
}

TEST_F(Launches, OneThatEndedLongAgoIsPassedOver) {
  EXPECT_EQ(ask(0, 1s, 2s), 0);
  EXPECT_EQ(ask(1, 1h, 1h), 1);
}

TEST_F(Launches, NewsOfOneServesOnlyMachinesThatHadStartedByThen) {
  const LaunchNews news{{mark_, "wish", Site{0, 100, 0}}, "", 5000, 0, "wish"};
  const auto joins = [&](Site site) { return recall(news, {mark_, "wish", site}, 9000).has_value(); };
  EXPECT_TRUE(joins({0, 100, 4000}));
  EXPECT_TRUE(joins({1, 101, 4000}));
  EXPECT_FALSE(joins({1, 101, 3999}));
  EXPECT_FALSE(joins({0, 102, 4000}));
}

TEST_F(Launches, TwoThatWishForOneNameGetARunEach) {
  for (int asked = 0; asked < 2; ++asked) {
    EXPECT_EQ(run_of("a", "7.0.0"), "7.0.0");
    EXPECT_EQ(run_of("b", "7.0.0"), "7.0.0-2");
  }
}

TEST_F(Launches, RanksThatWishForDifferentNamesShareTheFirst) {
  EXPECT_EQ(run_of("a", "7.mpi1.0"), "7.mpi1.0");
  EXPECT_EQ(run_of("a", "mpi1"), "7.mpi1.0");
}

TEST_F(Launches, ARunThatWasOpenedByNameIsPassedOver) {
  ASSERT_TRUE(store_->put(layout::declaration({"jet", "7.0.0"}), {}));
  EXPECT_EQ(run_of("a", "7.0.0"), "7.0.0-2");
}

}  // namespace
}  // namespace tp
