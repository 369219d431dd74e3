// Repair goes at the pace of disks and links, whatever the store does.
#include <gtest/gtest-spi.h>

#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

enum class StoreIs : uint8_t { kWell, kSlow, kFailing, kHung };
constexpr std::array kNames{"IsWell", "IsSlow", "Fails", "Hangs"};

class Pace : public ::testing::TestWithParam<StoreIs> {
 protected:
  void begin() {
    if (GetParam() == StoreIs::kSlow) pool.outage.push_back(pool.world.files.slow.impose());
    if (GetParam() == StoreIs::kFailing) pool.break_store();
    if (GetParam() == StoreIs::kHung) pool.hang_store();
  }

  std::multiset<Slot> on_disks() {
    std::multiset<Slot> slots;
    for (const size_t number : pool.running()) {
      for (const auto& [id, entry] : pool.holders[number].disk.image()) {
        if (entry.state == sim::Disk::Entry::State::kSynced && !is_stripe(entry.bytes.span()))
          slots.insert(decode_record_head(entry.bytes.span())->header.slot);
      }
    }
    return slots;
  }

  // Those that are neither on two disks nor in the store.
  std::vector<Slot> at_risk(const std::map<Slot, StepIndex>& blocks) {
    const std::multiset<Slot> held = on_disks();
    std::vector<Slot> slots;
    for (const auto& [slot, step] : blocks) {
      pool.step.step = step;
      if (held.count(slot) < 2 && std::ranges::count(pool.unstored(), slot) > 0) slots.push_back(slot);
    }
    return slots;
  }

  HolderPool pool{"abcdefgh"};
};
INSTANTIATE_TEST_SUITE_P(Store, Pace,
                         ::testing::Values(StoreIs::kWell, StoreIs::kSlow, StoreIs::kFailing, StoreIs::kHung),
                         [](const auto& store) { return kNames.at(store.index); });

TEST_P(Pace, ABacklogOfManyStepsIsProtectedInAThirdOfASecond) {
  std::map<Slot, StepIndex> blocks;
  for (; pool.step.step < 300; ++pool.step.step) {
    blocks[pool.save(0, 1)] = pool.step.step;
    blocks[pool.save_stripe({0, 2, 3}, 4)] = pool.step.step;
  }
  begin();
  pool.destroy(0);
  pool.wait(333ms);
  EXPECT_THAT(at_risk(blocks), IsEmpty());
}

TEST_P(Pace, RepairKeepsSlowDisksBusyAndUsesThemAll) {
  constexpr size_t kBytes = 500'000;
  constexpr double kBytesPerSecond = 20e6;
  constexpr size_t kBlocks = 240;
  std::map<Slot, StepIndex> blocks;
  for (size_t i = 0; i < kBlocks; ++i) {
    pool.step.step = i / 20;
    blocks[pool.save(0, 1, kBytes)] = pool.step.step;
  }
  for (Holder& holder : pool.holders) holder.disk.bytes_per_second = kBytesPerSecond;
  begin();
  pool.destroy(0);
  pool.wait(from_seconds(1.3 * kBlocks * kBytes / (6 * kBytesPerSecond)));  // Six can take copies.
  EXPECT_THAT(at_risk(blocks), IsEmpty());
}

TEST_P(Pace, StripesWithARecordInTheStoreOutliveASecondLossSoonAfter) {
  for (int i = 0; i < 100; ++i) pool.save_stripe({0, 1, 2}, 3);
  pool.flush(1);
  pool.wait(1s);
  for (Holder& holder : pool.holders) holder.site.sync_time = 20ms;
  begin();
  pool.destroy(0);
  pool.wait(500ms);
  pool.destroy(3);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST_P(Pace, ARecordWhoseSenderNeverNamedItsPartnerIsProtected) {
  begin();
  const Slot slot = pool.save_stray(0);
  pool.wait(3500ms);
  EXPECT_THAT(at_risk({{slot, 0}}), IsEmpty());
}

// A known issue: journal/bugs/large-backlog-outlasts-two-seconds.md. The two disks that can take it need 3 s.
TEST(Repair, ExpectedFailureABurstOutlivesASecondLossAfterTwoSeconds) {
  HolderPool pool("abcd");
  pool.hang_store();
  for (int i = 0; i < 60; ++i) pool.save(0, 1, 500'000);
  for (Holder& holder : pool.holders) holder.disk.bytes_per_second = 5e6;
  pool.destroy(0);
  pool.wait(2s);
  pool.destroy(1);
  const size_t lost_blocks = pool.lost().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_blocks, 0), "lost_blocks");
  EXPECT_LE(lost_blocks, 30);
}

TEST(Repair, AStrayThatMayOnlyBeQueuedAddsNoCopyToABurst) {
  HolderPool pool("abcd", 1);
  pool.holders[0].intake_is_busy = true;
  pool.save_stray(0);
  const auto copies_elsewhere = [&] {
    return std::ranges::count_if(pool.running(), [&](size_t number) {
      return number != 0 && !pool.holders[number].disk.image().empty();
    });
  };
  pool.wait(8s);
  EXPECT_EQ(copies_elsewhere(), 0);
  pool.hang_store();
  pool.wait(1s);
  EXPECT_EQ(copies_elsewhere(), 1);
}

// A record's holder counts on every helper that asks after it, and a broken stripe cannot give it back.
TEST(Repair, EachHolderOfABrokenStripeHasItsOtherRecords) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    HolderPool pool("abcdefgh", seed);
    const Slot other = pool.save_stripe({0, 1, 2}, 3) + 2;
    pool.flush(1);
    pool.wait(1s);
    pool.hang_store();
    pool.destroy(0);
    pool.wait(3s);
    for (const size_t number : pool.running()) {
      const Node& node = pool.holders[number].node;
      // One that has dropped its copy as surplus is no longer counted on.
      const HeldRef held = pool.holders[2].depot.holdings().of(pool.step).front();
      if (!node.counters().contains("stripes_held") ||
          (node.counted("surplus_copy_dropped") > 0 &&
           std::ranges::count(held->partners, node.self.incarnation) == 0))
        continue;
      EXPECT_THAT(pool.domains_with(other), ::testing::HasSubstr(node.self.domain)) << seed;
    }
  }
}

TEST(Repair, ACopyThatTheStoreOvertakesIsDroppedAndNotWritten) {
  HolderPool pool("abc");
  pool.save(0, 1);
  pool.holders[2].site.sync_time = 100ms;
  pool.destroy(0);
  pool.wait(500ms);
  EXPECT_THAT(pool.unstored(), IsEmpty());
  EXPECT_EQ(pool.holders[2].node.counted("pieces_held"), 1);
  EXPECT_EQ(pool.holders[2].depot.held_bytes(), 0);
  EXPECT_EQ(pool.holders[2].node.counted("packs_written"), 0);
}

TEST(Repair, HelpersSayHowMuchIsExposedAndSinceWhenUntilItIsProtected) {
  constexpr size_t kBytes = 40'000;
  HolderPool pool("abcd");
  pool.save(0, 1, kBytes);
  pool.save_stripe({0, 1}, 2, kBytes);
  pool.break_store();
  pool.wait(1s);
  for (Holder& holder : pool.holders) EXPECT_EQ(holder.depot.exposure().bytes, 0);
  const Instant lost = pool.holders[1].node.loop.now();
  {
    const sim::Undo first = pool.holders[1].site.full_disk.impose();
    const sim::Undo second = pool.holders[2].site.full_disk.impose();
    const sim::Undo third = pool.holders[3].site.full_disk.impose();
    pool.destroy(0);
    pool.wait(3s);
    const Exposed copy = pool.holders[1].depot.exposure();
    EXPECT_NEAR(copy.bytes, kBytes, 1000);
    EXPECT_LT(copy.since - lost, 200ms);
    const Exposed stripe = pool.holders[2].depot.exposure();
    EXPECT_EQ(stripe.bytes, 2 * kBytes);  // The parity no longer protects the other record either.
    EXPECT_LT(stripe.since - lost, 200ms);
  }
  pool.wait(10s);
  for (const size_t number : pool.running()) EXPECT_EQ(pool.holders[number].depot.exposure().bytes, 0);
}

// Each of the two lost helpers held 4 MB, which is a second of a link.
TEST(Repair, OnSlowLinksNoSoundHelperIsTakenForMissing) {
  constexpr size_t kBytes = 250'000;
  constexpr size_t kStripes = 18;
  HolderPool pool("abcdefghi");
  pool.set_failures(2);
  pool.hang_store();
  std::vector<size_t> order = pool.running();
  for (size_t i = 0; i < kStripes; ++i) {
    std::ranges::rotate(order, order.begin() + 1);
    const std::vector<size_t> of_records(order.begin(), order.begin() + 6);
    pool.save_stripe_on(of_records, {order[6], order[7]}, kBytes);
  }
  for (Holder& holder : pool.holders) holder.site.link_bytes_per_second = 4e6;
  pool.destroy(0);
  pool.destroy(4);
  pool.wait(2s + 3 * 2s);
  EXPECT_EQ(pool.count("stripes_held"), 2 * kStripes);  // A stripe is copied only if it seems beyond repair.
  pool.destroy(1);
  pool.destroy(5);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST(Repair, TwoLostRecordsOfAStripeAreRebuiltFromOneReadOfTheOthers) {
  HolderPool pool("abcdefghi");
  pool.set_failures(2);
  pool.hang_store();
  pool.save_stripe_on({0, 1, 2, 3, 4, 5}, {6, 7}, 40'000);
  for (const size_t number : {0, 1}) {
    pool.destroy(number);
    pool.end_lease(number);  // So that both losses are known at once.
  }
  pool.wait(900ms);
  EXPECT_EQ(pool.count("record_rebuilt"), 2);
  EXPECT_EQ(pool.count("sibling_fetched"), 4);
  EXPECT_EQ(pool.count("parity_fetched"), 1);
  for (const Slot slot : {0, 1}) EXPECT_EQ(pool.domains_with(slot).size(), 3);
}

// Blocks that are sent twice may make a second stripe, in another order. Helper 4 has a parity of each.
TEST(Repair, ParitiesOfTwoStripesOfOneRecordDoNotAddUp) {
  constexpr size_t kBytes = 1000;
  HolderPool pool("abcdefgh");
  pool.set_failures(2);
  pool.hang_store();
  pool.save_stripe_on({0, 1}, {3, 4}, kBytes);
  Stripe second = decode_stripe(pool.holders[3].disk.image().begin()->second.bytes).value();
  std::ranges::reverse(second.members);
  Parities parities(kBytes, 2);
  for (const Slot slot : {0, 1}) parities.add(1 - slot, pool.record(slot).body);
  for (second.row = 0; second.row < 2; ++second.row) {
    second.parity = parities.row(second.row);
    pool.holders[4 + second.row].depot.hold(second, [](const Result<>& synced) { EXPECT_TRUE(synced); });
  }
  pool.wait(5s);
  pool.destroy(4);
  pool.wait(2s);
  for (const Slot slot : {0, 1}) EXPECT_GE(pool.domains_with(slot).size(), 3) << slot;
}

// The first helper held what a link copies in 1.5 s, so the second may go 2 s and three times that later.
size_t lost_to_a_second_loss_in_a_burst(bool is_pressed) {
  constexpr size_t kBytes = 20'000;
  HolderPool pool("abcdef");
  for (Holder& holder : pool.holders) holder.intake_is_busy = true;
  pool.hang_store();
  for (int i = 0; i < 150; ++i) pool.save(0, 3, kBytes);
  for (Holder& holder : pool.holders) {
    holder.intake_is_busy = is_pressed;
    holder.site.link_bytes_per_second = 2e6;
  }
  const auto burst = [&](Duration time) {
    for (; time > 0s; time -= 40ms) pool.save(3, 4, 2 * kBytes);
  };
  burst(500ms);
  pool.destroy(0);
  burst(7s);
  pool.destroy(3);
  for (Holder& holder : pool.holders) holder.intake_is_busy = false;
  return pool.lost().size();
}

TEST(Repair, HelpersMayBeLostInTurnBesideNewBlocksWhileTheStoreHangs) {
  EXPECT_EQ(lost_to_a_second_loss_in_a_burst(false), 0);
}

TEST(Repair, HelpersMayBeLostInTurnInAPressingBurstWhileTheStoreHangs) {
  EXPECT_EQ(lost_to_a_second_loss_in_a_burst(true), 0);
}

}  // namespace
}  // namespace tp::testing
