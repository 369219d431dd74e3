// What a commit learns of a block's holders.
#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

class Confirming : public ::testing::Test {
 protected:
  // Whether a block on helpers 0 and 1 is confirmed in this time.
  bool is_confirmed(Duration time) {
    std::vector<bool> confirmed;
    Scope scope;
    scope.spawn(ask(time, confirmed));
    pool.wait(time + 10ms);
    return confirmed.at(0);
  }

  Task<> ask(Duration time, std::vector<bool>& confirmed) {
    const std::vector<Holders> blocks{{pool.incarnation(0), pool.incarnation(1)}};
    confirmed = co_await presence.confirm(blocks, asker.loop.now() + time);
  }

  HolderPool pool{"abcd"};
  Node& asker = pool.holders[3].node;
  Presence presence{asker};
};

TEST_F(Confirming, OnePausedHolderCostsNoTime) {
  for (const size_t number : {0, 1}) {
    pool.wait(1s);
    const sim::Undo paused = pool.holders[number].process.pause();
    EXPECT_TRUE(is_confirmed(20ms));
  }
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
  ASSERT_TRUE(is_confirmed(20ms));
  ASSERT_TRUE(pool.drain(0));
  pool.destroy(1);
  pool.wait(1s);
  EXPECT_TRUE(is_confirmed(20ms));
}

TEST_F(Confirming, ParityServesForOneMissingRecordAndNotForTwo) {
  pool.save_stripe({0, 2}, 1);
  pool.hang_store();
  pool.destroy(0);
  EXPECT_TRUE(is_confirmed(20ms));
  pool.destroy(2);
  pool.wait(500ms);
  EXPECT_FALSE(is_confirmed(1s));
}

}  // namespace
}  // namespace tp::testing
