#include <thread>

#include "common/net/link.hpp"
#include "net/linked.hpp"

namespace tp {
namespace {

using testing::HasSubstr;
using NetworkTest = LinkedTest;

Frame numbered(uint64_t call, Buffers payload = {}) {
  return {1, 7, call, Buffer(fmt::format("head {}", call)), std::move(payload)};
}

TEST_F(NetworkTest, CarriesFramesOfEverySizeInOrderBothWays) {
  use({"", pool_key});
  at_server.react = [&](const auto& received) { server->send(received.link, received.frame); };
  const Buffer bytes(noise(9 << 20));
  const std::vector<size_t> sizes{0,     1,       1 << 20, 100,     16383,   16384, 32768,
                                  70000, 9 << 20, 0,       1 << 20, 1 << 20, 5};
  const LinkId link = client->connect(address);
  for (size_t i = 0; i < sizes.size(); ++i) {
    const size_t cut = sizes[i] / 3;
    client->send(link, numbered(i, {bytes.slice(0, cut), Buffer(), bytes.slice(cut, sizes[i] - cut)}));
  }
  ASSERT_TRUE(run_until([&] { return at_client.frames.size() == sizes.size(); }));
  for (size_t i = 0; i < sizes.size(); ++i) {
    const Frame& frame = at_client.frames[i].frame;
    EXPECT_EQ(std::tuple(frame.kind, frame.type, frame.call), std::tuple(1, 7, i));
    EXPECT_EQ(frame.head.text(), fmt::format("head {}", i));
    EXPECT_LE(frame.payload.size(), 1);
    EXPECT_TRUE(join(frame.payload).text() == bytes.text().substr(0, sizes[i])) << i;
  }
}

TEST_F(NetworkTest, CarriesALargeHeadAndManySmallFrames) {
  const LinkId link = client->connect(address);
  const Buffer head(noise(300'000));
  client->send(link, {.head = head});
  for (uint64_t i = 1; i < 5000; ++i) client->send(link, numbered(i));
  ASSERT_TRUE(run_until([&] { return at_server.frames.size() == 5000; }));
  EXPECT_TRUE(at_server.frames[0].frame.head.text() == head.text());
  for (uint64_t i = 0; i < 5000; ++i) ASSERT_EQ(at_server.frames[i].frame.call, i);
}

TEST_F(NetworkTest, TellsAUserFromThePool) {
  client->send(client->connect(address), numbered(1));
  ASSERT_TRUE(run_until([&] { return at_server.frames.size() == 1; }));
  server->send(server->connect(fmt::format("localhost:{}", port)), numbered(2));
  ASSERT_TRUE(run_until([&] { return at_server.frames.size() == 2; }));
  EXPECT_EQ(at_server.frames[0].peer.user, "ada");
  EXPECT_TRUE(at_server.frames[1].peer.is_pool());
}

TEST_F(NetworkTest, DeniesEveryWrongKey) {
  const Key ada = derive_user_credentials(pool_key, "ada").key;
  for (const Credentials& wrong :
       {Credentials{"", random_key()}, Credentials{"", ada}, Credentials{"bob", ada},
        derive_user_credentials(pool_key, ""), derive_user_credentials(pool_key, std::string(256, 'x'))}) {
    use(wrong);
    at_client.closed.clear();
    client->send(client->connect(address), numbered(1));
    ASSERT_TRUE(run_until([&] { return !at_client.closed.empty(); }));
    EXPECT_EQ(at_client.closed[0].code, Code::kDenied);
  }
  EXPECT_TRUE(at_server.frames.empty());
}

TEST_F(NetworkTest, ReportsBadAndDeadAddressesLaterAndByName) {
  server.reset();
  for (const Address& bad : {address, Address("nonsense"), Address("127.0.0.1:99999"), Address(":1")}) {
    at_client.closed.clear();
    client->connect(bad);
    EXPECT_TRUE(at_client.closed.empty());
    ASSERT_TRUE(run_until([&] { return !at_client.closed.empty(); }));
    EXPECT_EQ(at_client.closed[0].code, Code::kUnavailable);
    EXPECT_THAT(at_client.closed[0].message, HasSubstr(bad));
  }
}

TEST_F(NetworkTest, RefusesAPortInUseAndTakesItOnceFree) {
  client->send(client->connect(address), numbered(1));
  ASSERT_TRUE(run_until([&] { return !at_server.frames.empty(); }));
  EXPECT_THAT(loop->listen(address, pool_key).error().message, HasSubstr(address));
  server.reset();
  EXPECT_TRUE(loop->listen(address, pool_key));
}

TEST_F(NetworkTest, ClosesAUserWhoSendsTooLargeAFrame) {
  const Buffer bytes(noise(kMaxUserFrameBytes));
  const LinkId link = client->connect(address);
  client->send(link, {.payload = {bytes}});
  client->send(link, {.head = Buffer("x"), .payload = {bytes}});
  ASSERT_TRUE(run_until([&] { return !at_server.closed.empty() && !at_client.closed.empty(); }));
  EXPECT_EQ(at_server.frames.size(), 1);
  EXPECT_THAT(at_server.closed[0].message, HasSubstr("over the limit"));
}

TEST_F(NetworkTest, ClosesAUserWhoLeavesTooMuchUnread) {
  client->send(client->connect(address), numbered(1));
  ASSERT_TRUE(run_until([&] { return !at_server.frames.empty(); }));
  const Buffer bytes(noise(net::kMaxBacklogToUserBytes / 8));
  for (int i = 0; i < 10; ++i) server->send(at_server.frames[0].link, {.payload = {bytes}});
  EXPECT_TRUE(at_server.closed.empty());
  ASSERT_TRUE(run_until([&] { return !at_server.closed.empty(); }));
  EXPECT_THAT(at_server.closed[0].message, HasSubstr("unread"));
}

TEST_F(NetworkTest, CloseLetsGoOfUnsentBytesAtOnce) {
  const Buffer shape(noise(1 << 20));
  auto owner = std::make_shared<int>();
  const LinkId link = client->connect(address);
  for (int i = 0; i < 200; ++i) client->send(link, {.payload = {Buffer(owner, shape.span())}});
  at_server.react = [&](const auto& /*received*/) {
    if (at_server.frames.size() > 1) return;
    EXPECT_GT(owner.use_count(), 100);
    client->close(link);
    EXPECT_EQ(owner.use_count(), 1);
  };
  ASSERT_TRUE(run_until([&] { return !at_server.closed.empty(); }));
  EXPECT_TRUE(at_client.closed.empty());
}

TEST_F(NetworkTest, ALastAnswerGetsOutBeforeClose) {
  at_server.react = [&](const auto& received) {
    server->send(received.link, numbered(2));
    server->close(received.link);
  };
  client->send(client->connect(address), numbered(1));
  ASSERT_TRUE(run_until([&] { return !at_client.closed.empty(); }));
  EXPECT_EQ(at_client.frames.size(), 1);
  EXPECT_TRUE(at_server.closed.empty());
}

TEST_F(NetworkTest, AHandlerMayDestroyItsNetwork) {
  at_server.react = [&](const auto& /*received*/) { server.reset(); };
  for (int links = 0; links < 3; ++links) {
    const LinkId link = client->connect(address);
    for (int i = 0; i < 3; ++i) client->send(link, numbered(1));
  }
  ASSERT_TRUE(run_until([&] { return at_client.closed.size() == 3; }));
  EXPECT_EQ(at_server.frames.size(), 1);
}

TEST_F(NetworkTest, ABusyLinkDoesNotStarveAnother) {
  const LinkId busy = client->connect(address);
  const LinkId quiet = client->connect(address);
  client->send(busy, numbered(0));
  client->send(quiet, numbered(0));
  ASSERT_TRUE(run_until([&] { return at_server.frames.size() == 2; }));
  const Buffer bytes(noise(1 << 20));
  for (int i = 0; i < 50; ++i) client->send(busy, numbered(1, {bytes}));
  client->send(quiet, numbered(2));
  ASSERT_TRUE(run_until([&] { return at_server.frames.size() == 53; }));
  const auto small = std::ranges::find(at_server.frames, 2, [](const auto& one) { return one.frame.call; });
  EXPECT_LE(small - at_server.frames.begin(), 4);
}

TEST_F(NetworkTest, WhatArrivedDuringAPauseComesBeforeDueTimers) {
  constexpr size_t kLinks = 300;  // More than one epoll_wait returns.
  std::vector<LinkId> links;
  for (size_t i = 0; i < kLinks; ++i) client->send(links.emplace_back(client->connect(address)), numbered(0));
  ASSERT_TRUE(run_until([&] { return at_server.frames.size() == kLinks; }));
  std::optional<size_t> seen;
  loop->post([&] {
    loop->at(loop->now() + 1ms, [&] { seen = at_server.frames.size(); });
    for (const LinkId link : links) {
      client->send(link, numbered(1));
      client->close(link);  // Sends now, and not at the end of the turn.
    }
    std::this_thread::sleep_for(50ms);
  });
  ASSERT_TRUE(run_until([&] { return seen.has_value(); }));
  EXPECT_EQ(*seen, 2 * kLinks);
}

}  // namespace
}  // namespace tp
