#include "client/probe.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

using testing::ElementsAre;

constexpr size_t kKiB = 1024;

// The size of each of a grant's probes, in KiB.
std::vector<size_t> probes_for(size_t missing, bool takes_lead = true) {
  std::vector<size_t> sizes;
  Probe probe;
  do {
    const size_t chunk = std::min(missing, kMaxChunkBytes);
    probe = next_probe(probe, missing, chunk, takes_lead);
    EXPECT_EQ(probe.is_chunk, probe.bytes == kMaxChunkBytes);
    sizes.push_back(probe.bytes / kKiB);
  } while (probe.more);
  return sizes;
}

TEST(Probe, TheLastIsAnEighthOfTheBlockUpToALimit) {
  EXPECT_THAT(probes_for(256 * kKiB), ElementsAre(1, 32));
  EXPECT_THAT(probes_for(kMaxChunkBytes), ElementsAre(4, 128));
  EXPECT_THAT(probes_for(8 * kMaxChunkBytes), ElementsAre(32, 256));
  EXPECT_THAT(probes_for(64 * kMaxChunkBytes), ElementsAre(256));
  EXPECT_THAT(probes_for(0), ElementsAre(0, 0));
}

TEST(Probe, ASmallChunkGoesWholeAndEndsTheSoundings) {
  const Probe probe = next_probe({}, 8 * kMaxChunkBytes, 20 * kKiB, true);
  EXPECT_EQ(probe.bytes, 20 * kKiB);
  EXPECT_TRUE(probe.is_chunk);
  EXPECT_FALSE(probe.more);
}

TEST(Probe, AnOlderHelperGetsOneWithAWholeChunkOrNothing) {
  EXPECT_THAT(probes_for(kMaxChunkBytes, false), ElementsAre(0));
  EXPECT_THAT(probes_for(2 * kMaxChunkBytes, false), ElementsAre(1024));
}

}  // namespace
}  // namespace tp
