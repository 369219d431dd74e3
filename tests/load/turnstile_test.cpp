#include "operator/load/turnstile.hpp"

#include "common/async/task.hpp"
#include "net/real_loop.hpp"

namespace tp::load {
namespace {

using TurnstileTest = RealLoopTest;

Task<> pass(Turnstile& turnstile, std::vector<int>& passed, int rank) {
  co_await turnstile.pass();
  passed.push_back(rank);
}

TEST_F(TurnstileTest, LetsAllPassInOrderWithTimersInBetween) {
  Turnstile turnstile(*loop);
  std::vector<int> passed;
  size_t before_timer = 0;
  loop->at(loop->now(), [&] { before_timer = passed.size(); });
  Scope scope;
  for (int rank = 0; rank < 1000; ++rank) scope.spawn(pass(turnstile, passed, rank));
  ASSERT_TRUE(run_until([&] { return passed.size() == 1000; }));
  EXPECT_TRUE(std::ranges::is_sorted(passed));
  EXPECT_EQ(before_timer, 32U);
}

}  // namespace
}  // namespace tp::load
