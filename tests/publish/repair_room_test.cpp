// The room in staging that repairs need, and take.
#include <numeric>

#include "publish/outage.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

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

TEST(FullStaging, RestartsLeaveTheRoomToRepairALoss) {
  for (const auto& [helpers, has_stripes] : {std::pair(4U, false), {4, true}, {9, true}}) {
    SCOPED_TRACE(fmt::format("{} helpers, stripes: {}", helpers, has_stripes));
    HolderPool pool("");
    for (size_t i = 0; i < helpers; ++i) pool.join(static_cast<char>('a' + i), 16 * kMiB);
    for (Holder& holder : pool.holders) holder.disk.tells_footprint = true;
    pool.break_store();
    if (has_stripes) fill_with_stripes(pool, helpers, 1);
    for (size_t first = 0; !has_stripes && !pool.holders[first].depot.full(); first = (first + 1) % helpers)
      pool.save(first, (first + 1) % helpers, 200'000);
    for (const size_t restarted : {1, 2, 3}) {
      pool.restart(restarted, 16 * kMiB);
      pool.wait(3 * HolderPool::kLease);
    }
    pool.destroy(0);
    pool.wait(3 * HolderPool::kLease);
    for (const size_t number : pool.running()) EXPECT_EQ(pool.holders[number].depot.exposure().bytes, 0);
    pool.destroy(pool.running().back());
    EXPECT_THAT(pool.lost(), IsEmpty());
  }
}

TEST(FullStaging, PausesAndRestartsLeaveTheRoomToRepairTwoLosses) {
  for (const auto& [helpers, restarts] : {std::pair(9U, false), {9, true}, {6, false}, {6, true}}) {
    SCOPED_TRACE(fmt::format("{} helpers, restarts: {}", helpers, restarts));
    HolderPool pool("");
    for (size_t i = 0; i < helpers; ++i) pool.join(static_cast<char>('a' + i), 16 * kMiB);
    for (Holder& holder : pool.holders) holder.disk.tells_footprint = true;
    pool.set_failures(2);
    pool.break_store();
    fill_with_stripes(pool, helpers, 2);
    for (const size_t number : {1, 2, 3, 4, 5}) {
      restarts ? void(pool.restart(number, 16 * kMiB)) : pause_for(pool, number, 4s);
      pool.wait(3 * HolderPool::kLease);
    }
    for (const size_t lost : {size_t{0}, pool.running().back()}) pool.destroy(lost);
    pool.wait(3 * HolderPool::kLease);
    for (const size_t number : pool.running()) EXPECT_EQ(pool.holders[number].depot.bears(), 2);
    for (int further = 0; further < 2; ++further) pool.destroy(pool.running().front());
    EXPECT_THAT(pool.lost(), IsEmpty());
  }
}

TEST(TwoFailures, ParitiesThatAreKeptForRepairedRecordsGoOnceThoseAreStored) {
  HolderPool pool("abcdefg");
  pool.set_failures(2);
  pool.break_store();
  pool.save_stripe_on({0, 1, 2}, {3, 4});
  pause_for(pool, 3, 4s);
  pool.wait(HolderPool::kLease);
  for (const size_t number : {3, 4}) EXPECT_EQ(pool.holders[number].depot.stripes().by_step().size(), 1);
  EXPECT_THAT(pool.lost(), IsEmpty());
  pool.wait(HolderPool::kLease);
  for (const size_t number : {3, 4}) EXPECT_THAT(pool.holders[number].depot.stripes().by_step(), IsEmpty());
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

TEST_F(ShortOfRoom, ARepairIsUndoneOnceARestartedHelperHasReadItsDisk) {
  for (const size_t restarted : {1, 3, 0}) {
    pool.restart(restarted);
    wait(3 * HolderPool::kLease);
    EXPECT_EQ(pool.domains_with(copied), "ab") << restarted;
    EXPECT_EQ(pool.domains_with(striped), "b") << restarted;
  }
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
    for (const size_t number : pool.running())  // So that no other helper makes the stripe whole.
      pool.outage.push_back(pool.holders[number].site.full_disk.impose());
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

}  // namespace
}  // namespace tp::testing
