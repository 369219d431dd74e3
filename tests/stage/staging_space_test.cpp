#include "helper/stage/staging_space.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

struct Filling {
  static constexpr uint64_t kTotal = 10'000;

  double take_all(const std::string& user) {
    for (; StagingSpace{kTotal, kTotal - std::min(kTotal, used), [this] { return held; }}.takes(user, 1);
         ++used)
      ++held[user];
    return static_cast<double>(held[user]) / kTotal;
  }

  std::map<std::string, uint64_t> held;
  uint64_t used = 0;
};

TEST(StagingSpace, EachUserLeavesRoomForTheNext) {
  Filling space;
  EXPECT_NEAR(space.take_all("ann"), 0.9, 0.001);
  EXPECT_NEAR(space.take_all("bo"), 0.08, 0.001);
  EXPECT_NEAR(space.take_all("cy"), 0.016, 0.001);
  EXPECT_LT(space.used, Filling::kTotal);
}

TEST(StagingSpace, AUsersSmallRunsGetHalfOfWhatHerLargeOnesLeave) {
  Filling filling;
  filling.take_all("ann");
  const auto takes = [&](uint64_t held_by_run) {
    return StagingSpace{.total_bytes = Filling::kTotal,
                        .free_bytes = Filling::kTotal - filling.used,
                        .held_by_user = [&] { return filling.held; },
                        .held_by_run = held_by_run}
        .takes("ann", 1);
  };
  EXPECT_FALSE(takes(600));
  for (; takes(100); ++filling.used) ++filling.held["ann"];
  EXPECT_EQ(filling.held["ann"], 9500);
  EXPECT_NEAR(filling.take_all("bo"), 0.08, 0.001);
}

TEST(StagingSpace, UsersLeaveRoomOnADiskThatIsSmallerThanTheLimit) {
  constexpr uint64_t kLimit = 1'000'000;
  std::map<std::string, uint64_t> held;
  StagingSpace space{kLimit, kLimit, [&] { return held; }, 1000, [](uint64_t room) { return room / 8; }};
  for (const char* user : {"ann", "bo", "cy"}) {
    for (; space.takes(user, 1); --space.free_on_disk) ++held[user];
  }
  EXPECT_NEAR(held["ann"], 700, 1);
  EXPECT_NEAR(held["bo"], 210, 2);
  EXPECT_NEAR(held["cy"], 63, 2);
}

TEST(StagingSpace, ARepairLeavesRoomOnADiskThatHelpersShare) {
  constexpr uint64_t kLimit = 1'000'000;
  constexpr uint64_t kHelpers = 16;
  std::map<std::string, uint64_t> held;  // By each helper alike.
  StagingSpace space{kLimit,  kLimit, [&] { return held; }, 100'000, [](uint64_t room) { return room / 8; },
                     kHelpers};
  for (; space.takes("large", 1); space.free_on_disk -= kHelpers) ++held["large"];
  ASSERT_TRUE(space.takes("small", 1));
  // One helper dies. Its folder stays, and the others copy again all that it held.
  space.free_on_disk -= std::min(space.free_on_disk, held["large"]);
  EXPECT_TRUE(space.takes("small", 1));
}

TEST(StagingSpace, TheLastPartOutlastsTheRepairOfALargeUsersRecords) {
  Filling space{{{"ann", 13'000}}, 13'000};
  EXPECT_EQ(space.take_all("ann"), 1.3);
  EXPECT_NEAR(space.take_all("bo"), 0.08, 0.001);
  EXPECT_NEAR(space.take_all("cy"), 0.016, 0.001);
}

}  // namespace
}  // namespace tp
