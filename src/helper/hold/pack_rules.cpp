#include "helper/hold/pack_rules.hpp"

namespace tp {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;
constexpr size_t kFullGroup = 40;
constexpr Duration kShortWait = 10s;

constexpr size_t kWideStep = 768;  // Blocks. A narrower step gives a helper few of them.

}  // namespace

Duration wait_for_more(const Unwritten& unwritten, size_t step_blocks, bool cache_crowded) {
  const auto& [records, bytes] = unwritten;
  if (bytes >= kMostPackBytes || (records >= kFullGroup && bytes >= 4 * kMiB)) return 0s;
  const bool more_may_come = step_blocks >= kWideStep && records < kWorthAFile;
  const bool large = bytes >= (more_may_come ? 32 : 16) * kMiB;
  // What a filling cache does not write now, it has to read back from the disk later.
  if (large && cache_crowded) return 0s;
  return large || records >= kFullGroup ? kShortWait : kLongestWait;
}

Duration patience_for(uint64_t bytes) { return 2s * static_cast<int64_t>(1 + bytes / (2 * kMiB)); }

uint64_t most_read_back_bytes(size_t step_blocks) { return (step_blocks >= kWideStep ? 24 : 16) * kMiB; }

}  // namespace tp
