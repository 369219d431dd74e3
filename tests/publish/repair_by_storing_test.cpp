// Records that lack cover go to the store, if it takes them.
#include "publish/outage.hpp"

namespace tp::testing {
namespace {

using ::testing::IsEmpty;

TEST(Repair, APackIsNotWrittenAgainAndAgainWhileItsManifestCannotBeRead) {
  HolderPool pool("abc");
  pool.save(0, 1);
  ASSERT_TRUE(pool.world.files.put(layout::manifest(pool.step.run, 0), {Buffer(std::string("unreadable"))}));
  pool.flush(0);
  pool.wait(20s);
  EXPECT_EQ(pool.world.files.list(layout::step_folder(pool.step.run, 0)).value().size(), 1);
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

}  // namespace
}  // namespace tp::testing
