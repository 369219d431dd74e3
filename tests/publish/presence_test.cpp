// What a commit learns of a block's holders.
#include "helper/hold/vouching.hpp"
#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

class Confirming : public ::testing::Test {
 protected:
  // Whether a block on helpers 0 and 1 is confirmed in this time.
  bool is_confirmed(Duration time, RecordKey key = {}) {
    return outcome({{key, {pool.incarnation(0), pool.incarnation(1)}}}, time, time + 10ms).at(0);
  }

  std::vector<bool> outcome(std::vector<HeldBlock> blocks, Duration limit, Duration waited) {
    std::vector<bool> confirmed;
    Scope scope;
    scope.spawn(ask(std::move(blocks), limit, confirmed));
    pool.wait(waited);
    return confirmed;
  }

  Task<> ask(std::vector<HeldBlock> blocks, Duration time, std::vector<bool>& confirmed) {
    const Instant now = asker.loop.now();
    confirmed = co_await confirm_blocks(asker, presence, pool.step, blocks, now - vote_took, now + time);
  }

  HolderPool pool{"abcdef"};
  Node& asker = pool.holders[3].node;
  Presence presence{asker, pool.holders[3].depot.forwarding_notes()};
  Duration vote_took = 0ms;
};

TEST_F(Confirming, OnePausedHolderCostsNoTime) {
  for (const size_t number : {0, 1}) {
    pool.wait(1s);
    const sim::Undo paused = pool.holders[number].process.pause();
    EXPECT_TRUE(is_confirmed(20ms));
  }
}

TEST_F(Confirming, OneHolderThatAnswersIsTheOnlyOneAskedForAllThatItHolds) {
  const Instant began = asker.loop.now();
  const auto held_by = [&](size_t first, size_t second) {
    return HeldBlock{{}, {pool.incarnation(first), pool.incarnation(second)}};
  };
  EXPECT_EQ(outcome({held_by(0, 1), held_by(2, 0), held_by(4, 3)}, 1s, 100ms), std::vector<bool>(3, true));
  for (const size_t number : {0, 1, 2, 3, 4})
    EXPECT_EQ(presence.answer_since(pool.incarnation(number), began) != nullptr, number % 3 == 0) << number;
}

TEST_F(Confirming, AnAnswerDoesNotOutliveItsProcess) {
  ASSERT_TRUE(is_confirmed(20ms));
  for (const size_t number : {0, 1}) pool.destroy(number);
  pool.wait(10ms);
  EXPECT_FALSE(is_confirmed(10s));
}

TEST_F(Confirming, AnAnswerGoesStaleWhenBothFallSilent) {
  ASSERT_TRUE(is_confirmed(20ms));
  for (const size_t number : {0, 1}) pool.holders[number].process.kill();
  pool.wait(200ms);
  EXPECT_FALSE(is_confirmed(2s));
}

TEST_F(Confirming, HoldersThatHaveRestartedMayHaveEmptyDisks) {
  for (const size_t number : {0, 1}) {
    Identity next = pool.holders[number].node.self;
    next.incarnation = Incarnation{100 + number};
    pool.destroy(number);
    pool.enter(next, HelperState::kActive);
  }
  EXPECT_FALSE(is_confirmed(2s));
}

TEST_F(Confirming, AHolderThatHasDrainedHasSeenToItsRecords) {
  const RecordKey key = pool.key(pool.save(0, 1));
  ASSERT_TRUE(pool.drain(0));
  pool.destroy(1);
  pool.wait(1s);
  EXPECT_TRUE(is_confirmed(20ms, key));
}

// With the store hung, so that a drainer's records are with other helpers. The asker takes none.
class ConfirmingHeirs : public Confirming {
 protected:
  ConfirmingHeirs() { pool.hang_store(); }

  std::vector<size_t> holders_of(Slot slot) {
    std::vector<size_t> numbers;
    for (const char domain : pool.domains_with(slot)) numbers.push_back(domain - 'a');
    return numbers;
  }

  // It is confirmed while one copy is left, and not once that has gone.
  void lose_copies_of(Slot slot) {
    const std::vector<size_t> heirs = holders_of(slot);
    ASSERT_EQ(heirs.size(), 2);
    pool.cut_power(heirs[0]);
    EXPECT_TRUE(is_confirmed(100ms, pool.key(slot)));
    pool.cut_power(heirs[1]);
    EXPECT_FALSE(is_confirmed(1s, pool.key(slot)));
  }

  const sim::Undo asker_gets_no_copy = pool.holders[3].site.full_disk.impose();
};

TEST_F(ConfirmingHeirs, TheHelpersThatADrainerPassedABlockToAreAskedToo) {
  const Slot slot = pool.save(0, 1);
  ASSERT_TRUE(pool.drain(0));
  lose_copies_of(slot);
}

TEST_F(ConfirmingHeirs, TheHeirsOfHeirsAreAskedToo) {
  pool.join('g');
  const Slot slot = pool.save(0, 1);
  for (const size_t number : {0, 1}) ASSERT_TRUE(pool.drain(number));
  for (const size_t number : holders_of(slot)) ASSERT_TRUE(pool.drain(number));
  lose_copies_of(slot);
}

TEST_F(ConfirmingHeirs, ADrainerThatStillAnswersDoesNotVouchForWhatItHasPassedOn) {
  const Slot slot = pool.save(0, 1);
  pool.begin_drain(0);
  pool.wait(1s);
  lose_copies_of(slot);
}

TEST_F(ConfirmingHeirs, AParityDoesNotVouchForARecordThatHasLeftItsStripe) {
  const Slot slot = pool.save_stripe({0, 2}, 1);
  const sim::Undo parity_gets_no_copy = pool.holders[1].site.full_disk.impose();
  ASSERT_TRUE(pool.drain(0));
  for (const size_t number : {2, 4, 5}) pool.cut_power(number);
  EXPECT_FALSE(is_confirmed(1s, pool.key(slot)));
}

TEST_F(Confirming, ParityServesForOneMissingRecordAndNotForTwo) {
  const RecordKey key = pool.key(pool.save_stripe({0, 2}, 1));
  pool.hang_store();
  const sim::Undo not_rebuilt_yet = pool.holders[1].site.stuck_disk.impose();
  pool.destroy(0);
  EXPECT_TRUE(is_confirmed(80ms, key));
  pool.destroy(2);
  pool.wait(10ms);
  EXPECT_FALSE(is_confirmed(1s, key));
}

TEST_F(Confirming, ParityDoesNotServeOnceTwoOfItsMachinesHaveLostPower) {
  const RecordKey key = pool.key(pool.save_stripe({0, 2}, 1));
  for (const size_t number : {0, 2}) pool.cut_power(number);
  pool.wait(110ms);
  EXPECT_FALSE(is_confirmed(30s, key));  // Also once the stripe has been left in the store.
  EXPECT_EQ(pool.holders[1].node.counted("stripe_left_in_store"), 1);
}

TEST_F(Confirming, ABrokenStripeCostsAnotherNothing) {
  const RecordKey key = pool.key(pool.save_stripe({0, 2}, 1));
  pool.save_stripe({4, 5}, 1);
  pool.hang_store();
  for (const size_t number : {4, 5}) pool.destroy(number);
  pool.wait(500ms);
  const sim::Undo paused = pool.holders[0].process.pause();
  EXPECT_TRUE(is_confirmed(80ms, key));
}

TEST_F(Confirming, HoldersThatItHasNeverHeardOfProveNothing) {
  EXPECT_THAT(outcome({{{}, {Incarnation{100}, Incarnation{101}}}}, 1s, 2s), ::testing::ElementsAre(false));
}

TEST_F(Confirming, ABlockWithoutHoldersDoesNotHoldUpItsBatch) {
  for (const size_t number : {0, 1}) pool.cut_power(number);
  const std::vector<HeldBlock> blocks{{{}, {pool.incarnation(0), pool.incarnation(1)}},
                                      {{}, {pool.incarnation(0), pool.incarnation(2)}}};
  EXPECT_THAT(outcome(blocks, 2s, 200ms), ::testing::ElementsAre(false, true));
}

TEST_F(Confirming, HoldersMayBeAsSlowAsTheVoteWas) {
  vote_took = 300ms;
  const std::vector<HeldBlock> blocks{{{}, {pool.incarnation(0), pool.incarnation(1)}},
                                      {{}, {pool.incarnation(0), pool.incarnation(2)}}};
  std::vector<bool> confirmed;
  Scope scope;
  {
    const sim::Undo first = pool.holders[0].process.pause();
    const sim::Undo second = pool.holders[1].process.pause();
    scope.spawn(ask(blocks, 1500ms, confirmed));
    pool.wait(300ms);
  }
  pool.wait(50ms);
  EXPECT_THAT(confirmed, ::testing::ElementsAre(true, true));
}

TEST_F(Confirming, HoldersThatLosePowerDuringASlowVoteAreMissed) {
  for (const size_t number : {0, 1}) presence.ask(pool.incarnation(number), asker.loop.now());
  pool.wait(20ms);
  for (const size_t number : {0, 1}) pool.cut_power(number);
  pool.wait(130ms);
  vote_took = 150ms;
  EXPECT_FALSE(is_confirmed(1s));
}

TEST_F(Confirming, HoldersThatLosePowerJustBeforeTheVoteEndsAreMissed) {
  ASSERT_TRUE(is_confirmed(10ms));
  for (const size_t number : {0, 1}) pool.cut_power(number);
  EXPECT_FALSE(is_confirmed(1s));
}

TEST_F(Confirming, SlowHoldersThatLosePowerJustBeforeTheVoteEndsAreMissed) {
  {
    const sim::Undo slow = pool.holders[0].process.pause();
    presence.ask(pool.incarnation(0), asker.loop.now());
    pool.wait(120ms);
  }
  pool.wait(20ms);
  for (const size_t number : {0, 1}) pool.cut_power(number);
  vote_took = 300ms;
  EXPECT_FALSE(is_confirmed(1s));
}

TEST_F(Confirming, AHolderOfAnotherRecordOfTheStripeThatHasJustLostPowerIsMissed) {
  const RecordKey key = pool.key(pool.save_stripe({0, 2}, 1));
  pool.hang_store();
  const sim::Undo not_rebuilt_yet = pool.holders[1].site.stuck_disk.impose();
  pool.destroy(0);
  ASSERT_TRUE(is_confirmed(60ms, key));
  pool.cut_power(2);
  EXPECT_FALSE(is_confirmed(1s, key));
}

}  // namespace
}  // namespace tp::testing
