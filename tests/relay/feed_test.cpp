#include "relay/fed_pool.hpp"

namespace tp::testing {
namespace {

using Member = FedPool::Member;

// Twenty helpers, of which the first four are the relays.
class Relaying : public ::testing::Test, protected FedPool {
 protected:
  Relaying() { grow(20); }

  void expect_followers_at(Revision revision) {
    for (size_t i = options.relays; i < members.size(); ++i)
      EXPECT_GE(members[i].node.directory.revision(), revision) << "helper " << i;
  }

  void expect_a_change_to_arrive_within(Duration time) {
    const Revision revision = write();
    run_for(time);
    expect_followers_at(revision);
  }

  std::vector<sim::Undo> cut_relays_from_etcd() {
    std::vector<sim::Undo> cuts;
    for (size_t i = 0; i < options.relays; ++i) cuts.push_back(members[i].site.no_etcd.impose());
    return cuts;
  }
};

TEST_F(Relaying, OnlyTheRelaysEverWatchEtcd) {
  expect_a_change_to_arrive_within(50ms);
  EXPECT_EQ(watchers(), 4);
  for (size_t i = options.relays; i < members.size(); ++i)
    EXPECT_FALSE(members[i].node.counters().contains("etcd_watches_begun")) << "helper " << i;
}

TEST_F(Relaying, APausedRelayCostsNoTimeAndIsReplaced) {
  const sim::Undo paused = members[0].process.pause();
  for (int round = 0; round < 200; ++round) expect_a_change_to_arrive_within(50ms);
  EXPECT_TRUE(members[4].feed.watches_etcd());
  EXPECT_EQ(watchers(), 5);
}

TEST_F(Relaying, AStaleRelayCostsNoTime) {
  const sim::Undo cut = members[1].site.no_etcd.impose();
  for (int round = 0; round < 200; ++round) expect_a_change_to_arrive_within(50ms);
}

TEST_F(Relaying, WhenEveryRelayIsKilledTheOthersWatchEtcdUntilThereAreNewOnes) {
  for (size_t i = 0; i < options.relays; ++i) kill(members[i]);
  expect_a_change_to_arrive_within(200ms);
  run_for(10s);
  EXPECT_EQ(watchers(), 4);
}

TEST_F(Relaying, WhenEveryRelayIsStaleAHelperSoonSeesItsOwnWrite) {
  const std::vector<sim::Undo> cuts = cut_relays_from_etcd();
  Node& node = members.back().node;
  const Revision before = node.directory.revision();
  node.transact({.puts = {{std::string(keys::kBarrier), ""}}});
  run_for(1100ms);
  EXPECT_GT(node.directory.revision(), before);
}

TEST_F(Relaying, WhenEveryRelayIsStaleTheOthersNoticeAndLaterStopWatching) {
  const std::vector<sim::Undo> cuts = cut_relays_from_etcd();
  expect_a_change_to_arrive_within(7s);
  run_for(10s);
  EXPECT_EQ(watchers(), 8);  // The old relays know no better.
}

TEST_F(Relaying, WritesOutsideThePoolAndAnOutageOfEtcdStartNoWatch) {
  for (int round = 0; round < 20; ++round) {
    etcd.apply({.puts = {{"other", ""}}});
    run_for(1s);
    EXPECT_EQ(watchers(), 4);
  }
  const sim::Undo outage = etcd.down.impose();
  run_for(20s);
  EXPECT_EQ(watchers(), 4);
}

TEST_F(Relaying, AJoinerTakesNoCopyOfAnotherEtcd) {
  sim::Etcd other;
  const Member& stranger = start(other);
  run_for(7s);
  EXPECT_EQ(stranger.node.directory.helpers().size(), 1);
}

TEST_F(Relaying, AJoinerWhoseSeedsAreSilentReadsEtcd) {
  std::vector<sim::Undo> pauses;
  for (size_t i = 0; i < options.seeds.size(); ++i) pauses.push_back(members[i].process.pause());
  const Member& joiner = join();
  run_for(1100ms);
  EXPECT_EQ(joiner.node.directory.helpers().size(), members.size());
}

sim::Undo disturb(FedPool& pool, Member& member) {
  switch (pool.scheduler.random.below(6)) {
    case 0:
      return member.process.pause();
    case 1:
      return member.site.no_etcd.impose();
    case 2:
      return member.site.lagging_etcd.impose();
    case 3:
      return member.site.mute.impose();
    case 4:
      return pool.fabric.raise({0.2, 0.3, 0.4, 0.03, 3s});
    default:
      FedPool::kill(member);
      pool.etcd.apply({.deletes = {keys::helper(member.node.self.id)}});
      return sim::Undo([&pool] { pool.join(); });
  }
}

TEST(RelayingUnderFaults, EveryCopyIsExactAtItsRevisionAndAllCatchUp) {
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    FedPool pool(seed);
    sim::Random& random = pool.scheduler.random;
    pool.options.logged_changes = random.from_to(1, 8);
    pool.grow(12);
    std::deque<sim::Undo> faults;
    for (int round = 0; round < 30; ++round) {
      faults.push_back(disturb(pool, random.pick(pool.members)));
      if (faults.size() > 5) faults.pop_front();
      pool.write();
      pool.run_for(random.around(10ms, 4s));
    }
    faults.clear();
    pool.run_for(30s);
    const Revision revision = pool.write();
    pool.run_for(100ms);
    for (const Member& member : pool.members)
      EXPECT_TRUE(!member.process.alive() || member.node.directory.revision() == revision);
    EXPECT_EQ(pool.watchers(), 4);
  }
}

}  // namespace
}  // namespace tp::testing
