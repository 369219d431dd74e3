#include <fcntl.h>
#include <sys/resource.h>

#include <list>

#include "net/linked.hpp"
#include "net/plain_socket.hpp"

namespace tp {
namespace {

using testing::HasSubstr;

class LimitsTest : public LinkedTest {
 protected:
  LimitsTest() { getrlimit(RLIMIT_NOFILE, &original_); }
  ~LimitsTest() override { setrlimit(RLIMIT_NOFILE, &original_); }

  void limit_descriptors(rlim_t count) {
    const rlimit lower{count, original_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lower), 0);
  }

  void fill_descriptors_below(int number) {
    while (fillers.emplace_back().number() < number - 1) continue;
  }

  // True if a new link carries a frame, and false if it is closed.
  bool gets_through() {
    const size_t frames = at_server.frames.size();
    at_client.closed.clear();
    client->send(client->connect(address), {});
    EXPECT_TRUE(run_until([&] { return at_server.frames.size() > frames || !at_client.closed.empty(); }));
    return at_client.closed.empty();
  }

  std::list<PlainSocket> fillers;

 private:
  rlimit original_{};
};

TEST_F(LimitsTest, HangsUpOnAStranger) {
  const PlainSocket stranger;
  stranger.connect(port);
  stranger.send("GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(run_until([&] { return !at_server.closed.empty(); }));
  EXPECT_EQ(stranger.receive(), "");
}

TEST_F(LimitsTest, GivesUpOnSilentPeersBothWays) {
  const PlainSocket caller;
  caller.connect(port);
  const PlainSocket listener;
  client->connect(fmt::format("127.0.0.1:{}", listener.listen()));
  ASSERT_TRUE(run_until([&] { return !at_server.closed.empty() && !at_client.closed.empty(); }));
  EXPECT_EQ(at_client.closed[0].code, Code::kUnavailable);
  EXPECT_THAT(at_client.closed[0].message, HasSubstr("no answer"));
  EXPECT_EQ(caller.receive(), "");
}

TEST_F(LimitsTest, KeepsTheLastConnectionsForThePoolAndTheLastDescriptorsForFiles) {
  limit_descriptors(400);
  fill_descriptors_below(290);
  EXPECT_TRUE(gets_through());
  fill_descriptors_below(310);
  EXPECT_FALSE(gets_through());
  use({"", pool_key});
  EXPECT_TRUE(gets_through());
  fill_descriptors_below(360);
  EXPECT_FALSE(gets_through());
  fillers.clear();
  EXPECT_TRUE(gets_through());
}

TEST_F(LimitsTest, SleepsWhileOutOfDescriptorsAndThenAccepts) {
  const PlainSocket caller;
  caller.connect(port);
  caller.send("not Tidepool");
  ASSERT_TRUE(run_until([&] { return at_server.closed.size() == 1; }));
  const PlainSocket second;
  second.connect(port);
  second.send("not Tidepool");
  limit_descriptors(0);
  const std::clock_t before = std::clock();
  run_for(400ms);
  const std::clock_t used = std::clock() - before;
  limit_descriptors(400);
  EXPECT_LT(used, CLOCKS_PER_SEC / 10);
  EXPECT_EQ(at_server.closed.size(), 1);
  EXPECT_TRUE(run_until([&] { return at_server.closed.size() == 2; }));
}

TEST_F(LimitsTest, NoSocketSurvivesExec) {
  const int first = PlainSocket().number();
  ASSERT_TRUE(gets_through());
  int sockets = 0;
  for (int number = first; number < PlainSocket().number(); ++number) {
    if (isfdtype(number, S_IFSOCK) != 1) continue;  // The test's runner may have left files open.
    ++sockets;
    EXPECT_EQ(fcntl(number, F_GETFD), FD_CLOEXEC);
  }
  EXPECT_GT(sockets, 0);
}

}  // namespace
}  // namespace tp
