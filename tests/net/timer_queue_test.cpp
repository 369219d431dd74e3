#include "common/net/timer_queue.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tp::net {
namespace {

TEST(TimerQueue, AgreesWithASortedMapWhenMostTimersAreCancelled) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TimerQueue queue;
  std::map<std::pair<Instant, int>, Loop::TimerId> model;
  int fired = -1;
  for (int serial = 0; serial < 20'000; ++serial) {
    const Instant when = Instant() + static_cast<int64_t>(random() % 100) * 1ms;
    model[{when, serial}] = queue.add(when, [&fired, serial] { fired = serial; });
    if (model.size() < 40) continue;
    if (random() % 50 == 0) {
      ASSERT_EQ(queue.first_due(), model.begin()->first.first);
      queue.remove_first()();
      ASSERT_EQ(fired, model.extract(model.begin()).key().second);
    } else {
      const auto late = std::next(model.begin(), static_cast<int64_t>(20 + random() % 20));
      ASSERT_TRUE(queue.remove(model.extract(late).mapped()));
    }
  }
}

TEST(TimerQueue, AnOldIdDoesNotCancelTheTimerThatTookItsSlot) {
  TimerQueue queue;
  const Loop::TimerId old = queue.add(Instant(), [] {});
  ASSERT_TRUE(queue.remove(old));
  queue.add(Instant(), [] {});
  EXPECT_FALSE(queue.remove(old));
  EXPECT_FALSE(queue.remove(0));
  EXPECT_FALSE(queue.empty());
}

}  // namespace
}  // namespace tp::net
