// A disk dies, rots or takes no writes, and its helper lives on.
#include "publish/outage.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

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

}  // namespace
}  // namespace tp::testing
