// Blocks, ends and handovers race at three or five members, over a network that reorders and loses messages.
#include <gtest/gtest.h>

#include <random>

#include "helper/ledger/acceptor.hpp"
#include "helper/ledger/rules.hpp"

namespace tp {
namespace {

constexpr StepIndex kSteps = 4;

class Race {
 public:
  Race(uint64_t seed, uint32_t failures)
      : random_(seed), quorum_(quorum_to_bear(failures)), members_(domains_to_bear(failures)) {
    install({});
  }

  void run() {
    for (int event = 0; event < 200; ++event) {
      const uint64_t choice = random_() % 32;
      if (choice == 0) hand_over();
      if (choice == 1) commit(random_() % kSteps);
      if (choice == 2) ask(random_() % kSteps, {});
      if (choice < 3 || in_flight_.empty()) continue;
      std::swap(in_flight_[random_() % in_flight_.size()], in_flight_.back());
      const std::function<void()> deliver = std::move(in_flight_.back());
      in_flight_.pop_back();
      if (random_() % 8 != 0) deliver();
    }
    hand_over();
  }

  std::set<StepIndex> saved;
  std::set<StepIndex> ends;  // That writers have been told.
  MergedLedger ledger;       // After the last handover.

 private:
  struct Copy {
    Acceptor acceptor{kSteps};
    std::optional<StepIndex> last;
  };

  void install(MergedLedger next) {
    ledger = std::move(next);
    for (Vote& vote : ledger.votes) vote.ballot = kDecided;
    for (std::shared_ptr<Copy>& member : members_) {
      member = std::make_shared<Copy>();
      member->last = ledger.last;
      member->acceptor.load({.votes = ledger.votes, .last = ledger.last});
    }
  }

  void hand_over() {
    MemberStates states(members_.size());
    std::set<size_t> unheard;
    for (size_t i = quorum_; i < members_.size(); ++i) unheard.insert(random_() % (members_.size() + 1));
    for (size_t i = 0; i < members_.size(); ++i) {
      if (unheard.contains(i)) continue;
      members_[i]->acceptor.seal();
      states[i] = LedgerState{.votes = members_[i]->acceptor.votes(kSteps), .last = members_[i]->last};
    }
    install(merge_states(states, quorum_));
  }

  void commit(StepIndex step) {
    const Vote vote{step, 0, {++round_, {}, 0}, {1, 1}};
    const auto yes = std::make_shared<size_t>();
    for (const std::shared_ptr<Copy>& member : members_) {
      in_flight_.emplace_back([=, this] {
        const VoteReply reply = member->acceptor.accept(step, {&vote, 1});
        if (reply.verdict != Verdict::kYes || !reply.outbid.empty()) return;
        member->acceptor.mark_synced(vote);
        if (++*yes == quorum_) saved.insert(step);
      });
    }
  }

  void ask(StepIndex wish, const EndRun& request) { ask(wish, request, members_); }

  void ask(StepIndex wish, const EndRun& request, const std::vector<std::shared_ptr<Copy>>& members) {
    const auto answers = std::make_shared<std::vector<EndState>>();
    const size_t heard = quorum_ + random_() % quorum_;
    for (const std::shared_ptr<Copy>& member : members) {
      in_flight_.emplace_back([=, this] {
        Acceptor& acceptor = member->acceptor;
        if (acceptor.sealed()) return;
        if (request.last && request.is_chosen) acceptor.end_with(member->last.emplace(*request.last));
        if (request.last) acceptor.propose_end(*request.last);
        answers->push_back({member->last, acceptor.last(), acceptor.end()});
        if (answers->size() != heard) return;
        using Kind = EndMove::Kind;
        const auto [kind, step] = next_for_end(*answers, wish, quorum_);
        if (kind == Kind::kEnded) ends.insert(step);
        if (kind == Kind::kPropose || kind == Kind::kConfirm)
          ask(wish, {.last = step, .is_chosen = kind == Kind::kConfirm}, members);
      });
    }
  }

  std::mt19937_64 random_;
  uint64_t round_ = 0;
  size_t quorum_;
  std::vector<std::shared_ptr<Copy>> members_;
  std::vector<std::function<void()>> in_flight_;
};

class EndingRace : public ::testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Failures, EndingRace, ::testing::Values(1, 2));

TEST_P(EndingRace, OneEndIsChosenForGoodAndCutsOffNoSavedBlock) {
  size_t ended = 0;
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    Race race(seed, GetParam());
    race.run();
    for (const StepIndex step : race.saved) ASSERT_FALSE(votes_in_step(race.ledger, step).empty()) << seed;
    for (const StepIndex last : race.ends) {
      ASSERT_EQ(race.ledger.last, last) << seed;
      ASSERT_TRUE(race.ledger.votes.empty() || race.ledger.votes.back().step <= last) << seed;
      ++ended;
    }
  }
  EXPECT_GT(ended, 5'000);
}

TEST(Ending, AHandoverKeepsTheEndAgainstAVoteThatLostToIt) {
  const Vote late{1, 0, {1, {}, 0}, {1, 1}, {}, true};
  const MergedLedger merged =
      merge_states({LedgerState{.last = 0}, LedgerState{.votes = {late}}, std::nullopt}, 2);
  EXPECT_EQ(merged.last, 0);
  EXPECT_TRUE(merged.votes.empty());
}

TEST(Ending, TwoVotesOfFiveDoNotOutweighTheEnd) {
  const LedgerState late{.votes = {{1, 0, {1, {}, 0}, {1, 1}, {}, true}}};
  const MergedLedger merged =
      merge_states({LedgerState{.last = 0}, late, late, std::nullopt, std::nullopt}, 3);
  EXPECT_EQ(merged.last, 0);
  EXPECT_TRUE(merged.votes.empty());
}

TEST(Ending, BlocksThatTheLastReleaseSavedPastAnEndStay) {
  LedgerSnapshot snapshot{.blocks = {{1, 0, {1, 1}}}};
  snapshot.visits.emplace_back().last = 0;
  const MergedLedger ledger = from_snapshot(snapshot);
  EXPECT_EQ(ledger.votes.size(), 1);
  EXPECT_FALSE(ledger.last);
}

}  // namespace
}  // namespace tp
