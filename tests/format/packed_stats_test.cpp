#include "common/format/packed_stats.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

TEST(PackedStats, ReadAsTheyWereSerializedAndNotWhenCutShort) {
  Stats reused;
  for (int bits = 0; bits < 64; ++bits) {
    const uint64_t up = UINT64_MAX >> bits;
    const int64_t down = INT64_MIN >> bits;
    const auto narrow = static_cast<int32_t>(down >> 32);
    Stats stats{up, static_cast<double>(down), static_cast<double>(up), 0.5 * bits, HUGE_VAL, 1, 2, 3};
    stats.histogram = {narrow, down, std::vector<uint64_t>(bits, up)};
    stats.log_histogram = {static_cast<uint8_t>(up), up, std::vector<LogBin>(bits % 20, {bits, narrow, up})};
    stats.parts = std::vector<Stats>(bits % 3, stats);
    const std::string bytes = serialize(stats);
    ASSERT_TRUE(unpack_stats(bytes, reused));
    EXPECT_EQ(serialize(reused), bytes);
    for (size_t size = bits % 7; size < bytes.size(); size += 7)
      ASSERT_FALSE(unpack_stats(bytes.substr(0, size), reused));
  }
}

TEST(PackedStats, PartsOfPartsAndNegativeCountsAreRefused) {
  Stats stats;
  std::string bytes = serialize(stats);
  bytes[1] = '\xff';
  EXPECT_FALSE(unpack_stats(bytes, stats));
  stats.parts.emplace_back().parts.emplace_back();
  EXPECT_FALSE(unpack_stats(serialize(stats), stats));
}

}  // namespace
}  // namespace tp
