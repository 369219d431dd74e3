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

TEST(Probe, TheLastIsAnEighthOfTheBlockOrOneChunk) {
  EXPECT_THAT(probes_for(256 * kKiB), ElementsAre(1, 32));
  EXPECT_THAT(probes_for(3 * kMaxChunkBytes), ElementsAre(12, 384));
  EXPECT_THAT(probes_for(64 * kMaxChunkBytes), ElementsAre(256, 1024));
  EXPECT_THAT(probes_for(256 * kMaxChunkBytes), ElementsAre(1024));
  EXPECT_THAT(probes_for(0), ElementsAre(0, 0));
}

TEST(Probe, AnOlderHelperGetsOneWithAWholeChunkOrNothing) {
  EXPECT_THAT(probes_for(kMaxChunkBytes, false), ElementsAre(0));
  EXPECT_THAT(probes_for(2 * kMaxChunkBytes, false), ElementsAre(1024));
}

}  // namespace
}  // namespace tp
