#include "helper/ledger/recent_digests.hpp"

#include <gtest/gtest.h>

#include "helper/ledger/messages.hpp"
#include "publish/fake_node.hpp"

namespace tp::testing {
namespace {

class AfterATakeOver : public ::testing::Test {
 protected:
  AfterATakeOver() {
    RunEntry entry;
    entry.declaration.id = step.run;
    entry.ledger.number = 1;
    node.directory.learn(entry);
    digests.note(step, blocks);
    EXPECT_TRUE(is_recalled());
    digests.note_take_over();
  }

  bool is_recalled() {
    world.scheduler.run_for(2s);
    Result<Recall::Reply> reply = fail(Code::kTimeout, "no answer");
    node.rpc.call(node.peers.link(node.self.address), Recall{step, {0}}, {},
                  [&](auto answer) { reply = std::move(answer); });
    world.scheduler.run_for(2s);
    EXPECT_TRUE(reply);
    return reply && !reply->empty();
  }

  const StepName step{{"jet", "r", RunUid{7}}, 3};
  const std::vector<BlockDigest> blocks{{0, {}}};
  Surroundings world;
  FakeNode helper{world, 0};
  Node& node = helper.node;
  RecentDigests digests{node};
};

TEST_F(AfterATakeOver, NoEarlierStepIsRecalled) { EXPECT_FALSE(is_recalled()); }

TEST_F(AfterATakeOver, LateNewsOfAStepThatTheStoreLacksIsNotRemembered) {
  digests.note(step, blocks);
  digests.note_latest(step, {});
  EXPECT_FALSE(is_recalled());
}

TEST_F(AfterATakeOver, AStepThatTheStoreHasIsRemembered) {
  ASSERT_TRUE(world.files.put(layout::manifest(step.run, step.step), {}));
  digests.note(step, blocks);
  EXPECT_TRUE(is_recalled());
}

TEST_F(AfterATakeOver, ALookThatAnotherTakeOverOvertakesDoesNotCount) {
  ASSERT_TRUE(world.files.put(layout::manifest(step.run, step.step), {}));
  digests.note(step, blocks);
  digests.note_take_over();
  EXPECT_FALSE(is_recalled());
}

}  // namespace
}  // namespace tp::testing
