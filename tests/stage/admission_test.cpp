#include <gmock/gmock.h>

#include "protocol/send.hpp"
#include "stage/balancer.hpp"
#include "stage/block_limit.hpp"

namespace tp {
namespace {

constexpr uint64_t kBlock = 8 << 20;
constexpr size_t kPool = 16;
constexpr Instant kStart = Instant() + 1h;

// One helper's queue, which serves a block every 100 ms.
class Line {
 public:
  void arrive(const std::string& name, size_t blocks_here, StepIndex step = 0, Duration waited = 0ms) {
    for (size_t i = 0; i < blocks_here; ++i) {
      const OfferQueue::Entry entry{step, now_ - waited, names_.size(), kBlock};
      names_.push_back(name);
      queue_.add({name, "0"}, static_cast<double>(sizes.at(name) * kPool * kBlock), entry, now_);
    }
  }

  std::vector<std::string> serve(size_t blocks) {
    std::vector<std::string> served;
    while (served.size() < blocks && !queue_.empty()) {
      const OfferQueue::Entry entry = *queue_.first([](const auto& /*entry*/) { return true; });
      const RunId run{served.emplace_back(names_[entry.id]), "0"};
      queue_.charge(run, static_cast<double>(kBlock * kPool), now_);
      queue_.remove(run, entry);
      now_ += 100ms;
    }
    return served;
  }

  std::map<std::string, size_t> sizes{{"a", 4}, {"b", 4}, {"c", 4}, {"d", 4}, {"big", 80}};

 private:
  OfferQueue queue_;
  std::vector<std::string> names_;
  Instant now_ = kStart;
};

std::vector<std::string> turns(std::vector<std::string> served) {
  served.erase(std::unique(served.begin(), served.end()), served.end());
  return served;
}

TEST(OfferQueue, HelpersServeWholeStepsInOneOrderHoweverTheyArrive) {
  Line forward;
  Line backward;
  for (const char* name : {"a", "b", "c", "d"}) forward.arrive(name, 4);
  for (const char* name : {"d", "c", "b", "a"}) backward.arrive(name, 4);
  const std::vector<std::string> order = turns(forward.serve(16));
  EXPECT_EQ(order.size(), 4U);
  EXPECT_EQ(turns(backward.serve(16)), order);
}

TEST(OfferQueue, ARankThatComesLateFromAnotherHelperKeepsItsPlace) {
  Line all;
  for (const char* name : {"a", "b", "c", "d"}) all.arrive(name, 4);
  const std::vector<std::string> order = turns(all.serve(16));
  Line line;
  for (size_t i = 1; i < order.size(); ++i) line.arrive(order[i], 4);
  line.serve(9);
  line.arrive(order[0], 1, 0, 900ms);
  EXPECT_EQ(line.serve(1).front(), order[0]);
}

TEST(OfferQueue, ASmallRunPassesABigOneAtAnyPointOfItsStep) {
  for (const size_t served : {1, 40, 79}) {
    Line line;
    line.arrive("big", 80);
    line.arrive("big", 80, 1);
    line.serve(served);
    line.arrive("a", 4);
    EXPECT_THAT(line.serve(4), testing::Each("a")) << served;
  }
}

TEST(OfferQueue, ManySmallStepsDoNotStarveABigOne) {
  Line line;
  line.arrive("big", 80);
  for (StepIndex step = 0; step < 200; ++step) line.arrive("a", 4, step);
  EXPECT_EQ(std::ranges::count(line.serve(240), "big"), 80);
}

TEST(OfferQueue, TheBytesAheadOfARunFollowEachArrivalAndDeparture) {
  OfferQueue queue;
  const RunId small{"small", "0"};
  const RunId large{"large", "0"};
  const OfferQueue::Entry passing{0, kStart, 2, 10};
  queue.add(large, 1e9, {0, kStart, 1, 500}, kStart);
  EXPECT_EQ(queue.bytes_ahead(large), 500U);
  queue.add(small, 1e3, passing, kStart);
  EXPECT_EQ(queue.bytes_ahead(small), 10U);
  EXPECT_EQ(queue.bytes_ahead(large), 510U);
  queue.remove(small, passing);
  EXPECT_EQ(queue.bytes_ahead(large), 500U);
}

TEST(PeerQueues, AShortOrYoungQueueEarnsNoGrace) {
  PeerQueues peers;
  peers.note(kStart, 300ms, 100ms);
  peers.note(kStart, 100ms, 60s);
  EXPECT_EQ(peers.grace_ms(kStart, 0ms), 0U);
}

TEST(PeerQueues, GraceCoversThePauseAndRunsOutSoonAfterTheOthersAreFree) {
  PeerQueues peers;
  peers.note(kStart, 2s, 4s);
  peers.note(kStart, 1s, 100ms);
  EXPECT_EQ(peers.grace_ms(kStart, 3s), 4500U);
  EXPECT_EQ(peers.grace_ms(kStart + 2s, 0ms), 750U);
  EXPECT_EQ(peers.grace_ms(kStart + 3s, 0ms), 0U);
}

TEST(PeerQueues, APauseCarriesGraceNoFurtherPastTheOthersEnd) {
  PeerQueues peers;
  peers.note(kStart, 3s, 4s);
  const Duration pause = peers.longest_pause(kStart);
  EXPECT_GT(pause, 3s);
  EXPECT_EQ(peers.grace_ms(kStart, pause), 4750U);
}

TEST(PeerQueues, LateNewsCountsOnlyForWhatIsLeftOfItsQueue) {
  PeerQueues peers;
  peers.note(kStart, 3s, 2s, 3s);
  EXPECT_EQ(peers.grace_ms(kStart, 0ms), 0U);
  peers.note(kStart, 3s, 2s, 1600ms);
  EXPECT_EQ(peers.grace_ms(kStart, 0ms), 950U);
}

TEST(PeerQueues, ASharedHoldEarnsGraceForTwoSecondsAndShortensNoLongerQueue) {
  PeerQueues peers;
  peers.note_shared_hold(kStart);
  EXPECT_EQ(peers.grace_ms(kStart, 0ms), 1500U);
  EXPECT_EQ(peers.grace_ms(kStart + 2s, 0ms), 750U);
  EXPECT_EQ(peers.grace_ms(kStart + 3s, 0ms), 0U);
  peers.note(kStart, 5s, 10s);
  peers.note_shared_hold(kStart);
  EXPECT_EQ(peers.grace_ms(kStart + 5s, 0ms), 750U);
}

TEST(Lateness, IsMeasuredFromEachSendersQuickestMessage) {
  Lateness lateness;
  EXPECT_EQ(lateness.measure(Incarnation{1}, 500h, kStart + 1s), 0ms);
  EXPECT_EQ(lateness.measure(Incarnation{1}, 500h + 1s, kStart + 1s), 0ms);
  EXPECT_EQ(lateness.measure(Incarnation{2}, 7s, kStart + 1s), 0ms);
  EXPECT_NEAR(to_seconds(lateness.measure(Incarnation{1}, 500h + 2s, kStart + 4s)), 2, 0.02);
}

TEST(Lateness, ClocksThatDriftApartMakeNoMessageLate) {
  Lateness lateness;
  for (Duration time = 1s; time < 10h; time += 30s)
    ASSERT_EQ(lateness.measure(Incarnation{1}, time - time / 1000, kStart + time), 0ms);
}

TEST(Pace, ACopyLagsOnlyIfNeitherDiskNorPoolNorSizeExplainsIt) {
  Pace pace;
  EXPECT_TRUE(pace.lags(110ms, 5ms, 4096));
  EXPECT_FALSE(pace.lags(110ms, 60ms, 4096));
  EXPECT_FALSE(pace.lags(110ms, 5ms, 1 << 20));
  pace.note_round(100ms);
  EXPECT_FALSE(pace.lags(110ms, 5ms, 4096));
}

TEST(PeerQueues, AHelperOnASlowLinkGivesNoGraceBeyondTheOthersQueues) {
  const Instant now{1h};
  PeerQueues peers;
  peers.note(now, 2s, 1s);
  EXPECT_EQ(peers.grace_ms(now, 0ms), 1250U);
  peers.note_own_delay(now);
  EXPECT_EQ(peers.grace_ms(now, 0ms), 500U);
  EXPECT_EQ(peers.grace_ms(now + 600ms, 0ms), 0U);
}

TEST(WaitReport, ARankThatKnowsNoGraceStillReadsTheReason) {
  const uint64_t progress = WaitReport{Queued::kDisksBehind, 4500}.packed();
  EXPECT_EQ(static_cast<Queued>(progress), Queued::kDisksBehind);
  EXPECT_EQ(WaitReport::unpacked(progress).grace_ms, 4500U);
}

TEST(Senders, ASlowMachineIsHeldToOneLargeBlockAndOthersAreNot) {
  Senders senders;
  for (int i = 0; i < 4; ++i) {
    for (const uint64_t machine : {1, 2}) senders.open(machine, kBlock);
    EXPECT_EQ(senders.close(1, kBlock, 2s, kPool), 0ms);
    EXPECT_EQ(senders.close(2, kBlock, 10ms, kPool), 0ms);
  }
  EXPECT_TRUE(senders.has_room(1, kBlock));
  for (const uint64_t machine : {1, 2}) senders.open(machine, kBlock);
  EXPECT_FALSE(senders.has_room(1, kBlock));
  EXPECT_TRUE(senders.has_room(2, kBlock));
}

TEST(Senders, ASlowMachineIsHeldToOneSmallBlockUntilItIsQuickAgain) {
  constexpr uint64_t kSmall = 200'000;
  Senders senders;
  for (int i = 0; i < 4; ++i) senders.open(1, kSmall);
  for (int i = 0; i < 4; ++i) EXPECT_EQ(senders.close(1, kSmall, 1s, kPool), 0ms);
  EXPECT_TRUE(senders.has_room(1, kSmall));
  senders.open(1, kSmall);
  EXPECT_FALSE(senders.has_room(1, kSmall));
  EXPECT_EQ(senders.close(1, kSmall, 10ms, kPool), 0ms);
  senders.open(1, kSmall);
  EXPECT_TRUE(senders.has_room(1, kSmall));
}

TEST(Senders, OnlyALargePoolRestsASlowMachine) {
  Senders senders;
  const auto rest_after = [&senders](Duration took, size_t pool_size) {
    senders.open(1, kBlock);
    return senders.close(1, kBlock, took, pool_size);
  };
  EXPECT_EQ(rest_after(5s, 64), 0ms);
  EXPECT_EQ(rest_after(300ms, 512), 0ms);
  EXPECT_EQ(rest_after(500ms, 512), 800ms);
  EXPECT_EQ(rest_after(1min, 512), 2s);
  senders.open(1, kBlock);
  EXPECT_EQ(rest_after(1min, 512), 0ms);  // It still holds a grant.
}

TEST(Senders, OnlyTheMachineThatRestsHasNoRoom) {
  Senders senders;
  senders.set_resting(1, true);
  EXPECT_FALSE(senders.has_room(1, kBlock));
  EXPECT_TRUE(senders.has_room(3, kBlock));
  senders.set_resting(1, false);
  EXPECT_TRUE(senders.has_room(1, kBlock));
}

TEST(Senders, InALargePoolLargeBlocksAndSlowMachinesSoundTheLink) {
  Senders senders;
  EXPECT_FALSE(senders.needs_sounding(1, kBlock, 64));
  EXPECT_TRUE(senders.needs_sounding(1, kBlock, 65));
  EXPECT_FALSE(senders.needs_sounding(1, 200'000, 512));
  senders.open(1, 200'000);
  EXPECT_EQ(senders.close(1, 200'000, 1s, 512), 2s);
  EXPECT_TRUE(senders.needs_sounding(1, 200'000, 512));
}

TEST(Senders, AFullLinkRestsItsMachineOnceAndLongerInALargerPool) {
  Senders senders;
  for (const uint64_t machine : {1, 1, 2}) senders.open(machine, kBlock);
  EXPECT_EQ(senders.yield(1, kBlock, 100ms, 80, 50), 251ms);
  senders.set_resting(1, true);
  EXPECT_EQ(senders.yield(1, kBlock, 100ms, 80, 50), 0ms);
  EXPECT_EQ(senders.yield(2, kBlock, 1s, 512, 50), 1501ms);
}

TEST(Senders, RestsGrowUntilATransferIsQuick) {
  Senders senders;
  for (const Duration rest : {1501ms, 3001ms, 6001ms, 6001ms}) {
    senders.open(1, kBlock);
    EXPECT_EQ(senders.yield(1, kBlock, 1s, 512, 50), rest);
  }
  for (int i = 0; i < 2; ++i) senders.open(1, kBlock);
  EXPECT_EQ(senders.close(1, kBlock, 100ms, 512), 0ms);
  EXPECT_EQ(senders.yield(1, kBlock, 1s, 512, 50), 1501ms);
}

TEST(Senders, OnlyOtherMachinesTransfersExcuseALateSounding) {
  Senders senders;
  for (int i = 0; i < 3; ++i) senders.open(1, kBlock);
  EXPECT_EQ(senders.own_delay(1, kBlock, 8), 0ms);
  senders.open(2, kBlock);
  EXPECT_EQ(senders.own_delay(1, kBlock, 8), 40ms);
  EXPECT_EQ(senders.own_delay(2, kBlock, 128), 150ms);
}

TEST(Window, SlowRanksDoNotShrinkItBelowTwoLargeBlocks) {
  Window window;
  window.measure(kStart, false, 0);
  window.measure(kStart + 10s, true, 1);
  window.open(kBlock);
  EXPECT_TRUE(window.has_room(kBlock));
  window.open(kBlock);
  EXPECT_FALSE(window.has_room(kBlock));
}

TEST(Pace, TellsASlowDiskFromABusyPool) {
  Pace slow_disk;
  Pace busy_pool;
  for (int i = 0; i < 16; ++i) {
    slow_disk.note_round(1ms);
    busy_pool.note_round(80ms);
    for (Pace* pace : {&slow_disk, &busy_pool}) pace->note_copy(100ms);
  }
  EXPECT_TRUE(slow_disk.waits_for_disks());
  EXPECT_FALSE(busy_pool.waits_for_disks());
  EXPECT_LT(slow_disk.hedge_time(), 250ms);
  EXPECT_EQ(busy_pool.hedge_time(), 500ms);
}

TEST(Balancer, SharesSoThatBothFinishTogetherUnlessTheGainIsSmall) {
  const AskForRoom asker{.bytes = 400'000'000, .wait_ms = 4000, .offers = 50};
  EXPECT_NEAR(static_cast<double>(fair_share(asker, 0ms, 1e8, false)), 2e8, 1e3);
  EXPECT_NEAR(static_cast<double>(fair_share(asker, 0ms, 3e8, false)), 3e8, 1e3);
  EXPECT_EQ(fair_share(asker, 3s, 1e8, false), 0U);
}

TEST(Balancer, SmallBlocksGetAFairShareOnlyIfTheGainIsSure) {
  const auto share = [](uint64_t block, bool idle) {
    return fair_share({.bytes = 1000 * block, .wait_ms = 4000, .offers = 1000}, 0ms, 1e8, idle);
  };
  for (const uint64_t block : {4 << 10, 128 << 10, 512 << 10}) {
    EXPECT_EQ(share(block + kBlockOverheadBytes, false), 0U) << block;
    EXPECT_GT(share(block + kBlockOverheadBytes, true), 0U) << block;
  }
  EXPECT_GT(share((1 << 20) + kBlockOverheadBytes, false), 0U);
}

TEST(Balancer, ABusyHelperTakesHalfASecondOfSmallBlocksFromAQueueThatLags) {
  AskForRoom asker{.bytes = 1000 * (4096 + kBlockOverheadBytes), .wait_ms = 9000, .offers = 1000};
  asker.queued_ms = 2000;
  EXPECT_EQ(share_of_lag(asker, 2s, 2e7), 10'000'000U);
  EXPECT_EQ(share_of_lag(asker, 4400ms, 2e7), 0U);
  asker.queued_ms = 900;
  EXPECT_EQ(share_of_lag(asker, 2s, 2e7), 0U);
}

TEST(Balancer, QueuesThatEndAtAboutOneTimeKeepTheirSmallBlocks) {
  AskForRoom asker{.bytes = 100 * (4096 + kBlockOverheadBytes), .wait_ms = 250, .offers = 100};
  asker.queued_ms = 5000;
  EXPECT_EQ(share_of_lag(asker, 0ms, 2e7), 0U);
  asker.wait_ms = 400;
  EXPECT_GT(share_of_lag(asker, 0ms, 2e7), 0U);
}

}  // namespace
}  // namespace tp
