#include "net/linked.hpp"

namespace tp {
namespace {

class HaulersTest : public LinkedTest {
 protected:
  HaulersTest() : LinkedTest(3) {}

  const Buffer bytes{noise(20 << 20)};
};

TEST_F(HaulersTest, KeepEachLinksFramesWholeAndInOrder) {
  use({"", pool_key});
  at_server.react = [&](const auto& received) { server->send(received.link, received.frame); };
  const std::vector<size_t> sizes{19 << 20, 5, 2 << 20, 0, 1 << 20, 1 << 20, 1 << 20, 9 << 20, 70000};
  const std::vector<LinkId> links{client->connect(address), client->connect(address)};
  for (size_t i = 0; i < sizes.size(); ++i) {
    for (const LinkId link : links) client->send(link, {.call = i, .payload = {bytes.slice(i, sizes[i])}});
  }
  ASSERT_TRUE(run_until([&] { return at_client.frames.size() == links.size() * sizes.size(); }));
  std::map<LinkId, size_t> next;
  for (const auto& [link, peer, frame] : at_client.frames) {
    const size_t i = next[link]++;
    EXPECT_EQ(frame.call, i);
    EXPECT_TRUE(join(frame.payload).text() == bytes.text().substr(i, sizes[i])) << i;
  }
}

// A new socket gets the number of the one that was just closed.
TEST_F(HaulersTest, LeaveASocketAloneOnceItsLinkIsClosed) {
  use({"", pool_key});
  for (uint64_t round = 1; round <= 30; ++round) {
    const LinkId link = client->connect(address);
    at_server.react = [&](const auto& received) {
      if (received.frame.call == round) client->close(link);
    };
    client->send(link, {.call = round});
    for (int i = 0; i < 4; ++i) client->send(link, {.payload = {bytes}});
    const auto has_come = [&] {
      return std::ranges::any_of(at_server.frames, [&](const auto& one) { return one.frame.call == round; });
    };
    ASSERT_TRUE(run_until(has_come));
  }
  EXPECT_TRUE(at_client.closed.empty());
}

}  // namespace
}  // namespace tp
