#include "common/net/poller.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

namespace tp::net {
namespace {

class PollerTest : public testing::Test {
 protected:
  struct Pair {
    std::unique_ptr<Poller::Watch> near;
    std::unique_ptr<Poller::Watch> far;
  };

  // With a byte waiting at the near end.
  Pair readable_pair() {
    std::array<int, 2> ends{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
    EXPECT_EQ(::write(ends[1], "x", 1), 1);
    return {poller.watch(ends[0]).value(), poller.watch(ends[1]).value()};
  }

  size_t listed(Duration patience = 0ms) {
    std::vector<Poller::Work> ready;
    poller.poll(patience, ready);
    return ready.size();
  }

  bool sleeps() {
    const Instant start = std::chrono::steady_clock::now();
    return listed(5ms) == 0 && std::chrono::steady_clock::now() - start >= 5ms;
  }

  Poller poller;
};

TEST_F(PollerTest, OnePollListsEveryReadyDescriptorOnce) {
  std::vector<Pair> pairs(300);
  for (Pair& pair : pairs) {
    pair = readable_pair();
    pair.near->when_readable([] {});
  }
  EXPECT_EQ(listed(), pairs.size());
  EXPECT_EQ(listed(), 0);
}

TEST_F(PollerTest, SleepsThroughWhatNobodyAwaitsAndReportsItLater) {
  Pair pair = readable_pair();
  pair.far.reset();
  EXPECT_EQ(listed() + listed(), 0);
  EXPECT_TRUE(sleeps());
  pair.near->when_readable([] {});
  pair.near->when_writable([] {});
  EXPECT_EQ(listed(), 2);
}

TEST_F(PollerTest, ForgetsADescriptorOfWhichACopyStaysOpen) {
  Pair pair = readable_pair();
  pair.near->when_readable([] {});
  const int copy = ::dup(pair.near->number());
  pair.near.reset();
  EXPECT_TRUE(sleeps());
  ::close(copy);
}

TEST_F(PollerTest, EachInterruptionEndsOneSleep) {
  for (int i = 0; i < 2; ++i) {
    poller.interrupt();
    EXPECT_EQ(listed(Duration::max()), 0);
    EXPECT_TRUE(sleeps());
  }
}

}  // namespace
}  // namespace tp::net
