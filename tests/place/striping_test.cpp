#include "common/format/record.hpp"
#include "place/scripted_pool.hpp"
#include "rank/uplink/waitlist.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class Stripes : public test::ScriptedPool {
 protected:
  using Slots = std::set<Slot>;

  Stripes() {
    start_domains(8);
    waitlist.note_view();
    waitlist.lacks_a_rank = [this](auto&&...) { return lacks_a_rank; };
  }

  // Slots count up from 0.
  void submit(uint64_t kilobytes, bool is_ready = true) {
    const auto slot = static_cast<Slot>(blocks.size());
    std::string bytes(encode_record({}).front().text());
    bytes.resize((kilobytes << 10U) + slot);
    Waitlist::Block& block = blocks.emplace_back(Waitlist::Block{
        {{"jet", "0"}, 8}, 0, {.slot = slot}, false, bytes.size(), loop.now(), slot, slot, [] {}});
    waitlist.add(block);
    if (is_ready) waitlist.supply(block, Buffer(std::move(bytes)));
  }

  // The helpers take all that is offered, at once. A receipt's signature is its record's slot.
  void serve() {
    for (int idle = 0; idle < 3; ++idle) {
      waitlist.pump();
      loop.run_for(0ms);
      for (; served < offers.size(); idle = 0) answer(offers[served++]);
    }
  }

  void answer(const Offer& offer) {
    if (offer.to == hung) return offer.caller.reply(PieceAnswer{.not_now_ms = as_ms(kIdleTime)});
    const auto domain = static_cast<uint32_t>(std::stoi(offer.to));
    PieceAnswer answer{.domain = domain};
    for (const uint64_t size : offer.piece.records)
      answer.blocks.push_back(
          PerBlock<Receipts>::of(Receipts{{.disk = domain, .signature = size % 1024, .failures = failures}}));
    if (!offer.piece.stripe.empty()) {
      answer.blocks.pop_back();
      std::set<uint64_t> disks{domain};
      parities.emplace_back();
      for (const Receipt& receipt : offer.piece.stripe) {
        EXPECT_TRUE(disks.insert(receipt.disk).second);
        parities.back().insert(receipt.signature);
      }
    }
    offer.caller.reply(answer);
  }

  [[nodiscard]] int64_t placed() const {
    return std::ranges::count_if(blocks, [](const Waitlist::Block& block) { return !block.placed->empty(); });
  }

  Waitlist waitlist{loop, placer, kLeastStripedBytes};
  std::deque<Waitlist::Block> blocks;
  bool lacks_a_rank = false;
  uint32_t failures = 1;  // As the helpers know it.
  Address hung;           // Its credit is used up.
  size_t served = 0;
  std::vector<Slots> parities;
};

TEST_F(Stripes, RecordsOfLikeSizesShareTheirParity) {
  for (int i = 0; i < 12; ++i) submit(i % 2 == 0 ? 70 : 40);
  serve();
  EXPECT_THAT(parities, ElementsAre(Slots{1, 3, 5, 7, 9, 11}, Slots{0, 2, 4, 6, 8, 10}));
  EXPECT_EQ(offers.size(), 14);
  EXPECT_EQ(placed(), 12);
}

TEST_F(Stripes, OneLeavesADomainThatIsWellToHedgeTo) {
  for (const char* helper : {"2", "4", "6"}) routes.note_failed(helper, loop.now());
  for (int i = 0; i < 6; ++i) submit(100);
  serve();
  EXPECT_THAT(parities, ElementsAre(Slots{0, 1, 2}, Slots{3, 4, 5}));
}

TEST_F(Stripes, TwoFailuresTakeTwoParitiesAndAllOfFiveDomains) {
  start_domains(5);
  routes.note_failures(2);
  for (int i = 0; i < 3; ++i) submit(100);
  serve();
  EXPECT_THAT(parities, ElementsAre(Slots{0, 1, 2}, Slots{0, 1, 2}));
  EXPECT_EQ(offers.back().piece.parity_row, 1);
  EXPECT_EQ(placed(), 3);
}

TEST_F(Stripes, OneThatNeedsEveryDomainDoesNotWaitForAHungDisk) {
  start_domains(5);
  routes.note_failures(2);
  hung = "3";
  for (int i = 0; i < 3; ++i) submit(100);
  for (const Instant end = loop.now() + kMostLate; loop.now() < end; loop.run_for(1ms)) serve();
  EXPECT_EQ(placed(), 3);
}

TEST_F(Stripes, OneWhoseLastRecordIsLateStillGetsItsParity) {
  for (uint32_t helper = 0; helper < 8; ++helper) {  // In such an overload, nobody is late.
    for (const auto wait : {Routes::Wait::kBytes, Routes::Wait::kArrival})
      routes.note_wait(wait, std::to_string(helper), kStagedLasts, loop.now());
  }
  for (int i = 0; i < 2; ++i) submit(100);
  waitlist.pump();
  ASSERT_EQ(offers.size(), 2);
  loop.run_for(kLeastLate / 2);
  answer(offers[served++]);
  routes.note_wait(Routes::Wait::kBytes, offers.front().to, kStagedLasts, loop.now());
  loop.run_for(kStagedLasts + kQueueSlack);
  ASSERT_EQ(offers.size(), 2);
  serve();
  EXPECT_THAT(parities, ElementsAre(Slots{0, 1}));
}

TEST_F(Stripes, ASenderWithAStaleViewLearnsOfTwoFailuresFromAReceipt) {
  failures = 2;
  submit(1);
  serve();
  EXPECT_EQ(offers.size(), 3);
  EXPECT_EQ(placed(), 1);
}

TEST_F(Stripes, ALoneRecordGetsBothCopiesAtOnce) {
  lacks_a_rank = true;
  submit(100);
  waitlist.pump();
  EXPECT_EQ(offers.size(), 2);
}

TEST_F(Stripes, RanksThatComeOneByOneFillThemUntilTheLastHasCome) {
  for (int i = 0; i < 9; ++i) {
    lacks_a_rank = i < 8;
    submit(i % 2 == 0 ? 500 : 50);
    serve();
    if (lacks_a_rank) loop.run_for(kLongestGap / 2);
  }
  EXPECT_THAT(parities, UnorderedElementsAre(Slots{1, 3, 5, 7}, Slots{2, 4, 6, 8}));
  EXPECT_EQ(placed(), 9);
}

TEST_F(Stripes, OneWaitsOnlyAGapForARankThatIsLate) {
  lacks_a_rank = true;
  for (int i = 0; i < 3; ++i) submit(100);
  serve();
  EXPECT_THAT(parities, IsEmpty());
  EXPECT_EQ(waitlist.next_pump(), loop.now() + kLongestGap);
  loop.run_for(kLongestGap);
  serve();
  EXPECT_EQ(placed(), 3);
  EXPECT_EQ(waitlist.next_pump(), Instant::max());
}

TEST_F(Stripes, ARecordWhoseFellowsRankIsPausedGetsASecondCopy) {
  submit(100);
  submit(100, false);
  serve();
  loop.run_for(kCreditLife);
  serve();
  EXPECT_EQ(offers.size(), 2);
  EXPECT_EQ(placed(), 1);
}

}  // namespace
}  // namespace tp
