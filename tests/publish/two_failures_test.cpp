// Repair in a pool that bears two failures. The store is down, so helpers have only each other.
#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

using ::testing::Ge;
using ::testing::IsEmpty;
using ::testing::SizeIs;

struct PoolForTwo : HolderPool {
  explicit PoolForTwo(std::string_view domains, uint64_t seed = 1) : HolderPool(domains, seed) {
    set_failures(2);
    break_store();
  }

  uint32_t bears() {
    uint32_t least = kMostFailures;
    for (const size_t number : running()) least = std::min(least, holders[number].depot.bears());
    return least;
  }
};

TEST(TwoFailures, OneOfTwoSurvivorsMakesTheThirdCopyInAThirdDomain) {
  PoolForTwo pool("aaaabbbbcd");
  for (int i = 0; i < 20; ++i) pool.save_on({0, 4, 8});
  pool.wait(1s);
  pool.destroy(8);
  pool.wait(20s);
  for (Slot slot = 0; slot < 20; ++slot) EXPECT_EQ(pool.domains_with(slot), "abd");
  EXPECT_EQ(pool.count("record_repaired"), 20);
  EXPECT_EQ(pool.bears(), 2);
}

TEST(TwoFailures, ASurvivorStandsInForOneThatMissesNobody) {
  PoolForTwo pool("abcde");
  for (int i = 0; i < 20; ++i) pool.save_on({0, 1, 2});
  const sim::Undo cut = pool.world.fabric.cut([&](const sim::Site& from, const sim::Site& to) {
    return &from == &pool.holders[0].site && &to == &pool.holders[2].site;
  });
  pool.wait(6s);
  for (Slot slot = 0; slot < 20; ++slot) EXPECT_THAT(pool.domains_with(slot), SizeIs(Ge(4)));
}

TEST(TwoFailures, RaisingTheSettingGivesHeldRecordsThreeCopies) {
  PoolForTwo pool("abcde");
  pool.set_failures(1);
  pool.save(0, 1);
  pool.save_stripe({0, 1, 2}, 3);
  std::list<sim::Undo> stuck;
  for (Holder& holder : pool.holders) stuck.push_back(holder.site.stuck_disk.impose());
  pool.set_failures(2);
  for (int look = 0; look < 50; ++look, pool.wait(10ms)) ASSERT_EQ(pool.bears(), 1);
  stuck.clear();
  for (int look = 0; look < 500 && pool.bears() < 2; ++look) pool.wait(10ms);
  EXPECT_EQ(pool.bears(), 2);
  for (Slot slot = 0; slot < 4; ++slot) EXPECT_THAT(pool.domains_with(slot), SizeIs(Ge(3)));
}

TEST(TwoFailures, ALoneParitySaysSoItselfOnceTheSettingIsRaised) {
  PoolForTwo pool("abcde");
  pool.set_failures(1);
  pool.save_stripe({0, 1, 2}, 3);
  const sim::Undo paused = pool.holders[0].process.pause();
  pool.set_failures(2);
  pool.wait(500ms);
  EXPECT_EQ(pool.holders[3].depot.bears(), 1);
  pool.wait(4s);
  EXPECT_EQ(pool.holders[3].depot.bears(), 2);
}

TEST(TwoFailures, ALoneParityFindsOutAboutCopiesThatNobodyToldItOf) {
  PoolForTwo pool("abcde");
  pool.set_failures(1);
  pool.save_stripe({0, 1}, 2);
  for (const Slot slot : {0, 1})
    pool.holders[slot].depot.placed(pool.step, {pool.key(slot)},
                                    {pool.incarnation(slot), pool.incarnation(3), pool.incarnation(4)});
  pool.set_failures(2);
  pool.wait(3s);
  EXPECT_EQ(pool.bears(), 2);
}

TEST(TwoFailures, AStripeOutlivesAnyTwoOfItsDisks) {
  for (size_t first = 0; first < 6; ++first) {
    for (size_t second = first; second < 6; ++second) {
      SCOPED_TRACE(fmt::format("{} and {}", first, second));
      PoolForTwo pool("abcdefg");
      pool.save_stripe_on({0, 1, 2, 3}, {4, 5});
      pool.wait(1s);
      for (const size_t number : std::set{first, second}) pool.destroy(number);
      pool.wait(900ms);
      EXPECT_EQ(pool.bears(), 2);
      pool.wait(10s);
      EXPECT_EQ(pool.count("record_fetched_for_stripe"), 0);
      for (const size_t number : {first, second}) {
        if (number >= 4) continue;
        EXPECT_THAT(pool.domains_with(static_cast<Slot>(number)), SizeIs(3));
      }
      EXPECT_THAT(pool.lost(), IsEmpty());
    }
  }
}

TEST(TwoFailures, ParitiesThatDoNotKnowOfEachOtherAreCopiedAndMeetInTheStore) {
  PoolForTwo pool("abcdefgh");
  pool.save_stripe_on({0, 1, 2}, {3, 4}, 1000, false);
  for (const size_t number : {0, 1}) pool.destroy(number);
  pool.wait(3s);
  for (const size_t number : {3, 4}) pool.destroy(number);
  pool.wait(3s);
  EXPECT_EQ(pool.count("record_rebuilt"), 0);
  EXPECT_THAT(pool.lost(), IsEmpty());
}

TEST(TwoFailures, ADrainerPassesItsRecordsToThreeDomains) {
  PoolForTwo pool("abcdefgh");
  const Slot slot = pool.save_on({0, 1, 2});
  for (const size_t number : {0, 1, 2}) pool.begin_drain(number);
  pool.destroy(1);
  pool.destroy(2);
  ASSERT_TRUE(pool.drain(0));
  EXPECT_THAT(pool.domains_with(slot), SizeIs(3));
  EXPECT_EQ(pool.count("pieces_held"), 3);
}

TEST(TwoFailures, PairsOfLossesAndDrainsInTurnLoseNothing) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    PoolForTwo pool("abcdefg", seed);
    sim::Random& random = pool.world.scheduler.random;
    for (size_t i = 0; i < 7; ++i) {
      pool.save_on({i, (i + 1) % 7, (i + 3) % 7});
      pool.save_stripe_on({i, (i + 1) % 7, (i + 2) % 7}, {(i + 3) % 7, (i + 5) % 7});
    }
    for (char domain = 'h'; domain < 'q';) {
      for (int i = 0; i < 3; ++i) pool.join(domain++);
      ASSERT_TRUE(pool.drain(pool.running().at(random.below(10))));
      pool.destroy(pool.running().at(random.below(9)));
      pool.wait(random.around(100us, 2s));
      pool.cut_power(pool.running().at(random.below(8)));
      pool.wait(8s);
      ASSERT_EQ(pool.bears(), 2);
    }
    ASSERT_THAT(pool.lost(), IsEmpty());
  }
}

}  // namespace
}  // namespace tp::testing
