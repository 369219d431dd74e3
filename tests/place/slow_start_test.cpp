// How a private uplink finds out what its link can take.
#include "place/scripted_pool.hpp"

namespace tp {
namespace {

using testing::Each;
using testing::Le;

class SlowStart : public test::ScriptedPool {
 protected:
  static constexpr uint64_t kSize = 8 * kPieceBytes;

  SlowStart() : ScriptedPool(true) { start_domains(4); }

  void place() {
    const Piece piece{.run = {{"jet", "0"}, 8},
                      .keys = {{}},
                      .records = {kSize},
                      .bytes = {Buffer(std::string(kSize, 'x'))},
                      .since = loop.now(),
                      .copies = 1};
    ticket = placer.place(piece, [this](const PieceReceipts& /*receipts*/) { is_placed = true; });
  }
  void learn_the_distance() {
    rpc.call(peers.link("0"), Ping{}, {kMemory}, [](const Result<NoReply>& /*answer*/) {});
    loop.run_for(1s);
  }

  void on_frame(const Address& to, const Frame& frame, const Caller& caller) override {
    const Instant then = loop.now() + (to == slow_helper ? kLeastLate : delay);
    if (frame.type == Ping::kType) loop.at(then, [caller] { caller.reply(NoReply{}); });
    if (frame.type == OfferPiece::kType) loop.at(then, [caller] { caller.report_progress(0); });
    if (frame.type != PiecePart::kType) return;
    const uint64_t arrived =
        deserialize<PiecePart>(frame.head.span())->offset + parts.emplace_back(total_size(frame.payload));
    loop.at(then, [arrived, offer = offers.back()] {
      offer.caller.report_progress(arrived);
      if (arrived == kSize) offer.caller.reply(PieceAnswer{2, 0, {PerBlock<Receipts>::of(Receipts(1))}});
    });
  }
  bool is_stuck(LinkId /*link*/, Duration /*time*/) override { return delay_is_on_the_wire; }

  Duration delay = 1ms;
  bool delay_is_on_the_wire = true;
  Address slow_helper;
  std::vector<uint64_t> parts;
  bool is_placed = false;
  Placer::Ticket ticket;
};

TEST_F(SlowStart, ItCostsThreeRoundTripsOnAnEmptyLink) {
  place();
  loop.run_for(kQueueSlack);
  ASSERT_TRUE(is_placed);
  EXPECT_EQ(parts[0], kLeastPartBytes);
  EXPECT_GE(parts[3], kChunkBytes);
}

TEST_F(SlowStart, PartsStaySmallOnAFullLinkAndAreNotTakenBack) {
  learn_the_distance();
  delay = kLeastLate;
  place();
  loop.run_for(5s);
  EXPECT_THAT(parts, Each(Le(4 * kLeastPartBytes)));
  EXPECT_EQ(offers.size(), 3);
}

TEST_F(SlowStart, AHelperWhoseLinkStaysFullIsLeftOnceTheSendersIsEmpty) {
  learn_the_distance();
  delay = kLeastLate;
  place();
  loop.run_for(2s);
  slow_helper = offers.back().to;
  delay = 1ms;
  loop.run_for(1500ms);
  EXPECT_TRUE(is_placed);
}

TEST_F(SlowStart, NeitherDistanceNorBusyHelpersPassForAFullLink) {
  for (const bool is_far : {true, false}) {
    delay = is_far ? 120ms : 1ms;
    learn_the_distance();
    delay = 120ms;
    delay_is_on_the_wire = is_far;
    parts.clear();
    place();
    loop.run_for(1s);
    EXPECT_GE(std::ranges::max(parts), kChunkBytes);
    loop.run_for(kLongestRest);
  }
}

}  // namespace
}  // namespace tp
