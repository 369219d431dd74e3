// Holders drain while the store, a partner or their own disk fails.
#include "publish/outage.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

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

TEST(Repair, AStuckDiskDoesNotKeepADrainerWhoseRecordsAreStored) {
  HolderPool pool("ab");
  pool.save(0, 1);
  pool.outage.push_back(pool.holders[1].site.stuck_disk.impose());
  ASSERT_FALSE(pool.drain(1, 1s));
  pool.flush(0);
  EXPECT_TRUE(pool.drain(1, 1s));
}

TEST_P(Outage, ThePartnerOfADrainerWithAStuckDiskMakesTheCopy) {
  HolderPool pool("abc");
  const Slot slot = pool.save(0, 1);
  begin(pool);
  pool.outage.push_back(pool.holders[1].site.stuck_disk.impose());
  EXPECT_TRUE(pool.drain(1, 1s));
  EXPECT_EQ(pool.domains_with(slot), "ac");
}

TEST(Repair, AFileIsRemovedThoughItsWriteFailsAfterItsRecordsWerePassedOn) {
  HolderPool pool("abcd");
  Holder& drainer = pool.holders[0];
  sim::Files& files = pool.world.files;
  const StepName step = pool.step;
  pool.save_on({0, 2, 3});
  // A record that nobody can take or write yet keeps the drainer from handing on its writes.
  pool.step.run.name = "other";
  pool.save(0, 1);
  pool.outage.push_back(pool.holders[1].site.no_store.impose());
  for (const size_t number : {2, 3}) pool.outage.push_back(pool.holders[number].site.full_disk.impose());
  pool.outage.push_back(drainer.site.slow_store.impose());
  std::string late;
  files.on_change = [&](const std::string& key, Duration /*began*/) {
    if (!late.empty() || !key.starts_with(layout::step_file(step.run, 0, prefix_of(pool.incarnation(0)))))
      return;
    late = key;
    EXPECT_THAT(drainer.depot.holdings().of(step), IsEmpty());
    EXPECT_TRUE(files.put(layout::deleted(step.run), {}));
    pool.outage.push_back(drainer.site.no_store.impose());
  };
  pool.begin_drain(0);
  for (Duration waited = 0s; late.empty() && waited < 30s; waited += 20ms) pool.wait(20ms);
  ASSERT_TRUE(files.has(late));
  pool.wait(4s);
  pool.outage.clear();
  ASSERT_TRUE(pool.drain(0));
  pool.wait(30s);
  EXPECT_FALSE(files.has(late));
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
