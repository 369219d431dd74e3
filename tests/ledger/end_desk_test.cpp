// What members do with a proposed end that its helper has left half done.
#include <gtest/gtest.h>

#include "helper/ledger/ending.hpp"
#include "helper/ledger/proposer.hpp"
#include "publish/fake_node.hpp"

namespace tp {
namespace {

constexpr size_t kEndingMembers = 3;

struct Peer : testing::FakeNode {
  using FakeNode::FakeNode;

  Members members{node, journal};
  EndDesk desk{node, members, [](const RunId& /*run*/) {}};
};

class EndDeskTest : public ::testing::Test {
 protected:
  EndDeskTest() {
    RunEntry entry{.declaration = {.id = run},
                   .ledger = {.number = 1, .kind = EpochKind::kOpen, .id = config}};
    for (size_t i = 0; i < kEndingMembers; ++i)
      entry.ledger.members.push_back(peers.emplace_back(world, i).node.self);
    std::vector<KvChange> pool{{keys::run(run), serialize(entry)}};
    for (const Identity& member : entry.ledger.members)
      pool.push_back({keys::helper(member.id),
                      serialize(HelperEntry{.identity = member, .wire_version = kWireVersion})});
    for (size_t i = 0; i < kEndingMembers; ++i) {
      Node& node = peers[i].node;
      node.directory.apply({.reset = true, .revision = 1, .changes = pool});
      const LedgerPart part{.run = run, .epoch = entry.ledger, .window = 4};
      send(i, Install{node.self.incarnation, part, {}, node.self.incarnation});
    }
    world.scheduler.run_for(200ms);
  }
  ~EndDeskTest() override { world.scheduler.stop(); }

  template <class Request>
  void send(size_t to, const Request& request) {
    Node& node = peers[to].node;
    node.rpc.call(node.peers.link(node.self.address), request, {}, [](const auto& /*answer*/) {});
    world.scheduler.run_for(20ms);
  }

  [[nodiscard]] MemberRef name(size_t number) const {
    const Identity& self = peers[number].node.self;
    return {run, config, self.id, self.incarnation};
  }
  [[nodiscard]] const Member& member(size_t number) const { return *peers[number].members.find(run, config); }
  void propose(size_t to, StepIndex last) { send(to, EndRun{name(to), last}); }
  void vote(size_t to, StepIndex step) { send(to, Accept{name(to), step, {{step, 0, ballot, digest}}}); }

  // The rank's retry of that vote.
  Result<Decision> commit(StepIndex step) {
    Node& node = peers[0].node;
    Proposer proposer(node);
    Result<Decision> outcome = fail(Code::kTimeout, "no answer");
    const StepName name{run, step};
    const std::vector<Proposal> one{{0, digest, true, {}, Binding{config, ballot, digest}}};
    const auto ask = [&]() -> Task<> {
      const Decisions decisions = co_await proposer.propose(name, one, node.loop.now() + 1s);
      outcome = decisions.front();
    };
    Scope scope;
    scope.spawn(ask());
    world.scheduler.run_for(2s);
    return outcome;
  }

  const RunId run{"jet", "0"};
  const ConfigId config{1};
  const Ballot ballot{1, Incarnation{1}, 1};
  const Digest digest{1, 1};
  testing::Surroundings world;
  std::deque<Peer> peers;
};

TEST_F(EndDeskTest, AProposalThatReachedOneMemberIsCompleted) {
  propose(0, 2);
  world.scheduler.run_for(1s);
  for (size_t i = 0; i < kEndingMembers; ++i) {
    EXPECT_EQ(member(i).last(), 2);
    EXPECT_FALSE(member(i).acceptor().sealed());
  }
}

TEST_F(EndDeskTest, AVoteThatHasLostIsDroppedAndItsCommitRefusedForGood) {
  vote(0, 1);
  propose(1, 0);
  propose(2, 0);
  world.scheduler.run_for(1s);
  EXPECT_EQ(member(0).last(), 0);
  EXPECT_FALSE(member(0).acceptor().has_votes());
  EXPECT_EQ(commit(1).error().code, Code::kClosed);
}

TEST_F(EndDeskTest, ACommitIsRefusedForGoodBesideADeadMember) {
  peers[2].network.close_all();
  peers[2].process.kill();
  propose(0, 0);
  world.scheduler.run_for(1s);
  for (int tries = 0; tries < 20; ++tries) EXPECT_EQ(commit(1).error().code, Code::kClosed);
}

TEST_F(EndDeskTest, AMemberWhoseProposalHasLostSealsItself) {
  propose(0, 0);
  vote(1, 1);
  vote(2, 1);
  EXPECT_TRUE(commit(1));
  EXPECT_TRUE(member(0).acceptor().sealed());
  for (size_t i = 0; i < kEndingMembers; ++i) EXPECT_FALSE(member(i).last());
}

TEST_F(EndDeskTest, ASplitBesideADeadMemberIsLeftToAHandover) {
  vote(0, 1);
  propose(1, 0);
  peers[2].network.close_all();
  peers[2].process.kill();
  EXPECT_NE(commit(1).error().code, Code::kClosed);
  EXPECT_TRUE(member(1).acceptor().sealed());
  EXPECT_FALSE(member(1).last());
}

}  // namespace
}  // namespace tp
