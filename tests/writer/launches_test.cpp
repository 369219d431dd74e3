#include "helper/core/launches.hpp"

#include <gtest/gtest.h>

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "helper/core/declare.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

constexpr int kInDoubt = -1;

class Launches : public testing::Test {
 protected:
  // The number of the launch, for a machine whose ranks were started by process `starter`. The earlier
  // launches have ended.
  int ask(uint64_t machine, uint64_t starter, std::optional<uint64_t> overlapping = std::nullopt) {
    const Finding finding = find(Site{machine, starter}, {.overlapping = overlapping, .ended_rival = 0});
    const PlacedRun* const placed = std::get_if<PlacedRun>(&finding);
    return placed != nullptr ? static_cast<int>(placed->placing.launch) : kInDoubt;
  }

  Finding find(const Site& site, const Evidence& evidence = {}) {
    return find_run(*store_, {mark_, "wish", site}, {}, evidence).value();
  }

  std::string run_of(const char* mark, const char* wish) {
    return std::get<PlacedRun>(find_run(*store_, {{"jet", mark}, wish}, {}, {}).value()).run;
  }

  ScratchFolder folder_;
  std::unique_ptr<Store> store_ = open_store(folder_.path).value();
  const RunId mark_{"jet", "mpi1"};
};

TEST_F(Launches, AMachineThatWasInTheLastLaunchBeginsTheNextAndTheOthersFollow) {
  EXPECT_EQ(ask(1, 101), 0);
  EXPECT_EQ(ask(0, 200), kInDoubt);
  EXPECT_EQ(ask(1, 201), 1);
  EXPECT_EQ(ask(0, 200, 0), kInDoubt);
  EXPECT_EQ(ask(0, 200, 1), 1);
}

TEST_F(Launches, ALateRequestOfAnEndedLaunchDoesNotDisturbTheNext) {
  EXPECT_EQ(ask(0, 100), 0);
  EXPECT_EQ(ask(0, 200), 1);
  EXPECT_EQ(ask(0, 100), 0);
  EXPECT_EQ(ask(1, 201, 1), 1);
}

TEST_F(Launches, OnlyAnEarlierLaunchThatLacksTheMachineIsARival) {
  ask(0, 100);
  ask(1, 101, 0);
  ask(0, 200);
  EXPECT_EQ(std::get<PlacedRun>(find({1, 201}, {1})).placing.launch, 1);
  EXPECT_EQ(std::get<Rival>(find({2, 202}, {1})).launch, 0);
}

TEST_F(Launches, AMachineInDoubtGetsTheLatestSignOfLife) {
  const auto ticks = [&] { return std::get<Doubt>(find({1, 101})).alive.value_or(Stamp()).ticks_ms; };
  find({0, 100, 0, {Incarnation{7}, 5}});
  EXPECT_EQ(ticks(), 5);
  ASSERT_TRUE(note_life(*store_, mark_, 0, {Incarnation{7}, 9}));
  EXPECT_EQ(ticks(), 9);
}

TEST_F(Launches, OneThatEndedLongAgoIsPassedOver) {
  const Stamp alive{Incarnation{7}, 2000, 5000};
  EXPECT_TRUE(is_long_over(alive, {Incarnation{7}, 3'600'000, 0}, 0s));
  EXPECT_FALSE(is_long_over(alive, {Incarnation{7}, 3'600'000, 0}, 55min));
  EXPECT_FALSE(is_long_over(alive, {Incarnation{7}, 3000, 3'600'000}, 0s));
  EXPECT_TRUE(is_long_over(alive, {Incarnation{8}, 0, 3'600'000}, 0s));
  EXPECT_FALSE(is_long_over(alive, {Incarnation{8}, 3'600'000, -3'600'000}, 0s));
  EXPECT_EQ(ask(0, 100), 0);
  EXPECT_EQ(std::get<PlacedRun>(find({1, 201}, {.long_over = 0})).placing.launch, 1);
}

TEST_F(Launches, WhatAnEarlierReleaseHasLeftIsOfNoHelpersStopwatch) {
  ASSERT_TRUE(store_->put(layout::launch(mark_, 0), {wrap(FileKind::kLaunch, int64_t{5000})}));
  const Stamp alive = std::get<Doubt>(find({1, 101})).alive.value_or(Stamp());
  EXPECT_EQ(alive.incarnation, Incarnation{});
  EXPECT_EQ(alive.unix_ms, 5000);
}

TEST_F(Launches, NewsOfOneServesOnlyMachinesThatHadStartedByThen) {
  const LaunchNews news{{mark_, "wish", Site{0, 100}}, "", 0, "wish"};
  const auto joins = [&](Site site, std::optional<uint64_t> overlapping) {
    return recall(news, {mark_, "wish", site}, overlapping).has_value();
  };
  EXPECT_TRUE(joins({0, 100}, std::nullopt));
  EXPECT_TRUE(joins({1, 101}, 0));
  EXPECT_FALSE(joins({1, 101}, std::nullopt));
  EXPECT_FALSE(joins({0, 102}, 0));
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
  ASSERT_TRUE(claim_name(*store_, "jet", {}));
  ASSERT_TRUE(store_->put(layout::declaration({"jet", "7.0.0"}), {}));
  EXPECT_EQ(run_of("a", "7.0.0"), "7.0.0-2");
}

}  // namespace
}  // namespace tp
