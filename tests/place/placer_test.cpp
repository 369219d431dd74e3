#include "place/scripted_pool.hpp"

namespace tp {
namespace {

class Placing : public test::ScriptedPool {
 protected:
  Placing() {
    start_helpers({"a", "b", "c"});
    const Piece piece{.run = {{"jet", "0"}, 8},
                      .keys = {{}},
                      .records = {4},
                      .bytes = {Buffer(std::string("four"))},
                      .since = loop.now(),
                      .copies = 1};
    ticket = placer.place(piece, [](const PieceReceipts& /*receipts*/) {});
  }
  // How long the sender waits for the newest offer's helper.
  Duration patience() {
    const Instant began = loop.now();
    for (const size_t before = offers.size(); offers.size() == before;) loop.run_for(1ms);
    return loop.now() - began;
  }

  Placer::Ticket ticket;
};

TEST_F(Placing, APieceThatNobodyAnswersGetsEverMoreTime) {
  for (int hedge = 0; hedge < 5; ++hedge) patience();
  EXPECT_GT(patience(), 8 * kMostLate);
}

TEST_F(Placing, AnOldViewOfHelpersThatHaveLeftCostsLittle) {
  std::vector<Address> helpers(100);
  for (size_t i = 0; i < helpers.size(); ++i) helpers[i] = std::to_string(i);
  start_helpers(helpers);
  const Instant began = loop.now();
  for (size_t refused = 0; refused < helpers.size(); ++refused) {
    offers.back().caller.refuse({Code::kUnavailable, "the helper is draining"});
    patience();
  }
  EXPECT_LT(loop.now() - began, kMostLate);
}

TEST_F(Placing, SlowHelpersEarnADeadOneNoTime) {
  patience();
  Duration slow{0};
  for (int hedge = 0; hedge < 5; ++hedge) {
    offers.back().caller.report_progress(0);
    slow = patience();
  }
  EXPECT_GT(slow, 8 * kMostLate);
  EXPECT_LE(patience(), 2 * kMostLate + kQueueSlack);
}

}  // namespace
}  // namespace tp
