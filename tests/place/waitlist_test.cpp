#include "rank/uplink/waitlist.hpp"

#include "place/scripted_pool.hpp"

namespace tp {
namespace {

using testing::ElementsAre;

class Waiting : public test::ScriptedPool {
 protected:
  Waiting() {
    start_helpers({"a", "b", "c"});
    waitlist.note_view();
  }

  // A raw block, so that it has one copy, from a rank of its own.
  Waitlist::Block& add(const char* run, StepIndex step, Slot slot, uint64_t size) {
    const uint64_t serial = blocks.size();
    Waitlist::Block& block = blocks.emplace_back(
        Waitlist::Block{{{run, "0"}, 8}, step, {.slot = slot}, true, size, loop.now(), serial, serial});
    block.fetch = [this, slot] { fetched.push_back(slot); };
    waitlist.add(block);
    return block;
  }
  Waitlist::Block& add_ready(const char* run, StepIndex step, Slot slot, uint64_t size = 10) {
    Waitlist::Block& block = add(run, step, slot, size);
    waitlist.supply(block, Buffer(std::string(size, 'x')));
    return block;
  }
  // "jet 4: 0 1" for each piece that has been offered.
  std::vector<std::string> pieces() {
    waitlist.pump();
    std::vector<std::string> all;
    for (const Offer& offer : offers) {
      std::string& text =
          all.emplace_back(fmt::format("{} {}:", offer.piece.step.run.name, offer.piece.step.step));
      for (const RawBlock& block : offer.piece.raw) text += fmt::format(" {}", block.slot);
    }
    return all;
  }

  Waitlist waitlist{loop, placer, UINT64_MAX};
  std::deque<Waitlist::Block> blocks;
  std::vector<Slot> fetched;
};

TEST_F(Waiting, APieceHasWhatIsReadyOfTheLowestStepAndEachSlotOnce) {
  add_ready("jet", 5, 0);
  for (const Slot slot : {0, 1, 1, 2}) add_ready("jet", 4, slot);
  add("jet", 4, 3, 10);
  EXPECT_THAT(pieces(), ElementsAre("jet 4: 0 1 2", "jet 4: 1", "jet 5: 0"));
}

class WaitingRecords : public Waiting {
 protected:
  void add_record(Slot slot, uint64_t size, bool is_ready = true) {
    const uint64_t serial = blocks.size();
    Waitlist::Block& block = blocks.emplace_back(Waitlist::Block{
        {{"jet", "0"}, 8}, 0, {.slot = slot}, false, size, loop.now(), serial, serial, [] {}});
    block.shrink = [this, slot](bool /*has_left*/) { asked_to_shrink.push_back(slot); };
    waitlist.add(block);
    if (is_ready) waitlist.supply(block, Buffer(std::string(size, 'x')));
    waitlist.pump();
  }

  std::vector<Slot> asked_to_shrink;
};

TEST_F(WaitingRecords, OnlyLargeOnesThatWaitForTheLinkAreAskedToShrinkAndOnlyOnce) {
  add_record(0, kPieceBytes);
  add_record(1, kPieceBytes);
  add_record(2, 100);
  add_record(3, kPieceBytes, false);
  add_ready("jet", 0, 4, kPieceBytes);
  waitlist.pump();
  EXPECT_THAT(asked_to_shrink, ElementsAre(1, 3));
}

TEST_F(WaitingRecords, RanksThatShareACoreAreAskedToShrinkOnlyInALongerBacklog) {
  waitlist.note_ranks_for_a_core(3 * kPieceBytes / placer.window());
  for (const Slot slot : {0, 1, 2, 3}) add_record(slot, kPieceBytes);
  EXPECT_THAT(asked_to_shrink, ElementsAre());
  add_record(4, kPieceBytes);
  EXPECT_THAT(asked_to_shrink, testing::UnorderedElementsAre(1, 2, 3, 4));
}

TEST(Pace, OutlastsThePauseBetweenBurstsButNotALinkThatHasBecomeSlow) {
  Pace pace;
  Instant now = Instant() + 1h;
  pace.note(now, 10, true);
  pace.note(now += 30ms, 5000, false);
  EXPECT_EQ(pace.note(now += 1min, 10, true), 5000);
  EXPECT_EQ(pace.note(now += 90ms, 20, true), 5000);
  EXPECT_EQ(pace.note(now += 110ms, 20, true), 20);
}

TEST_F(WaitingRecords, ASmallerOneReplacesOneThatIsReadyAndALargerOneDoesNot) {
  for (const Slot slot : {0, 1}) add_record(slot, kPieceBytes);
  for (const size_t size : {500, 600}) waitlist.supply(blocks[1], Buffer(std::string(size, 'x')));
  waitlist.remove(blocks[0]);
  waitlist.pump();
  EXPECT_THAT(offers.back().piece.records, ElementsAre(500));
}

TEST_F(WaitingRecords, OneThatLeavesAloneAndSlowlyShrinksAndStartsAgain) {
  add_record(0, kPieceBytes);
  for (const size_t copy : {0, 1}) offers[copy].caller.report_progress(0);
  EXPECT_THAT(asked_to_shrink, ElementsAre());
  ASSERT_EQ(waitlist.next_pump(), loop.now() + kQueueSlack);
  loop.run_for(kQueueSlack);
  waitlist.pump();
  EXPECT_THAT(asked_to_shrink, ElementsAre(0));
  waitlist.supply(blocks[0], Buffer(std::string(kPieceBytes / 2, 'x')));
  waitlist.pump();
  ASSERT_EQ(offers.size(), 4);
  EXPECT_THAT(offers.back().piece.records, ElementsAre(kPieceBytes / 2));
  EXPECT_EQ(placer.held_bytes(), kPieceBytes / 2);
}

TEST_F(WaitingRecords, OneWithACopyThatIsWellOnItsWayGoesOn) {
  add_record(0, kPieceBytes);
  for (const uint64_t arrived : {uint64_t{0}, kChunkBytes, 3 * kChunkBytes})
    offers[0].caller.report_progress(arrived);
  loop.run_for(kQueueSlack);
  waitlist.pump();
  EXPECT_THAT(asked_to_shrink, ElementsAre());
  waitlist.supply(blocks[0], Buffer(std::string(kPieceBytes / 2, 'x')));
  waitlist.pump();
  EXPECT_EQ(offers.size(), 2);
}

TEST_F(Waiting, RunsTakeTurnsAndTheRestWaitsForTheWindow) {
  for (const Slot slot : {0, 1, 2}) add_ready("flame", 0, slot, kPieceBytes);
  add_ready("jet", 9, 0, kPieceBytes);
  EXPECT_THAT(pieces(), ElementsAre("flame 0: 0", "jet 9: 0"));
}

TEST_F(Waiting, ARunWithNothingUnderWayPassesOneThatHasTheWholeWindow) {
  for (const Slot slot : {0, 1, 2}) add_ready("flame", 0, slot, kPieceBytes);
  ASSERT_THAT(pieces(), ElementsAre("flame 0: 0", "flame 0: 1"));
  add_ready("jet", 9, 0);
  EXPECT_THAT(pieces(), ElementsAre("flame 0: 0", "flame 0: 1", "jet 9: 0"));
}

TEST_F(Waiting, AWithdrawnBlockIsNotSentAndAPieceEndsWithItsLastBlock) {
  for (const Slot slot : {0, 1, 2}) add_ready("jet", 0, slot);
  waitlist.remove(blocks[1]);
  EXPECT_THAT(pieces(), ElementsAre("jet 0: 0 2"));
  waitlist.remove(blocks[0]);
  EXPECT_GT(placer.held_bytes(), 0);
  waitlist.remove(blocks[2]);
  EXPECT_EQ(placer.held_bytes(), 0);
}

TEST_F(Waiting, RoomThatARankDoesNotUseGoesToTheNext) {
  for (const Slot slot : {0, 1}) add("jet", 0, slot, kMostHeldBytes);
  waitlist.pump();
  EXPECT_THAT(fetched, ElementsAre(0));
  loop.run_for(kCreditLife);
  waitlist.pump();
  EXPECT_THAT(fetched, ElementsAre(0, 1));
}

TEST_F(Waiting, ALargeBlockLeavesRoomForAPieceOfAnotherRun) {
  waitlist.supply(add("large", 0, 0, kMostHeldBytes), Buffer(std::string(kMostHeldBytes, 0)));
  for (const Slot slot : {1, 2}) add("small", 0, slot, kPieceBytes);
  waitlist.pump();
  EXPECT_THAT(fetched, ElementsAre(1));
  waitlist.supply(blocks[1], Buffer(std::string(kPieceBytes, 0)));
  EXPECT_THAT(pieces(), ElementsAre("large 0: 0", "small 0: 1"));
}

TEST_F(Waiting, BehindPausedRanksOnlyThoseThatShowLifeAreAsked) {
  for (const Slot slot : {0, 1, 2, 3}) add("jet", 0, slot, kMostHeldBytes);
  for (int round = 0; round < 4; ++round) {
    waitlist.pump();
    loop.run_for(kCreditLife);
  }
  EXPECT_THAT(fetched, ElementsAre(0, 1));
  blocks[3].heard = loop.now();
  waitlist.pump();
  EXPECT_THAT(fetched, ElementsAre(0, 1, 3));
}

TEST_F(Waiting, BytesOfAnotherSizeAreIgnored) {
  waitlist.supply(add("jet", 0, 0, 10), Buffer(std::string("short")));
  EXPECT_THAT(pieces(), ElementsAre());
  EXPECT_TRUE(waitlist.awaits_bytes(blocks[0]));
}

}  // namespace
}  // namespace tp
