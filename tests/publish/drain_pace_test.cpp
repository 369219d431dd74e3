// A drain goes at the pace of links, whatever the store does, and leaves each record as many copies as it
// needs.
#include <gtest/gtest-spi.h>

#include "publish/outage.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr double kLinkBytesPerSecond = 12.5e6;
constexpr size_t kRecordBytes = 400'000;

enum class StoreState : uint8_t { kWell, kSlow, kFull, kFailing, kHung };
constexpr std::array kStateNames{"IsWell", "IsSlow", "IsFull", "Fails", "Hangs"};

class Shrink : public ::testing::Test {
 protected:
  // Every helper gets about 32 MB, in copies or in stripes of four.
  void fill(size_t helpers, uint32_t failures, bool has_stripes, StoreState store = StoreState::kHung) {
    for (size_t i = 0; i < helpers; ++i) pool.join(static_cast<char>('a' + i));
    pool.set_failures(failures);
    pool.break_store();
    std::vector<size_t> order = pool.running();
    const size_t width = failures + (has_stripes ? 4 : 1);
    for (size_t pieces = 0; pieces < 80 * helpers; pieces += width) {
      for (size_t i = 0; i < width; ++i) std::swap(order[i], order[i + random.below(helpers - i)]);
      const std::vector<size_t> first(order.begin(), order.begin() + static_cast<ptrdiff_t>(width));
      const auto parities = first.end() - failures;
      has_stripes ? pool.save_stripe_on({first.begin(), parities}, {parities, first.end()}, kRecordBytes)
                  : pool.save_on(first, kRecordBytes);
    }
    for (Holder& holder : pool.holders) holder.site.link_bytes_per_second = kLinkBytesPerSecond;
    pool.outage.clear();
    sim::Files& files = pool.world.files;
    const std::array states{&files.slow, &files.full, &files.down, &files.hung};
    if (store != StoreState::kWell)
      pool.outage.push_back(states.at(static_cast<size_t>(store) - 1)->impose());
  }

  double bytes_on(size_t first, size_t end) {
    uint64_t bytes = 0;
    for (size_t i = first; i < end; ++i) bytes += pool.holders[i].depot.held_bytes();
    return static_cast<double>(bytes);
  }

  // The first `drainers` drain together. Afterwards the pool must bear a loss.
  void drain(size_t drainers) {
    const size_t all = pool.holders.size();
    const auto receivers = static_cast<double>(all - drainers);
    const double before = bytes_on(drainers, all);
    held = bytes_on(0, drainers) / receivers;
    for (size_t i = 0; i < drainers; ++i) {
      held = std::max(held, bytes_on(i, i + 1));
      pool.begin_drain(i);
    }
    const Duration began = pool.world.scheduler.now();
    for (std::set<size_t> left; left.size() < drainers && pool.world.scheduler.now() < began + 60s;) {
      pool.wait(20ms);
      for (size_t i = 0; i < drainers; ++i) {
        if (!left.contains(i) && pool.drain(i, 0s)) left.insert(i);
      }
    }
    seconds = to_seconds(pool.world.scheduler.now() - began);
    const auto copies = static_cast<double>(pool.records() * kRecordBytes * 2);
    missing = (copies - before) / receivers;
    pool.destroy(pool.running().back());
    EXPECT_THAT(pool.lost(), IsEmpty());
  }

  static double time_allowed_for(double bytes) { return 1.5 * bytes / kLinkBytesPerSecond + 2; }

  HolderPool pool{""};
  sim::Random& random = pool.world.scheduler.random;
  double seconds = 0;
  double held = 0;     // By the drainers, on the fullest of their links or the receivers'.
  double missing = 0;  // On each receiver's link, if all records are to have two copies.
};

class DrainPace : public Shrink, public ::testing::WithParamInterface<StoreState> {};
INSTANTIATE_TEST_SUITE_P(Store, DrainPace,
                         ::testing::Values(StoreState::kWell, StoreState::kSlow, StoreState::kFull,
                                           StoreState::kFailing, StoreState::kHung),
                         [](const auto& store) { return kStateNames.at(store.index); });

TEST_P(DrainPace, OneHelperWithStripesGoesAtThePaceOfItsLink) {
  fill(10, 1, true, GetParam());
  drain(1);
  EXPECT_LE(seconds, time_allowed_for(held));
}

TEST_P(DrainPace, HalfOfAPoolWithCopiesGoesAtThePaceOfItsLinks) {
  fill(10, 1, false, GetParam());
  drain(5);
  EXPECT_LE(seconds, time_allowed_for(held));
}

TEST_F(Shrink, APausedPartnerDoesNotHoldUpADrain) {
  fill(10, 1, false);
  pool.outage.push_back(pool.holders[1].process.pause());
  drain(1);
  EXPECT_LE(seconds, time_allowed_for(held));
}

TEST_F(Shrink, MostOfAPoolWithCopiesGoesAtThePaceOfTheReceiversLinks) {
  fill(12, 1, false);
  drain(9);
  EXPECT_LE(seconds, time_allowed_for(held));
}

TEST_F(Shrink, HalfOfAPoolThatBearsTwoFailuresGoesAtThePaceOfItsLinks) {
  fill(12, 2, false);
  drain(6);
  EXPECT_LE(seconds, time_allowed_for(held));
}

TEST_F(Shrink, OneHelperWithStripesForTwoFailuresGoesAtThePaceOfItsLink) {
  fill(12, 2, true);
  drain(1);
  EXPECT_LE(seconds, time_allowed_for(held));
}

// A known issue: journal/a-drain-takes-the-quickest-way-out.md. Its stripes become copies.
TEST_F(Shrink, ExpectedFailureHalfOfAPoolWithStripesMovesOnlyWhatItHolds) {
  fill(12, 1, true);
  drain(6);
  EXPECT_LE(seconds, time_allowed_for(missing));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(seconds, time_allowed_for(held)), "seconds");
}

TEST_P(Outage, ADrainerSendsOnlyTheCopiesThatWillBeMissing) {
  for (const size_t drainers : {1, 2}) {
    HolderPool pool("abcdefgh");
    const Slot slot = pool.save(0, 1);
    begin(pool);
    for (size_t i = 0; i < drainers; ++i) pool.begin_drain(i);
    for (size_t i = 0; i < drainers; ++i) ASSERT_TRUE(pool.drain(i, 2s));
    EXPECT_THAT(pool.domains_with(slot), SizeIs(2));
    EXPECT_LE(pool.count("pieces_held"), drainers == 1 ? 1 : 3);  // Both may choose the same helper.
  }
}

TEST_P(Outage, TwoDrainersDoNotCountOnEachOther) {
  HolderPool pool("abcde");
  const Slot slot = pool.save_on({0, 1, 2});
  begin(pool);
  for (const size_t number : {3, 4}) pool.outage.push_back(pool.holders[number].site.full_disk.impose());
  for (const size_t number : {0, 1}) {  // Neither hears of the other's drain from etcd.
    pool.holders[number].node.begin_draining();
    pool.holders[number].depot.drain();
  }
  pool.wait(10s);
  EXPECT_EQ(pool.domains_with(slot), "abc");
}

TEST_P(Outage, SurplusCopiesGoAndThoseOfTheSenderStay) {
  HolderPool pool("abcdef");
  const Slot slot = pool.save(4, 5, kLarge);
  begin(pool);
  for (const size_t paused : {4, 5}) {
    {
      const sim::Undo pause = pool.holders[paused].process.pause();
      pool.wait(4s);
      EXPECT_THAT(pool.domains_with(slot), SizeIs(3));
    }
    pool.wait(HolderPool::kLease);
    EXPECT_EQ(pool.domains_with(slot), "ef");
  }
  pool.destroy(4);
  pool.wait(kWellWithinALease);
  EXPECT_THAT(pool.domains_with(slot), SizeIs(2));
}

TEST_P(Outage, ASurplusCopyStaysIfADrainerHasCountedOnItMeanwhile) {
  for (const size_t drainer : {0, 1, 2}) {
    for (Duration offset = 0ms; offset < 600ms; offset += 25ms) {
      HolderPool pool("abcde");
      begin(pool);
      for (Holder& holder : pool.holders) holder.site.link_delay = 40ms;
      const Slot slot = pool.save_on({0, 1, 2});
      pool.wait(kSurveyInterval + offset);
      ASSERT_TRUE(pool.drain(drainer));
      for (int look = 0; look < 100; ++look) {
        ASSERT_GE(pool.domains_with(slot).size(), 2) << drainer << " after " << to_ms(offset);
        pool.wait(10ms);
      }
    }
  }
}

}  // namespace
}  // namespace tp::testing
