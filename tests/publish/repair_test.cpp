// Helpers are lost while the store takes nothing.
#include "publish/outage.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

INSTANTIATE_TEST_SUITE_P(Store, Outage, ::testing::Bool(),
                         [](const auto& hangs) { return hangs.param ? "Hangs" : "Fails"; });

void save_at_random(HolderPool& pool) {
  sim::Random& random = pool.world.scheduler.random;
  for (int i = 0; i < 12; ++i) {
    std::vector<size_t> order = pool.running();
    for (size_t j = 0; j < 5; ++j) std::swap(order[j], order[random.from_to(j, order.size() - 1)]);
    pool.save(order[0], order[1]);
    pool.save_stripe({order.begin(), order.begin() + 2 + i % 3}, order[4]);
  }
}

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
  EXPECT_EQ(pool.domains_with(slot), "ab");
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

}  // namespace
}  // namespace tp::testing
