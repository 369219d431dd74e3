#include "client/rank.hpp"

#include <gmock/gmock.h>

#include "client/effort.hpp"
#include "net/real_loop.hpp"

namespace tp {
namespace {

constexpr uint64_t kGroups = 64;

// Choosing opens no link, so the addresses need not exist.
class RankChoices : public RealLoopTest {
 protected:
  // A rank that knows of three helpers on each machine.
  Rank& rank_with(const std::vector<std::string>& machines) {
    std::vector<Address> helpers;
    for (const std::string& machine : machines)
      for (const int port : {7400, 7401, 7402}) helpers.push_back(fmt::format("{}:{}", machine, port));
    rank_ = std::make_unique<Rank>(*loop, *network_, SessionConfig{.seeds = helpers});
    rank_->adopt(View(1, helpers));
    return *rank_;
  }

  static std::set<Address> choices(Rank& rank, uint64_t preference) {
    std::set<Address> chosen;
    for (uint64_t group = 0; group < kGroups; ++group) {
      uint64_t from = preference;
      chosen.insert(rank.choose(group, from));
    }
    return chosen;
  }

 private:
  std::unique_ptr<Network> network_ = loop->client_network(derive_user_credentials(random_key(), "ada"));
  std::unique_ptr<Rank> rank_;
};

TEST_F(RankChoices, SecondChoicesSkipTheMachineOfAFailedHelperAndNoOther) {
  Rank& rank = rank_with({"host1", "host10"});
  ASSERT_EQ(choices(rank, 1).size(), 6U);
  rank.shun("host1:7400");
  EXPECT_THAT(choices(rank, 1), testing::ElementsAre("host10:7400", "host10:7401", "host10:7402"));
}

TEST_F(RankChoices, FirstChoicesSkipOnlyTheFailedHelper) {
  Rank& rank = rank_with({"host1", "host2"});
  rank.shun("host1:7400");
  EXPECT_THAT(choices(rank, 0),
              testing::ElementsAre("host1:7401", "host1:7402", "host2:7400", "host2:7401", "host2:7402"));
}

TEST_F(RankChoices, OneHelpersManyRefusalsDoNotClearAnother) {
  Rank& rank = rank_with({"host1"});
  rank.shun("host1:7400");
  for (int i = 0; i < 100; ++i) rank.shun("host1:7401");
  EXPECT_THAT(choices(rank, 0), testing::ElementsAre("host1:7402"));
}

TEST_F(RankChoices, ASeedThatIsBehindIsNotAskedAgainAtOnce) {
  Rank& rank = rank_with({"host1"});
  std::set<Address> next;
  for (int i = 0; i < 200; ++i) next.insert(rank.seed_besides("host1:7402"));
  EXPECT_THAT(next, testing::ElementsAre("host1:7400", "host1:7401"));
}

TEST_F(RankChoices, StartingOverAndOneFaultyHelperAreNoOverload) {
  for (const bool starts_over : {false, true}) {
    Rank& rank = rank_with({"host1"});
    rank.tempo.expect(80'000 / 3, 3);
    Effort effort{.helper = "host1:7400", .starts_over = starts_over};
    effort.note_budget_used(rank);
    EXPECT_EQ(effort.slow_helpers, starts_over ? 0U : 1U);
    effort.turn_to("host1:7401");
    effort.note_budget_used(rank);
    EXPECT_EQ(effort.resume == Instant(), starts_over);
  }
}

TEST_F(RankChoices, InALargeBurstARankSoonPausesBetweenRefusals) {
  Rank& rank = rank_with({"a", "b", "c", "d", "e", "f", "g", "h"});
  EXPECT_EQ(pause_after(rank, 20), 0ms);
  rank.tempo.expect(80'000 / 24, 24);
  EXPECT_EQ(pause_after(rank, 12), 0ms);
  EXPECT_GE(pause_after(rank, 20), 120ms);
  EXPECT_GE(pause_after(rank, 1000), 450ms);
}

TEST_F(RankChoices, ItsViewSizesThePoolIfAnOlderHelperDoesNot) {
  std::vector<std::string> machines(100);
  for (size_t i = 0; i < machines.size(); ++i) machines[i] = fmt::format("host{}", i);
  Rank& rank = rank_with(machines);
  rank.heard_of_crowd(100, 4);
  EXPECT_EQ(rank.tempo.patience(), kLeastPatience);
  rank.heard_of_crowd(100, 0);
  EXPECT_EQ(rank.tempo.patience(), kMostUsualPatience);
}

TEST_F(RankChoices, APoolOnOneMachineStillHasSecondChoices) {
  Rank& rank = rank_with({"host1"});
  rank.shun("host1:7400");
  EXPECT_THAT(choices(rank, 1), testing::ElementsAre("host1:7401", "host1:7402"));
}

}  // namespace
}  // namespace tp
