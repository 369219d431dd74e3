// Which ballots two helpers may share.
#include "helper/ledger/proposer.hpp"

#include <gtest/gtest.h>

#include "helper/ledger/acceptor.hpp"
#include "publish/fake_node.hpp"

namespace tp {
namespace {

struct BareMember : testing::FakeNode {
  BareMember(testing::Surroundings& world, size_t number) : FakeNode(world, number) {
    node.rpc.serve<Prepare>(Access::kPoolKey, [this](const Prepare& request, const Caller& caller) {
      caller.reply(acceptor.prepare(request.step, request.slots, request.ballot));
    });
    node.rpc.serve<Accept>(Access::kPoolKey, [this](const Accept& request, const Caller& caller) {
      caller.reply(acceptor.accept(request.step, request.votes));
    });
  }

  Acceptor acceptor{4};
  Proposer proposer{node};
};

class SharedBallots : public ::testing::Test {
 protected:
  SharedBallots() {
    RunEntry entry{.declaration = {.id = step.run},
                   .ledger = {.number = 1, .kind = EpochKind::kOpen, .id = ConfigId{1}}};
    for (size_t i = 0; i < 3; ++i) entry.ledger.members.push_back(members.emplace_back(world, i).node.self);
    for (BareMember& member : members)
      member.node.directory.apply({true, 1, {{keys::run(step.run), serialize(entry)}}});
  }
  ~SharedBallots() override { world.scheduler.stop(); }

  Decision prepare_at(size_t helper, const Digest& digest) {
    Decisions decisions;
    const std::vector<Proposal> one{{.own = digest}};
    BareMember& member = members[helper];
    const auto ask = [&]() -> Task<> {
      decisions = co_await member.proposer.propose(step, one, member.node.loop.now() + 1s);
    };
    Scope scope;
    scope.spawn(ask());
    world.scheduler.run_for(2s);
    return decisions.at(0).value();
  }

  const StepName step{{"jet", "0"}, 0};
  const Digest ours{1, 1};
  const Digest theirs{2, 2};
  testing::Surroundings world;
  std::deque<BareMember> members;
};

TEST_F(SharedBallots, AreTheSameOnlyForTheSameDigests) {
  const Ballot first = prepare_at(0, ours).binding.ballot;
  EXPECT_EQ(prepare_at(1, ours).binding.ballot, first);
  EXPECT_GT(prepare_at(0, theirs).binding.ballot, first);
}

TEST_F(SharedBallots, NeverCarryAVoteThatOnlyTheSecondHelperFinds) {
  const Binding first = prepare_at(0, ours).binding;
  ASSERT_EQ(first.digest, ours);
  // As if this member had not answered the first, and another does not answer the second.
  members[2].acceptor.load({.votes = {{.ballot = {0, Incarnation{1}, 1}, .digest = theirs}}});
  members[0].network.close_all();
  members[0].process.kill();
  const Decision second = prepare_at(1, ours);
  EXPECT_EQ(second.kind, Decision::Kind::kChosen);
  EXPECT_EQ(second.binding.digest, theirs);
  EXPECT_GT(second.binding.ballot, first.ballot);
}

// The simulation hardly ever has two proposers find different votes in one round.
TEST_F(SharedBallots, GiveWayToOnesThatNoOtherAttemptCanHave) {
  for (BareMember& member : members)
    member.acceptor.load({.votes = {{.ballot = {0, Incarnation{1}, 1}, .digest = theirs}}});
  std::set<Ballot> in_one_round;
  for (const size_t helper : {0, 0, 1}) {
    Ballot ballot = prepare_at(helper, ours).binding.ballot;
    ballot.round = 1;
    EXPECT_TRUE(in_one_round.insert(ballot).second);
  }
}

}  // namespace
}  // namespace tp
