#include "rank/uplink/turns.hpp"

#include <gmock/gmock.h>

#include "common/protocol/tuning.hpp"
#include "support/manual_loop.hpp"

namespace tp {
namespace {

class TakingTurns : public testing::Test {
 protected:
  // A paused rank asks only once.
  Task<> ask(LinkId rank, Duration waited, bool is_paused) {
    const Instant since = loop.now() - waited;
    for (bool has_turn = false; !has_turn;) {
      const Inbox<bool> answer = turns.ask({rank, 1}, since);
      if (is_paused) co_return;
      has_turn = co_await answer;
    }
    served.push_back(rank);
  }

  void start(LinkId rank, Duration waited = 0s, bool is_paused = false) {
    scope.spawn(ask(rank, waited, is_paused));
    loop.run_for(1us);
  }

  test::ManualLoop loop;
  Turns turns{loop, [] { return 2; }};
  std::vector<LinkId> served;
  Scope scope;
};

TEST_F(TakingTurns, FewGoAtOnceAndTheOldestIsNext) {
  for (const LinkId rank : {1, 2, 3}) start(rank);
  start(4, 1s);
  EXPECT_THAT(served, testing::ElementsAre(1, 2));
  turns.end({2, 1});
  loop.run_for(1ms);
  EXPECT_THAT(served, testing::ElementsAre(1, 2, 4));
}

TEST_F(TakingTurns, AnyNumberOfPausedRanksSoonLetOthersPass) {
  for (LinkId rank = 2; rank < 1000; ++rank) start(rank, 0s, true);
  start(1);
  loop.run_for(kIdleTime + kMostLate);
  EXPECT_THAT(served, testing::ElementsAre(1));
}

}  // namespace
}  // namespace tp
