// Helpers are lost and drain while the store takes nothing.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

constexpr size_t kLarge = 600'000;  // One fills a piece, and several a parcel.
constexpr Duration kWellWithinALease = 2500ms;

void save_at_random(HolderPool& pool) {
  sim::Random& random = pool.world.scheduler.random;
  for (int i = 0; i < 12; ++i) {
    std::vector<size_t> order = pool.running();
    for (size_t j = 0; j < 5; ++j) std::swap(order[j], order[random.from_to(j, order.size() - 1)]);
    pool.save(order[0], order[1]);
    pool.save_stripe({order.begin(), order.begin() + 2 + i % 3}, order[4]);
  }
}

class Outage : public ::testing::TestWithParam<bool> {
 protected:
  static void begin(HolderPool& pool) { GetParam() ? pool.hang_store() : pool.break_store(); }
};
INSTANTIATE_TEST_SUITE_P(Store, Outage, ::testing::Bool(),
                         [](const auto& hangs) { return hangs.param ? "Hangs" : "Fails"; });

TEST_P(Outage, ARecordIsCopiedAsSoonAsItsPartnersProcessEnds) {
  HolderPool pool("abcd");
  const std::vector slots{pool.save(0, 1), pool.save(1, 0)};
  begin(pool);
  pool.destroy(1);
  pool.wait(1s);
  for (const Slot slot : slots) EXPECT_THAT(pool.domains_with(slot), ::testing::AnyOf("ac", "ad"));
}

TEST_P(Outage, ARecordIsRebuiltAndCopiedAsSoonAsItsHoldersProcessEnds) {
  HolderPool pool("abcde");
  const Slot slot = pool.save_stripe({0, 1}, 2);
  pool.wait(200ms);
  begin(pool);
  pool.destroy(0);
  pool.wait(2s);
  EXPECT_EQ(pool.domains_with(slot).size(), 2);
}

TEST_P(Outage, RecordsOfAMachineThatLosesPowerAreRepairedWellWithinItsLease) {
  for (Duration age = 0ms; age < 2s; age += 150ms) {
    HolderPool pool("abcde");
    const std::vector slots{pool.save(0, 1), pool.save(1, 0), pool.save_stripe({0, 1}, 2),
                            pool.save_stripe({1, 3}, 0)};
    begin(pool);
    pool.wait(age);
    pool.cut_power(0);
    pool.wait(HolderPool::kLease - 1s);
    for (const Slot slot : slots) EXPECT_GE(pool.domains_with(slot).size(), 2) << slot << " " << to_ms(age);
  }
}

TEST_P(Outage, RecordsOfADiskThatDiesUnderItsHelperAreRepaired) {
  for (const bool hangs : {false, true}) {
    HolderPool pool("abcde");
    const std::vector slots{pool.save(0, 1), pool.save(1, 0), pool.save_stripe({0, 1}, 2),
                            pool.save_stripe({1, 3}, 0)};
    begin(pool);
    sim::Site& site = pool.holders[0].site;
    pool.outage.push_back(hangs ? site.stuck_disk.impose() : site.failing_disk.impose());
    pool.wait(HolderPool::kLease + (hangs ? 5s : 0s));
    pool.cut_power(0);
    for (const Slot slot : slots) EXPECT_GE(pool.domains_with(slot).size(), 2) << slot << " " << hangs;
  }
}

TEST_P(Outage, MachinesLosePowerInTurnALeaseApart) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    HolderPool pool("abcdefghij", seed);
    save_at_random(pool);
    begin(pool);
    for (char domain = 'k'; domain <= 'z'; ++domain) {
      const std::vector<size_t> running = pool.running();
      pool.cut_power(pool.world.scheduler.random.pick(running));
      pool.join(domain);
      pool.wait(HolderPool::kLease);
    }
    ASSERT_THAT(pool.lost(), IsEmpty());
  }
}

TEST_P(Outage, EachRecordOfAParcelIsRepairedAgain) {
  HolderPool pool("abcdefgh");
  for (int i = 0; i < 6; ++i) pool.save(0, 1, kLarge);
  begin(pool);
  for (size_t number = 1; number < 7; ++number) {
    pool.destroy(number);
    pool.wait(15s);
    for (Slot slot = 0; slot < 6; ++slot) EXPECT_EQ(pool.domains_with(slot).size(), 2) << number;
  }
}

// Each loss but the first takes the helper that the last repair gave most.
TEST_P(Outage, EachRecordThatHadParityIsRepairedAgain) {
  for (const size_t first : {0, 2}) {
    HolderPool pool("abcdefghij");
    std::vector<Slot> slots(6);
    for (Slot& slot : slots) slot = pool.save_stripe({0, 1}, 2, kLarge);
    begin(pool);
    for (size_t lost = first, losses = 0; losses < 6; ++losses) {
      std::map<size_t, size_t> before;
      for (const size_t number : pool.running())
        before[number] = pool.holders[number].depot.holdings().count();
      pool.destroy(lost);
      pool.wait(kWellWithinALease);
      for (const Slot slot : slots) EXPECT_EQ(pool.domains_with(slot).size(), 2) << first << " " << losses;
      lost = std::ranges::max(pool.running(), {}, [&](size_t number) {
        return pool.holders[number].depot.holdings().count() - before[number];
      });
    }
    EXPECT_THAT(pool.lost(), IsEmpty());
  }
}

TEST_P(Outage, AStripeFindsEachRecordThatADrainerHasPassedOn) {
  HolderPool pool("abcdefghij");
  std::vector<Slot> slots(6);
  for (Slot& slot : slots) slot = pool.save_stripe({0, 1}, 2, kLarge);
  begin(pool);
  ASSERT_TRUE(pool.drain(1));
  pool.destroy(0);
  pool.wait(15s);
  for (const Slot slot : slots) EXPECT_GE(pool.domains_with(slot).size(), 2);
}

TEST_P(Outage, ParityWhoseSiblingIsInTheStoreOutlivesItsHolders) {
  HolderPool pool("abcdefgh");
  pool.save_stripe({0, 1, 2}, 3);
  pool.flush(1);
  pool.wait(1s);
  begin(pool);
  for (const size_t number : {0, 3, 2, 1, 4, 5}) {
    pool.destroy(number);
    pool.wait(kWellWithinALease);
  }
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST_P(Outage, ARecordThatIsDamagedOnOneDiskGetsAnotherCopy) {
  HolderPool pool("abc");
  const Slot slot = pool.save(0, 1);
  pool.holders[1].disk.corrupt(pool.world.scheduler.random, 1);
  begin(pool);
  pool.flush(1, {slot});
  pool.wait(3s);
  pool.destroy(0);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST_P(Outage, HelpersAreLostInTurnWithDrainsBetween) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    HolderPool pool("abcdefghij", seed);
    sim::Random& random = pool.world.scheduler.random;
    save_at_random(pool);
    for (size_t number = 0; number < seed % 4; ++number) pool.flush(number);
    pool.wait(1s);
    begin(pool);
    for (char domain = 'k'; domain <= 'z'; ++domain) {
      const std::vector<size_t> running = pool.running();
      const size_t number = random.pick(running);
      if (random.chance(0.3)) {
        ASSERT_TRUE(pool.drain(number, 25s)) << pool.holders[number].depot.drain_obstacle();
      } else {
        pool.destroy(number);
      }
      pool.join(domain);
      pool.wait(kWellWithinALease);
    }
    ASSERT_THAT(pool.lost(), IsEmpty());
  }
}

TEST_P(Outage, ManyStepsAreRepairedSideBySide) {
  HolderPool pool("abcde");
  std::vector<Slot> slots;
  for (; pool.step.step < 300; ++pool.step.step) {
    slots.push_back(pool.save(0, 1));
    slots.push_back(pool.save_stripe({0, 1}, 2));
  }
  for (Holder& holder : pool.holders) holder.site.sync_time = 20ms;
  begin(pool);
  pool.destroy(0);
  pool.wait(kWellWithinALease);
  EXPECT_EQ(pool.domains_with(slots.front()).size(), 2);
  EXPECT_EQ(pool.domains_with(slots.back()).size(), 2);
  EXPECT_EQ(pool.holders[1].node.counted("record_repaired"), 300);
  EXPECT_EQ(pool.holders[2].node.counted("record_repaired"), 300);
}

TEST_P(Outage, SendersLeaveRoomForARepair) {
  HolderPool pool("");
  for (const char domain : {'a', 'b', 'c', 'd'}) pool.join(domain, 4 * kMiB);
  std::vector<Slot> slots;
  begin(pool);
  for (size_t first = 0; !pool.holders[first].depot.full(); first = (first + 1) % 4)
    slots.push_back(pool.save(first, (first + 1) % 4, 40'000));
  pool.destroy(0);
  pool.wait(HolderPool::kLease);
  for (const Slot slot : slots) EXPECT_EQ(pool.domains_with(slot).size(), 2);
}

// Each helper in turn has a stripe's first parity, and the next ones have the rest.
void fill_with_stripes(HolderPool& pool, size_t helpers, uint32_t failures) {
  for (size_t first = 0; !pool.holders[first].depot.full(); first = (first + 1) % helpers) {
    std::vector<size_t> order(failures + records_of_a_stripe(helpers, failures));
    for (size_t i = 0; i < order.size(); ++i) order[i] = (first + i) % helpers;
    pool.save_stripe_on({order.begin() + failures, order.end()}, {order.begin(), order.begin() + failures},
                        200'000);
  }
}

TEST(FullStaging, HasRoomToRepairStripes) {
  for (const auto& [helpers, failures] : {std::pair(4U, 1U), {7, 1}, {9, 1}, {5, 2}, {9, 2}}) {
    HolderPool pool("");
    for (size_t i = 0; i < helpers; ++i) pool.join(static_cast<char>('a' + i), 32 * kMiB);
    for (Holder& holder : pool.holders) holder.disk.tells_footprint = true;
    pool.set_failures(failures);
    pool.break_store();
    fill_with_stripes(pool, helpers, failures);
    for (size_t lost = 0; lost < failures; ++lost) pool.destroy(2 * lost);
    pool.wait(3 * HolderPool::kLease);
    for (const size_t number : pool.running())
      EXPECT_EQ(pool.holders[number].depot.bears(), failures)
          << helpers << " helpers, with room for " << pool.holders[number].depot.holdings().disk_room();
  }
}

void pause_for(HolderPool& pool, size_t number, Duration time) {
  const sim::Undo paused = pool.holders[number].process.pause();
  pool.wait(time);
}

TEST(FullStaging, PausesLeaveTheRoomToRepairALoss) {
  for (const auto& [helpers, has_stripes] : {std::pair(4U, false), {4, true}, {9, true}}) {
    SCOPED_TRACE(fmt::format("{} helpers, stripes: {}", helpers, has_stripes));
    HolderPool pool("");
    for (size_t i = 0; i < helpers; ++i) pool.join(static_cast<char>('a' + i), 16 * kMiB);
    for (Holder& holder : pool.holders) holder.disk.tells_footprint = true;
    pool.break_store();
    if (has_stripes) fill_with_stripes(pool, helpers, 1);
    for (size_t first = 0; !has_stripes && !pool.holders[first].depot.full(); first = (first + 1) % helpers)
      pool.save(first, (first + 1) % helpers, 200'000);
    for (const size_t paused : {1, 2, 3}) {
      pause_for(pool, paused, 4s);
      pool.wait(HolderPool::kLease);
    }
    pool.destroy(0);
    pool.wait(3 * HolderPool::kLease);
    for (const size_t number : pool.running()) EXPECT_EQ(pool.holders[number].depot.exposure().bytes, 0);
    pool.destroy(1);
    EXPECT_THAT(pool.lost(), IsEmpty());
  }
}

// Helpers 0 and 1 have a record's copies, and 1 and 2 the records of a stripe whose parity is on 3.
class ShortOfRoom : public ::testing::Test {
 protected:
  ShortOfRoom() { pool.break_store(); }

  void wait(Duration time) {
    for (; time > 0s; time -= 500ms) {
      for (const size_t number : pool.running()) pool.holders[number].depot.note_refusal();
      pool.wait(500ms);
    }
  }

  HolderPool pool{"abcdef"};
  Slot copied = pool.save(0, 1, kLarge);
  Slot striped = pool.save_stripe({1, 2}, 3, kLarge);  // So that no copy reaches a helper that is paused.
};

TEST_F(ShortOfRoom, ARepairIsUndoneOnceTheHelperIsBackAndIsMadeAgainWhenItGoes) {
  for (const size_t paused : {1, 3, 0, 1}) {
    pause_for(pool, paused, 4s);
    wait(HolderPool::kLease);
    EXPECT_EQ(pool.domains_with(copied), "ab");
    EXPECT_EQ(pool.domains_with(striped), "b");
  }
  for (const size_t lost : {1, 3, 0, 2}) {
    pool.destroy(lost);
    wait(kWellWithinALease);
  }
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST_F(ShortOfRoom, ARepairStaysWhileTheHelperIsAwayOrItsDiskFails) {
  {
    const sim::Undo paused = pool.holders[1].process.pause();
    wait(20s);
    EXPECT_EQ(pool.domains_with(copied).size(), 3);
    EXPECT_EQ(pool.domains_with(striped).size(), 3);
    pool.wait(2s);
  }
  const sim::Undo failing = pool.holders[1].site.failing_disk.impose();
  pool.wait(HolderPool::kLease);
  wait(20s);
  EXPECT_EQ(pool.domains_with(copied).size(), 3);
  EXPECT_EQ(pool.domains_with(striped).size(), 3);
}

TEST_F(ShortOfRoom, ARepairStaysIfTheParityComesBackToAStripeThatLacksARecord) {
  const sim::Undo cannot_rebuild = pool.holders[3].site.full_disk.impose();
  {
    const sim::Undo paused = pool.holders[3].process.pause();
    wait(4s);
    pool.cut_power(2);
    wait(4s);
  }
  for (Duration back = 0s; back < 10s; back += 500ms) {
    wait(500ms);
    ASSERT_GE(pool.domains_with(striped).size(), 2) << to_ms(back);
  }
}

TEST(FullStaging, HasRoomToRepairAHelperWithALargerLimit) {
  HolderPool pool("");
  for (const char domain : {'a', 'b', 'c', 'd'}) pool.join(domain, (domain < 'c' ? 16 : 4) * kMiB);
  pool.break_store();
  for (const size_t first : {0, 2}) {
    while (!pool.holders[first].depot.full()) pool.save(first, first + 1, 40'000);
  }
  pool.destroy(0);
  pool.wait(3 * HolderPool::kLease);
  EXPECT_EQ(pool.holders[1].depot.exposure().bytes, 0);
}

TEST_P(Outage, ABadSectorIsRepairedBeforeTheNextLoss) {
  for (const size_t lost : {1, 2, 3}) {
    HolderPool pool("abcde");
    begin(pool);
    pool.save(0, 1);
    pool.save(1, 0);
    pool.save_stripe({0, 1}, 2);
    pool.save_stripe({1, 3}, 0);
    pool.wait(25s);
    pool.holders[0].disk.corrupt(pool.world.scheduler.random, 1);
    pool.wait(20s);
    pool.destroy(lost);
    EXPECT_THAT(pool.lost(), IsEmpty()) << lost;
  }
}

TEST_P(Outage, RepairsAndDrainsUseAnotherDomain) {
  HolderPool pool("aaaabbbbcc");
  const Slot repaired = pool.save(0, 8);
  const Slot passed_on = pool.save(9, 8);
  begin(pool);
  pool.destroy(8);
  ASSERT_TRUE(pool.drain(9));
  pool.wait(10s);
  EXPECT_THAT(pool.domains_with(repaired), ::testing::MatchesRegex("a+b+"));
  EXPECT_THAT(pool.domains_with(passed_on), ::testing::MatchesRegex("a+b+"));
}

TEST_P(Outage, ARecordInOneDomainIsSpreadOnceThereIsAnother) {
  HolderPool pool("aaa");
  const Slot slot = pool.save(0, 1);
  begin(pool);
  pool.wait(10s);
  EXPECT_EQ(pool.domains_with(slot), "aa");
  pool.join('b');
  pool.wait(1s);
  EXPECT_EQ(pool.domains_with(slot), "aab");
  pool.wait(30s);
  EXPECT_EQ(pool.domains_with(slot), "aab");
}

TEST(Repair, AHelperThatWasItselfPausedSuspectsNobody) {
  for (Duration age = 0ms; age < 2s; age += 50ms) {
    HolderPool pool("abc");
    pool.save(0, 1);
    pool.break_store();
    pool.wait(age);
    {
      const sim::Undo paused = pool.holders[0].process.pause();
      pool.wait(3s);
    }
    pool.wait(2s);
    EXPECT_EQ(pool.holders[0].node.counted("record_packed_for_lost_partner"), 0);
  }
}

TEST(Repair, APackIsNotWrittenAgainAndAgainWhileItsManifestCannotBeRead) {
  HolderPool pool("abc");
  pool.save(0, 1);
  ASSERT_TRUE(pool.world.files.put(layout::manifest(pool.step.run, 0), {Buffer(std::string("unreadable"))}));
  pool.flush(0);
  pool.wait(20s);
  EXPECT_EQ(pool.world.files.list(layout::step_folder(pool.step.run, 0)).value().size(), 1);
}

TEST(Repair, CopiesPassOverHelpersThatAreLongDead) {
  HolderPool pool("abc");
  for (int i = 0; i < 40; ++i) {
    const size_t number = pool.join('d');
    pool.holders[number].site.powered = false;
    pool.destroy(number);
  }
  const Slot slot = pool.save(0, 1);
  pool.wait(2 * HolderPool::kLease);
  const sim::Undo paused = pool.holders[1].process.pause();
  pool.break_store();
  pool.end_lease(1);
  pool.wait(1s);
  EXPECT_EQ(pool.domains_with(slot), "abc");
}

TEST(Repair, AParityHolderKeepsToItsStagingLimit) {
  constexpr uint64_t kLimit = 8 * kMiB;
  HolderPool pool("abcd");
  const size_t small = pool.join('e', kLimit);
  for (int i = 0; i < 25; ++i) pool.save_stripe({0, 1, 2, 3}, small, 100'000);
  pool.outage.push_back(pool.world.files.full.impose());
  std::vector<Slot> all(100);
  std::iota(all.begin(), all.end(), 0);
  pool.flush(small, all);
  pool.wait(2s);
  size_t taken = 0;
  for (const Slot slot : all) taken += std::ranges::count(pool.domains_with(slot), 'e');
  EXPECT_THAT(taken * 100'000, ::testing::AllOf(::testing::Gt(kLimit / 2), ::testing::Le(kLimit)));
}

TEST(Repair, AStuckDiskDoesNotKeepADrainerWhoseRecordsAreStored) {
  HolderPool pool("abc");
  pool.save(0, 1);
  pool.outage.push_back(pool.holders[1].site.stuck_disk.impose());
  ASSERT_FALSE(pool.drain(1, 1s));
  pool.flush(0);
  EXPECT_TRUE(pool.drain(1, 1s));
}

TEST(Repair, APoolThatStopsRebuildsARecordWhileItsSiblingsGoToTheStore) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    HolderPool pool("abcdefg", seed);
    pool.save_stripe({0, 1, 2, 3, 4, 5}, 6);
    pool.outage.push_back(pool.world.files.slow.impose());
    pool.destroy(0);
    for (const size_t number : pool.running()) pool.begin_drain(number);
    ASSERT_TRUE(pool.drain(6));
    ASSERT_THAT(pool.unstored(), IsEmpty()) << seed;
  }
}

TEST(Repair, ARecordInOneOfTwoDomainsIsStoredAtOnce) {
  HolderPool pool("aab");
  pool.save(0, 1);
  pool.wait(1s);
  EXPECT_THAT(pool.unstored(), IsEmpty());
}

TEST(Repair, AStoreThatWorksGetsTheRecordOnceAndNoHelperKeepsIt) {
  HolderPool pool("abcde");
  pool.save(0, 1);
  pool.save_stripe({1, 2}, 3);
  pool.destroy(1);
  pool.wait(10s);
  EXPECT_THAT(pool.unstored(), ::testing::ElementsAre(2));
  for (const Slot slot : {0, 1}) EXPECT_EQ(pool.domains_with(slot), "");
  EXPECT_EQ(pool.world.files.list(layout::step_folder(pool.step.run, 0)).value().size(), 2);
}

TEST(Repair, AStripeGoesOnToAHelperThatReachesTheStore) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    HolderPool pool("abcdef", seed);
    pool.save_stripe({0, 1}, 2);
    pool.flush(1);
    pool.wait(1s);
    for (const size_t number : {1, 2, 3, 4})
      pool.outage.push_back(pool.holders[number].site.no_store.impose());
    pool.destroy(0);
    pool.wait(40s);
    EXPECT_THAT(pool.unstored(), IsEmpty()) << seed;
  }
}

TEST_P(Outage, AStripeThatNeedsTheStoreStaysOnTwoHelpers) {
  HolderPool pool("abcdef");
  pool.save_stripe({0, 1}, 2);
  pool.flush(1);
  pool.wait(1s);
  begin(pool);
  pool.destroy(0);
  pool.wait(60s);
  const auto has_it = [&](size_t number) { return pool.holders[number].depot.stripes().held_bytes() > 0; };
  EXPECT_EQ(std::ranges::count_if(pool.running(), has_it), 2);
}

void stop_writing(HolderPool& pool, size_t number, bool hangs) {
  pool.holders[number].disk.writes_hang = hangs;
  pool.outage.push_back(pool.holders[number].site.full_disk.impose());
}

TEST_P(Outage, ParityOnADiskThatOnlyReadsIsRebuiltElsewhere) {
  for (const bool hangs : {false, true}) {
    HolderPool pool("abcde");
    const Slot slot = pool.save_stripe({0, 1}, 2);
    begin(pool);
    stop_writing(pool, 2, hangs);
    pool.destroy(0);
    pool.wait(kWellWithinALease + (hangs ? kPartnerPatience : 0s));
    EXPECT_GE(pool.domains_with(slot).size(), 2) << hangs;
  }
}

TEST_P(Outage, AParityHolderWhoseDiskOnlyReadsDrains) {
  for (const bool hangs : {false, true}) {
    HolderPool pool("abcde");
    pool.save_stripe({0, 1}, 2);
    begin(pool);
    stop_writing(pool, 2, hangs);
    EXPECT_TRUE(pool.drain(2, 25s)) << hangs;
    pool.destroy(0);
    EXPECT_THAT(pool.lost(), IsEmpty());
  }
}

TEST(Repair, AHolderThatCannotReachTheStoreHandsItsStripeOnAndDrains) {
  HolderPool pool("abcde");
  pool.save_stripe({0, 1}, 2);
  pool.flush(1);
  pool.wait(1s);
  pool.outage.push_back(pool.holders[2].site.no_store.impose());
  pool.destroy(0);
  pool.wait(10s);
  EXPECT_THAT(pool.unstored(), IsEmpty());
  EXPECT_TRUE(pool.drain(2, 10s));
}

}  // namespace
}  // namespace tp::testing
