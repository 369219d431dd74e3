// Helpers that have nothing but a feed, on the simulation's network and etcd.
#pragma once

#include <gtest/gtest.h>

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "helper/relay/feed.hpp"

namespace tp::testing {

class FedPool {
 public:
  struct Member {
    Member(FedPool& pool, sim::Etcd& etcd, const Identity& self)
        : site{self.id},
          process(pool.scheduler, site),
          network(pool.fabric, process),
          kv(etcd, process),
          workers(pool.files_, process),
          node(self, process, network, kv, workers, workers),
          feed(node, kv, pool.options) {
      node.on_written(std::bind_front(&Feed::note_written, &feed));
    }

    sim::Site site;
    sim::Process process;
    sim::Endpoint network;
    sim::EtcdClient kv;
    sim::StoreWorkers workers;
    Node node;
    Feed feed;
    std::set<Incarnation> listed;
  };

  explicit FedPool(uint64_t seed = 1) : scheduler(seed, false) {
    etcd.on_change = [this](const KvChange& change) { history_.push_back(change); };
  }
  FedPool(const FedPool&) = delete;
  FedPool& operator=(const FedPool&) = delete;
  ~FedPool() { scheduler.stop(); }

  // Its directory is checked against etcd's history after every update.
  Member& join() {
    Member& member = start(etcd);
    member.node.directory.observe([this, &member] {
      check(member.node.directory);
      check_departures(member);
    });
    if (options.seeds.size() < 3) options.seeds.push_back(member.node.self.address);
    return member;
  }

  Member& start(sim::Etcd& its_etcd) {
    const size_t number = members.size();
    const Identity self{fmt::format("h{}", number), Incarnation{scheduler.random.next()},
                        fmt::format("node:{}", number), fmt::format("machine{}", number % 4)};
    Member& member = members.emplace_back(*this, its_etcd, self);
    fabric.listen(self.address, member.network);
    member.kv.hold(keys::alive(self.incarnation), self.id);
    its_etcd.apply(replace(HelperEntry{.identity = self, .wire_version = kWireVersion}));
    return member;
  }

  void grow(size_t count) {
    for (; count > 0; --count) {
      join();
      run_for(50ms);
    }
    run_for(3s);
  }

  static void kill(Member& member) {
    member.network.close_all();
    member.process.kill();
  }

  void run_for(Duration time) { scheduler.run_for(time); }

  Revision write() { return etcd.apply({.puts = {{std::string(keys::kBarrier), ""}}}).revision; }

  [[nodiscard]] long watchers() const {
    return std::ranges::count_if(
        members, [](const Member& one) { return one.process.alive() && one.feed.watches_etcd(); });
  }

  sim::Scheduler scheduler;
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  FeedOptions options{.relays = 4};
  std::deque<Member> members;

 private:
  static void check_departures(Member& member) {
    const Directory& directory = member.node.directory;
    std::set<Incarnation> gone = std::exchange(member.listed, {});
    for (const auto& [id, helper] : directory.helpers())
      gone.erase(*member.listed.insert(helper.identity.incarnation).first);
    for (const Identity& helper : directory.departed()) ASSERT_EQ(gone.erase(helper.incarnation), 1);
    ASSERT_TRUE(gone.empty());
  }

  void check(const Directory& directory) const {
    std::map<std::string, Revision> expected;
    for (const KvChange& change : history_) {
      if (change.modified > directory.revision()) break;
      expected.erase(change.key);
      if (change.value) expected[change.key] = change.modified;
    }
    std::multiset<std::string> active;
    for (const auto& [id, helper] : directory.helpers()) {
      ASSERT_EQ(helper.modified, expected[keys::helper(id)]);
      const bool alive = expected.contains(keys::alive(helper.identity.incarnation));
      ASSERT_EQ(directory.is_active(helper.identity.incarnation), alive);
      if (alive) active.insert(helper.identity.domain);
    }
    ASSERT_EQ(directory.ring().size(), active.size());
    ASSERT_EQ(directory.domain_count(), std::set(active.begin(), active.end()).size());
    const auto is_helper = [](const auto& row) { return row.first.starts_with(keys::kHelpers); };
    ASSERT_EQ(std::ssize(directory.helpers()), std::ranges::count_if(expected, is_helper));
  }

  sim::Files files_;
  std::vector<KvChange> history_;
};

}  // namespace tp::testing
