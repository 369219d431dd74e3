// A part that moves while it is sought is not lost.
#include "helper/core/part_desk.hpp"

#include "helper/core/block_search.hpp"
#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

// The part's holders are gone. Helper 0 searches, and each test says what helper 1 lists.
class FindingAPart : public ::testing::Test {
 protected:
  using Listing = std::function<Result<ListHeld::Reply>(int round)>;

  FindParts::Reply find(const Listing& listing) {
    int rounds = 0;
    node.rpc.serve<ListHeld>(Access::kPoolKey, [this](const ListHeld& /*question*/, const Caller& caller) {
      caller.reply(nothing);
    });
    pool.holders[1].node.rpc.serve<ListHeld>(
        Access::kPoolKey,
        [&](const ListHeld& /*question*/, const Caller& caller) { caller.reply(listing(++rounds)); });
    Result<FindParts::Reply> found = fail(Code::kTimeout, "no answer");
    node.rpc.call(node.peers.link(node.self.address),
                  FindParts{{writer.id(), 0}, {{key, {Incarnation{100}, Incarnation{101}}}}},
                  {.patience = 10s}, [&](Result<FindParts::Reply> reply) { found = std::move(reply); });
    pool.wait(10s);
    return found.value();
  }

  HolderPool pool{"ab"};
  Node& node = pool.holders[0].node;
  Presence presence{node, pool.holders[0].depot.forwarding_notes()};
  PartDesk desk{node, presence,
                [](const RunId& /*run*/, const Principal& /*principal*/) { return RunRef(); }};
  RunWriter writer{pool.world.files,
                   {{"sim", "0", RunUid{7}}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 1}}}};
  Record part = writer.record(0, 0, 1);
  RecordKey key{part.header.slot, part.header.digest};
  ListHeld::Reply nothing = ListHeld::Reply(1);
};

TEST_F(FindingAPart, OneThatIsNowhereIsLost) {
  EXPECT_THAT(find([&](int /*round*/) { return nothing; }).lost, ::testing::ElementsAre(key));
}

TEST_F(FindingAPart, OneThatIsStoredJustBeforeItsHolderAnswersIsNotLost) {
  const FindParts::Reply found = find([&](int round) {
    if (round == 2) writer.pack("late.pack", {part});
    return nothing;
  });
  EXPECT_THAT(found.lost, ::testing::IsEmpty());
}

TEST_F(FindingAPart, ARoundThatAHelperDidNotAnswerIsNotOneOfTheTwo) {
  const FindParts::Reply found = find([&](int round) -> Result<ListHeld::Reply> {
    if (round == 1) return fail(Code::kUnavailable, "the helper is reading its disk");
    return round == 2 ? nothing : ListHeld::Reply{{key}};
  });
  EXPECT_THAT(found.lost, ::testing::IsEmpty());
  EXPECT_EQ(found.held.size(), 1U);
}

}  // namespace
}  // namespace tp::testing
