#include <list>

#include "etcd/etcd_cluster.hpp"
#include "net/plain_socket.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Passes connections on to a port, and can make the open watches go silent.
class Relay {
 public:
  explicit Relay(const std::string& url)
      : target_(std::stoi(url.substr(url.rfind(':') + 1))), acceptor_([this] { accept_all(); }) {}
  ~Relay() {
    hold_watches = false;
    listener_.shut_down();
    acceptor_.join();
    for (Connection& connection : connections_) {
      connection.near.shut_down();
      connection.far.shut_down();
    }
    for (std::thread& thread : threads_) thread.join();
  }

  [[nodiscard]] std::string url() const { return fmt::format("http://127.0.0.1:{}", port_); }
  void silence_watches() { silenced_through_ = watches.load(); }

  std::atomic<bool> hang_up_after_transactions = false;
  std::atomic<bool> hold_watches = false;
  std::atomic<int> transactions = 0;
  std::atomic<int> watches = 0;

 private:
  struct Connection {
    explicit Connection(int accepted) : near(accepted) {}
    PlainSocket near;
    PlainSocket far;
    std::atomic<int> watch = 0;
  };

  void accept_all() {
    for (int accepted = 0; (accepted = listener_.accept()) >= 0;) {
      Connection& connection = connections_.emplace_back(accepted);
      connection.far.connect(target_);
      threads_.emplace_back([this, &connection] { pass_requests(connection); });
      threads_.emplace_back([this, &connection] { pass_replies(connection); });
    }
  }

  void pass_requests(Connection& connection) {
    for (std::string bytes; !(bytes = connection.near.receive()).empty(); connection.far.send(bytes)) {
      if (bytes.starts_with("POST /v3/watch")) connection.watch = ++watches;
      while (connection.watch != 0 && hold_watches) std::this_thread::sleep_for(1ms);
      if (!bytes.starts_with("POST /v3/kv/txn")) continue;
      ++transactions;
      if (hang_up_after_transactions) connection.near.shut_down();
    }
  }

  void pass_replies(Connection& connection) {
    for (std::string bytes; !(bytes = connection.far.receive()).empty();) {
      if (connection.watch == 0 || connection.watch > silenced_through_) connection.near.send(bytes);
    }
  }

  PlainSocket listener_;
  uint16_t port_ = listener_.listen();
  uint16_t target_;
  std::atomic<int> silenced_through_ = 0;
  std::list<Connection> connections_;
  std::vector<std::thread> threads_;
  std::thread acceptor_;
};

class EtcdFaultTest : public EtcdTest {
 protected:
  // Enough that, with near certainty, some start on each member.
  std::list<Follower> helpers() {
    std::list<Follower> all;
    for (int i = 0; i < 12; ++i) all.emplace_back(*loop, config).kv->hold(fmt::format("helper/{}", i), "up");
    for (Follower& one : all) EXPECT_TRUE(run_until([&] { return one.keys.size() == all.size(); }));
    return all;
  }

  void expect_all_carry_on(std::list<Follower>& all) {
    for (Follower& one : all) {
      const Revision revision = put(*one.kv, "mark", "after");
      EXPECT_TRUE(run_until([&] { return one.revision >= revision; }));
    }
    const Revision last = put(*all.front().kv, "mark", "last");
    for (Follower& one : all) {
      ASSERT_TRUE(run_until([&] { return one.revision >= last && one.keys.size() == all.size() + 1; }));
      EXPECT_EQ(one.keys.at("mark"), "last");
      EXPECT_EQ(one.resets(), 1);
    }
  }
};

TEST_F(EtcdFaultTest, CarriesOnWhenTheLeaderIsKilled) {
  start_cluster(3);
  std::list<Follower> all = helpers();
  members[leader()].reset();
  expect_all_carry_on(all);
}

TEST_F(EtcdFaultTest, CarriesOnWhenTheLeaderIsPaused) {
  start_cluster(3);
  std::list<Follower> all = helpers();
  members[leader()]->signal(SIGSTOP);
  expect_all_carry_on(all);
}

TEST_F(EtcdFaultTest, FailsWithoutAQuorumAndResumesWithOne) {
  start_cluster(3);
  std::list<Follower> all = helpers();
  members[0].reset();
  members[1].reset();
  EXPECT_FALSE(transact(*all.front().kv, {.deletes = {"nothing"}}));
  start_member(0);
  expect_all_carry_on(all);
}

TEST_F(EtcdFaultTest, ReplacesASilentWatchAndMissesNoDeletion) {
  start_cluster(1);
  Relay relay(config.endpoints[0]);
  Follower follower(*loop, {.endpoints = {relay.url()}});
  const std::unique_ptr<Kv> other = open_etcd(*loop, config);
  ASSERT_TRUE(run_until([&] { return relay.watches == 1; }));
  put(*other, "a", "1");
  ASSERT_TRUE(run_until([&] { return follower.keys.contains("a"); }));
  relay.silence_watches();
  const Revision deleted = transact(*other, {.deletes = {"a"}}).value().revision;
  // etcd 3.4 would hide the deletion from a watch that resumed exactly here.
  ASSERT_FALSE(
      post(0, "/v3/kv/compaction", fmt::format(R"({{"revision":{},"physical":true}})", deleted)).empty());
  ASSERT_TRUE(run_until([&] { return follower.revision >= deleted; }));
  EXPECT_TRUE(follower.keys.empty());
}

TEST_F(EtcdFaultTest, SeesADeletionThatIsCompactedBetweenItsListingAndItsWatch) {
  start_cluster(1);
  const std::unique_ptr<Kv> other = open_etcd(*loop, config);
  put(*other, "a", "1");
  Relay relay(config.endpoints[0]);
  relay.hold_watches = true;
  Follower follower(*loop, {.endpoints = {relay.url()}});
  ASSERT_TRUE(run_until([&] { return follower.keys.contains("a"); }));
  const Revision deleted = transact(*other, {.deletes = {"a"}}).value().revision;
  ASSERT_FALSE(
      post(0, "/v3/kv/compaction", fmt::format(R"({{"revision":{},"physical":true}})", deleted)).empty());
  put(*other, "b", "2");
  relay.hold_watches = false;
  ASSERT_TRUE(run_until([&] { return follower.keys.contains("b"); }));
  EXPECT_THAT(follower.keys, ElementsAre(Pair("b", "2")));
}

TEST_F(EtcdFaultTest, ResetsAfterACompactionAndGoesOn) {
  start_cluster(1);
  Relay relay(config.endpoints[0]);
  Follower follower(*loop, {.endpoints = {relay.url()}});
  put(*follower.kv, "old", "1");
  ASSERT_TRUE(run_until([&] { return relay.watches == 1 && follower.keys.contains("old"); }));
  relay.silence_watches();
  ASSERT_TRUE(transact(*follower.kv, {.deletes = {"old"}}));
  const Revision last = put(*follower.kv, "new", "2");
  ASSERT_FALSE(post(0, "/v3/kv/compaction", fmt::format(R"({{"revision":{}}})", last)).empty());
  ASSERT_TRUE(run_until([&] { return follower.resets() == 2; }));
  EXPECT_THAT(follower.keys, ElementsAre(Pair("new", "2")));
  put(*follower.kv, "new", "3");
  EXPECT_TRUE(run_until([&] { return follower.keys.at("new") == "3"; }));
}

TEST_F(EtcdFaultTest, NeverResendsATransactionThatMayHaveArrived) {
  start_cluster(1);
  Relay relay(config.endpoints[0]);
  const std::unique_ptr<Kv> kv = open_etcd(*loop, {.endpoints = {relay.url(), relay.url()}});
  ASSERT_TRUE(transact(*kv, {.puts = {{"a", "1"}}}));  // libcurl resends only on a connection that it kept.
  relay.hang_up_after_transactions = true;
  EXPECT_EQ(transact(*kv, {.puts = {{"a", "2"}}}).error().code, Code::kUnavailable);
  EXPECT_EQ(relay.transactions, 2);
}

TEST_F(EtcdFaultTest, PassesOverEndpointsThatRefuseConnections) {
  start_cluster(1);
  const PlainSocket deaf;
  config.endpoints.insert(config.endpoints.end(), 3, fmt::format("http://127.0.0.1:{}", deaf.reserve()));
  for (int i = 0; i < 8; ++i) EXPECT_TRUE(transact(*open_etcd(*loop, config), {.puts = {{"a", "1"}}}));
}

}  // namespace
}  // namespace tp
