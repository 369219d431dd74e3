#include "helper/hold/pack_rules.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = kKiB * kKiB;
constexpr std::array kRawSizes{4 * kKiB, kMiB, 8 * kMiB};

TEST(Waiting, FewRecordsWaitForTheAssemblerEvenInACrowdedCache) {
  for (const uint64_t raw : kRawSizes) {
    for (size_t records = 1; records < kWorthAFile; ++records)
      EXPECT_EQ(wait_for_more({records, records * (raw * 2 / 15 + 4 * kKiB)}, 2000, true), kLongestWait);
  }
}

TEST(Waiting, ANarrowStepDoesNotWaitForRecordsThatWillNotCome) {
  EXPECT_EQ(wait_for_more({15, 16 * kMiB}, 128, true), 0s);
}

TEST(Waiting, LargePacksDoNotWait) {
  EXPECT_EQ(wait_for_more({1, 48 * kMiB}, 2000, false), 0s);
  EXPECT_EQ(wait_for_more({40, 4 * kMiB}, 2000, false), 0s);
  EXPECT_EQ(wait_for_more({20, 16 * kMiB}, 2000, true), 0s);
  EXPECT_EQ(wait_for_more({2, 32 * kMiB}, 2000, true), 0s);
  EXPECT_EQ(wait_for_more({20, 16 * kMiB}, 2000, false), 10s);
  EXPECT_EQ(wait_for_more({40, kMiB}, 2000, true), 10s);
}

}  // namespace
}  // namespace tp
