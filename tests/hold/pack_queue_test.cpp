#include "helper/hold/pack_queue.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

// Each run always has another pack due, of the size that `sizes` gives.
class Backlogs : public ::testing::Test {
 protected:
  void add(const std::string& user, const std::string& run, uint64_t pack_bytes, bool awaited = true) {
    sizes[run] = pack_bytes;
    queue.set({{user, run}, 0}, user, {now, now, awaited});
    now += 1ms;
  }
  std::string write_one() {
    const StepName step = queue.next({}, now).value().second;
    queue.charge(step, sizes.at(step.run.run), now);
    written[step.run.run] += sizes.at(step.run.run);
    return step.run.run;
  }

  PackQueue queue;
  Instant now;
  std::map<std::string, uint64_t> sizes;
  std::map<std::string, double> written;
};

TEST_F(Backlogs, UsersGetEqualBytesHoweverManyRunsEachHasAndSoDoTheRunsOfEach) {
  for (const char* run : {"a", "b", "c"}) add("many", run, 48);
  add("many", "small packs", 6);
  add("one", "lone", 10);
  for (int pack = 0; pack < 5000; ++pack) write_one();
  EXPECT_NEAR(written["lone"] / (written["a"] + written["b"] + written["c"] + written["small packs"]), 1,
              0.01);
  EXPECT_NEAR(written["small packs"] / written["a"], 1, 0.02);
}

TEST_F(Backlogs, ANewcomerWaitsForAtMostOnePackAndThenHasOnlyItsShare) {
  add("heavy", "old", 48);
  for (int pack = 0; pack < 100; ++pack) write_one();
  for (const char* user : {"heavy", "quiet"}) {
    add(user, "new", 48);
    written.clear();
    EXPECT_TRUE(write_one() == "new" || write_one() == "new");
    for (int pack = 0; pack < 20; ++pack) write_one();
    EXPECT_NEAR(written["new"], written["old"], 2 * 48);
    queue.set({{user, "new"}, 0}, user, {});
  }
}

TEST_F(Backlogs, AStepThatAnAssemblerAwaitsPassesItsOwnUsersOthersAndNobodyElses) {
  add("heavy", "filling", 1, false);
  add("heavy", "awaited", 1);
  add("other", "also filling", 1, false);
  for (int pack = 0; pack < 100; ++pack) write_one();
  EXPECT_EQ(written, (std::map<std::string, double>{{"awaited", 50}, {"also filling", 50}}));
}

}  // namespace
}  // namespace tp
