#include "rank/writer/slabs.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

TEST(Slabs, ASlabIsReusedForASimilarSizeButNeverShared) {
  SlabCache cache(1 << 20);
  Slab first = cache.take(100'000);
  const Slab second = cache.take(100'000);
  const std::byte* address = first.get();
  EXPECT_NE(address, second.get());
  first.reset();
  EXPECT_EQ(cache.take(101'000).get(), address);
  EXPECT_EQ(cache.allocated_bytes(), 2 * SlabCache::capacity_for(100'000));
}

TEST(Slabs, ChangingSizesStayWithinTheLimit) {
  SlabCache cache(1 << 20);
  for (size_t size = 0; size < 900'000; size += 7'777) {
    cache.take(size);
    EXPECT_GE(SlabCache::capacity_for(size), size);
    EXPECT_LE(cache.allocated_bytes(), 1U << 20);
  }
  cache.clear();
  EXPECT_EQ(cache.allocated_bytes(), 0U);
}

}  // namespace
}  // namespace tp
