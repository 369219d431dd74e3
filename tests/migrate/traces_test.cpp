#include "operator/migrate/traces.hpp"

#include <gmock/gmock.h>

namespace tp::migrate {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Kind = Finding::Kind;
using Values = std::vector<std::pair<Slot, uint64_t>>;

constexpr Ballot kCastBallot{1, {}, 1};

OldMembers config_of(uint64_t id, uint64_t generation, const std::string& members) {
  OldMembers config{ConfigId{id}, generation, {}, {ConfigId{1}}};
  for (const char member : members) config.members.push_back({std::string(1, member)});
  return config;
}

class Weighing : public ::testing::Test {
 protected:
  Weighing() { park(0, {}, Currency::kSuperseded, true); }

  void park(uint64_t generation, const Values& values, Currency currency, bool is_claimed) {
    traces_.store.newest = {generation, {}};
    for (const auto& [slot, value] : values)
      traces_.store.newest.snapshot.blocks.push_back({0, slot, {value, value}});
    traces_.store.currency = currency;
    traces_.store.is_claimed = is_claimed;
  }
  // Each helper is a letter.
  void hold(const std::string& helpers, const OldMembers& config, bool won, const Values& values) {
    OldCopy copy{.config = config, .won = won, .holds_votes = true};
    for (const auto& [slot, value] : values)
      copy.state.votes.push_back({0, slot, won ? kCastBallot : kDecided, {value, value}, {}, true});
    for (const char helper : helpers) {
      copy.helper = std::string(1, helper);
      traces_.copies.push_back(copy);
    }
  }
  [[nodiscard]] Finding finding() const { return weigh(traces_).value(); }
  [[nodiscard]] Values values() const {
    Values found;
    for (const Vote& vote : finding().ledger.votes) found.emplace_back(vote.slot, vote.digest.low);
    return found;
  }

  Traces traces_;
};

TEST_F(Weighing, TheSnapshotOfAParkingThatLostYieldsToMembersThatTheStoreNeverHeardOf) {
  traces_.store.records = {{config_of(1, 1, "abc"), true}};
  park(2, {{0, 1}}, Currency::kSuperseded, false);
  hold("def", config_of(2, 2, "def"), true, {{0, 1}, {1, 1}});
  EXPECT_THAT(values(), ElementsAre(Pair(0, 1), Pair(1, 1)));
  EXPECT_THAT(finding().members, ElementsAre("d", "e", "f"));
}

TEST_F(Weighing, AHandoverThatWasCutShortTakesNothingAway) {
  hold("abc", config_of(1, 1, "abc"), true, {{0, 1}, {1, 1}});
  hold("d", config_of(2, 2, "abd"), false, {{0, 1}});
  EXPECT_THAT(values(), ElementsAre(Pair(0, 1), Pair(1, 1)));
  EXPECT_FALSE(finding().lacks_copies);
  EXPECT_EQ(finding().generation, 2);
}

TEST_F(Weighing, AVoteThatWasNotChosenDoesNotComeBackFromAStaleCopy) {
  hold("a", config_of(1, 1, "abc"), true, {{0, 1}, {1, 1}});
  hold("de", config_of(2, 2, "def"), true, {{0, 2}});
  EXPECT_THAT(values(), ElementsAre(Pair(0, 2)));
}

TEST_F(Weighing, TheStoreDecidesBetweenTwoWinnersOfOneGeneration) {
  hold("abc", config_of(1, 2, "abc"), true, {{0, 1}});
  hold("def", config_of(2, 2, "def"), true, {{0, 2}});
  traces_.store.records = {{config_of(2, 2, "def"), true}};
  EXPECT_THAT(values(), ElementsAre(Pair(0, 2)));
}

TEST_F(Weighing, AParkingThatWasNotSettledNeedsNoneOfItsMembers) {
  traces_.store.records = {{config_of(1, 1, "abc"), true}};
  park(2, {{0, 1}}, Currency::kSuperseded, false);
  EXPECT_EQ(finding().kind, Kind::kLive);
  EXPECT_TRUE(finding().members.empty());
  EXPECT_THAT(values(), ElementsAre(Pair(0, 1)));
}

TEST_F(Weighing, AFreeSnapshotOutranksStaleCopies) {
  hold("abc", config_of(1, 1, "abc"), true, {{0, 1}});
  park(2, {{0, 1}}, Currency::kCurrent, false);
  EXPECT_EQ(finding().kind, Kind::kAtRest);
}

TEST_F(Weighing, ARunThatAnotherPoolHasGoneOnWithIsLeftAlone) {
  hold("abc", config_of(1, 1, "abc"), true, {{0, 1}});
  park(2, {{0, 1}}, Currency::kSuperseded, true);
  traces_.store.is_foreign = true;
  EXPECT_EQ(finding().kind, Kind::kForeign);
  traces_.store.records = {{config_of(3, 3, "xyz"), false}};
  EXPECT_EQ(finding().kind, Kind::kForeign);
}

TEST_F(Weighing, APoolWhoseNameHasChangedKeepsTheRunsThatItHasVotesFor) {
  traces_.store.is_foreign = true;
  traces_.store.records = {{config_of(1, 1, "abc"), false}};
  hold("abc", config_of(1, 1, "abc"), true, {{0, 1}});
  EXPECT_THAT(values(), ElementsAre(Pair(0, 1)));
}

TEST_F(Weighing, OneCopyOfThreeIsTooFew) {
  hold("a", config_of(1, 1, "abc"), true, {{0, 1}});
  EXPECT_TRUE(finding().lacks_copies);
}

TEST_F(Weighing, TheStoreNamesTheMembersThatAnUncountedLedgerWentTo) {
  hold("abc", {ConfigId{1}}, false, {{0, 7}});
  traces_.store.successors[ConfigId{1}] = {ConfigId{2}, 2, {{"d"}, {"e"}, {"f"}}};
  EXPECT_THAT(finding().members, ElementsAre("d", "e", "f"));
}

}  // namespace
}  // namespace tp::migrate
