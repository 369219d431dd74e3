// A large backlog that waits for the store gets ready for a second loss.
#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr size_t kBytes = 500'000;
constexpr Slot kBlocks = 90;  // On each holder: more than half of its cache.

// Repair would need several seconds.
void slow_disks(HolderPool& pool) {
  for (Holder& holder : pool.holders) holder.disk.bytes_per_second = 5e6;
}

void save_copies(HolderPool& pool) {
  for (Slot i = 0; i < kBlocks; ++i) pool.save(0, 1, kBytes);
}

void save_stripes(HolderPool& pool) {
  for (Slot i = 0; i < kBlocks; ++i) pool.save_stripe({0, 1}, 2, kBytes);
}

TEST(Backlog, CopiesOutliveASecondLossAtOnce) {
  HolderPool pool("abcd");
  pool.hang_store();
  save_copies(pool);
  slow_disks(pool);
  pool.wait(20s);
  for (Slot slot = 0; slot < kBlocks; ++slot) EXPECT_THAT(pool.domains_with(slot), SizeIs(3));
  pool.wait(20s);
  EXPECT_EQ(pool.count("record_reinforced"), kBlocks);
  for (const size_t lost : {0, 1}) pool.destroy(lost);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST(Backlog, StripesOutliveASecondLossAtOnce) {
  for (const auto& [first, second] : {std::pair(0, 1), {0, 2}}) {
    HolderPool pool("abcde");
    pool.break_store();
    save_stripes(pool);
    pool.wait(40s);
    EXPECT_EQ(pool.count("stripe_reinforced"), kBlocks);
    EXPECT_EQ(pool.count("record_reinforced"), 0);
    slow_disks(pool);
    for (const int lost : {first, second}) pool.destroy(lost);
    pool.wait(1min);
    EXPECT_THAT(pool.lost(), IsEmpty());
  }
}

TEST(Backlog, ARecordWithTwoParitiesIsRebuiltOnceAndAParityCanDrain) {
  HolderPool pool("abcdefg");
  pool.break_store();
  save_stripes(pool);
  pool.wait(40s);
  pool.destroy(0);
  pool.wait(1500ms);
  EXPECT_EQ(pool.count("record_rebuilt"), kBlocks);
  for (Slot slot = 0; slot < 2 * kBlocks; slot += 2) EXPECT_THAT(pool.domains_with(slot), SizeIs(2));
  EXPECT_TRUE(pool.drain(2, 2s));
}

TEST(Backlog, ItIsReinforcedAgainAfterALoss) {
  HolderPool pool("abc");
  pool.break_store();
  save_copies(pool);
  pool.wait(10s);
  pool.destroy(0);
  pool.join('d');
  pool.wait(1min);
  for (Slot slot = 0; slot < kBlocks; ++slot) EXPECT_THAT(pool.domains_with(slot), SizeIs(3));
}

TEST(Backlog, ReinforcingWaitsForTheEndOfABurst) {
  HolderPool pool("abc");
  pool.break_store();
  pool.holders[0].intake_is_busy = true;
  save_copies(pool);
  pool.wait(40s);
  EXPECT_EQ(pool.count("record_reinforced"), 0);
  pool.holders[0].intake_is_busy = false;
  pool.wait(5s);
  EXPECT_EQ(pool.count("record_reinforced"), kBlocks);
}

TEST(Backlog, ReinforcingLeavesTheRoomForRepairs) {
  HolderPool pool("");
  for (const char domain : {'a', 'b', 'c', 'd'}) pool.join(domain, 112 * kMiB);
  pool.break_store();
  for (const size_t first : {0, 2}) {
    for (Slot i = 0; i < kBlocks; ++i) pool.save(first, first + 1, kBytes);
  }
  pool.wait(40s);
  EXPECT_GT(pool.count("record_reinforced"), 0);
  pool.destroy(0);
  pool.wait(3 * HolderPool::kLease);
  for (const size_t number : pool.running()) EXPECT_EQ(pool.holders[number].depot.exposure().bytes, 0);
}

TEST(Backlog, OneThatFillsStagingOutlivesASecondLoss) {
  HolderPool pool("");
  for (const char domain : {'a', 'b', 'c', 'd'}) pool.join(domain, 112 * kMiB);
  pool.break_store();
  for (const size_t first : {0, 2}) {
    pool.holders[first].intake_is_busy = true;
    while (!pool.holders[first].depot.full()) pool.save(first, first + 1, kBytes);
  }
  for (Holder& holder : pool.holders) holder.intake_is_busy = false;
  pool.wait(2min);
  slow_disks(pool);
  pool.destroy(0);
  pool.wait(2s);
  pool.destroy(1);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

// As senders would: each block, or stripe, goes to helpers drawn from those that have room. It gives how
// many.
uint64_t fill(HolderPool& pool, size_t holders_of_one, Duration pause = 0s) {
  for (uint64_t saved = 0;; ++saved) {
    std::vector<size_t> open = pool.running();
    std::erase_if(open, [&](size_t number) { return pool.holders[number].depot.full(); });
    if (open.size() < holders_of_one) return saved;
    std::ranges::sort(open, {}, [&](size_t number) { return mix(saved, number); });
    open.resize(holders_of_one);
    holders_of_one == 2 ? pool.save_on(open, kBytes)
                        : pool.save_stripe({open.begin() + 1, open.end()}, open.front(), kBytes);
    pool.wait(pause);
  }
}

TEST(Backlog, AllOfOneThatFillsStagingIsReinforcedHoweverFastItGrew) {
  for (const auto& [helpers, holders_of_one] : {std::pair(3U, 2U), {5, 2}, {4, 3}, {8, 7}}) {
    for (const bool is_burst : {true, false}) {
      SCOPED_TRACE(fmt::format("{} helpers, {} for one, burst: {}", helpers, holders_of_one, is_burst));
      HolderPool pool("");
      for (size_t i = 0; i < helpers; ++i) pool.join(static_cast<char>('a' + i), 112 * kMiB);
      for (Holder& holder : pool.holders) holder.disk.tells_footprint = true;
      pool.hang_store();
      for (Holder& holder : pool.holders) holder.intake_is_busy = is_burst;
      const uint64_t saved = fill(pool, holders_of_one, is_burst ? 0ms : 500ms);
      for (Holder& holder : pool.holders) holder.intake_is_busy = false;
      pool.wait(1min);
      EXPECT_EQ(pool.count(holders_of_one == 2 ? "record_reinforced" : "stripe_reinforced"), saved);
      // The room is kept once, and not again for what has taken it.
      uint64_t held = 0;
      for (const Holder& holder : pool.holders) held += holder.depot.held_bytes();
      EXPECT_GT(held, helpers * pool.holders[0].depot.holdings().room_for_new().first / 4 * 3);
    }
  }
}

TEST(Backlog, APoolThatDoesNotReinforceKeepsNoRoomForIt) {
  for (const auto& [domains, failures] : {std::pair("ab", 1U), {"abcde", 2}}) {
    HolderPool pool(domains);
    pool.set_failures(failures);
    pool.hang_store();
    save_copies(pool);
    EXPECT_EQ(pool.holders[0].depot.holdings().owed_room(), 0) << domains;
  }
}

}  // namespace
}  // namespace tp::testing
