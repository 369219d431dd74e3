// A helper's answers to offers, when its ledger's members say nothing.
#include <gmock/gmock.h>

#include "publish/holder.hpp"
#include "stage/intake.hpp"

namespace tp::testing {
namespace {

class Offering : public ::testing::Test {
 protected:
  Offering() {
    const RunEntry run{.declaration = declaration,
                       .ledger = {ConfigId{1}, 1, {silent.node.self, silent.node.self}}};
    KvUpdate update{.reset = true, .revision = 1, .changes = {{keys::run(declaration.id), serialize(run)}}};
    for (const Identity& one : {helper.node.self, partner.node.self}) {
      update.changes.push_back({keys::helper(one.id), serialize(HelperEntry{one})});
      update.changes.push_back({keys::alive(one.incarnation), one.id});
    }
    helper.node.directory.apply(update);
  }

  // Or the nodes that are destroyed last would still send to the others.
  void TearDown() override { world.scheduler.stop(); }

  [[nodiscard]] Offer offer_of(Slot slot) const {
    const Box box{{slot, 0, 0}, {1, 1, 4}};
    const std::array digests{digest_of(values.span())};
    return {.block = {declaration.id, 0, slot},
            .digest = block_digest(box, digests),
            .box = box,
            .hold_ms = 60'000,
            .patience_ms = 150};
  }

  // The answer, if it comes within a second.
  Inbox<Result<OfferReply>> send(const Offer& offer, const Buffer& payload) {
    const Inbox<Result<OfferReply>> answer(rank.process);
    rank.node.rpc.call(rank.node.peers.link(helper.node.self.address), offer,
                       {.patience = 1s, .payload = {payload}}, answer.sink());
    return answer;
  }

  Result<OfferReply> await(const Inbox<Result<OfferReply>>& answer) {
    std::optional<Result<OfferReply>> got;
    Scope scope;
    scope.spawn(keep(answer, got));
    world.scheduler.run_for(2s);
    return got.value();
  }
  static Task<> keep(Inbox<Result<OfferReply>> answer, std::optional<Result<OfferReply>>& got) {
    got = co_await answer;
  }

  void expect_refusal(const Offer& offer, const Buffer& payload, const std::string& why) {
    const Result<OfferReply> reply = await(send(offer, payload));
    ASSERT_FALSE(reply);
    EXPECT_EQ(reply.error().code, Code::kInvalid);
    EXPECT_THAT(reply.error().message, ::testing::HasSubstr(why));
  }

  Surroundings world;
  Declaration declaration =
      normalize({{"sim", "0"}, 0, 1, {{.name = "f", .shape = {8, 1, 4}, .blocks = 8}}}).value();
  Buffer values{std::string(4 * size_of(declaration.fields[0].dtype), '\0')};
  Holder helper{world, 0};
  Holder partner{world, 1};
  Holder silent{world, 2};
  Holder rank{world, 3};
  sim::Undo paused = silent.process.pause();
  Proposer proposer{helper.node};
  Copier copier{helper.node, helper.depot};
  Copier partners_copier{partner.node, partner.depot};
  Intake intake{helper.node, helper.depot, copier, proposer, {}};
};

TEST_F(Offering, TheQueueMovesOnWhenPrepareRoundsAreGivenUpAndTheirRanksSayNoMore) {
  const auto at_once = static_cast<Slot>(intake.block_limit());
  for (Slot slot = 0; slot < at_once; ++slot) send(offer_of(slot), values);
  const Result<OfferReply> reply = await(send(offer_of(at_once), values));
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(reply->admission, Admission::kGranted);
}

TEST_F(Offering, ALongAddressIsRefused) {
  Offer offer = offer_of(0);
  offer.left = std::string(kMiB, 'x');
  expect_refusal(offer, values, "address");
}

TEST_F(Offering, ValuesThatDoNotFitTheBoxAreRefused) {
  Offer offer = offer_of(0);
  offer.box.extent = {};
  expect_refusal(offer, values, "values");
  expect_refusal(offer_of(0), Buffer(std::string(kMiB, '\0')), "values");
}

}  // namespace
}  // namespace tp::testing
