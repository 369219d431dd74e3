#include "common/codec/plateau.hpp"

#include <optional>
#include <utility>

#include "common/codec/bit_stream.hpp"
#include "common/codec/escapes.hpp"
#include "common/codec/mask.hpp"

namespace tp::codec {
namespace {

constexpr size_t kShortestPlateau = 3;  // Shorter runs are mostly the field passing through that level.

// The code that a tenth of the sampled cells share with their neighbours.
template <class Code>
std::optional<uint32_t> common_level(std::span<const Code> codes) {
  constexpr size_t kSamples = 256;
  std::vector<uint32_t> flat;
  for (size_t sample = 0; sample < kSamples; ++sample) {
    const size_t at = golden_step(sample) * (codes.size() - 1) >> 16;
    if (at >= 2 && codes[at] == codes[at - 1] && codes[at] == codes[at - 2]) flat.push_back(codes[at]);
  }
  std::ranges::sort(flat);
  std::optional<uint32_t> level;
  for (size_t first = 0, beaten = kSamples / 10; first + beaten < flat.size(); ++first) {
    for (; first + beaten < flat.size() && flat[first + beaten] == flat[first]; ++beaten) level = flat[first];
  }
  return level;
}

// Counts the runs of one level, and their ends that are cliffs.
template <class Code>
struct Outline {
  std::span<const Code> codes;
  size_t runs = 0;
  size_t cliffs = 0;

  // False if the run is no part of a plateau.
  bool add(size_t first, size_t count) {
    if (count < kShortestPlateau) return false;
    ++runs;
    for (const size_t beside : {first - 1, first + count}) {
      if (beside < codes.size() && fold_sign(codes[beside] - codes[first]) > 2) ++cliffs;
    }
    return true;
  }

  [[nodiscard]] bool is_steep() const { return 2 * cliffs > runs; }
};

}  // namespace

size_t mask_plateau(std::span<const uint32_t> codes, uint8_t* mask) {
  const std::optional<uint32_t> found = common_level(codes);
  if (!found) return 0;
  const uint32_t level = *found;
  std::ranges::transform(codes, mask, [level](uint32_t code) { return code == level ? 1 : 0; });
  size_t cells = 0;
  Outline<uint32_t> outline{codes};
  for_masked_runs({mask, codes.size()}, [&](size_t first, size_t count) {
    if (outline.add(first, count)) {
      cells += count;
    } else {
      std::fill_n(mask + first, count, 0);
    }
  });
  return outline.is_steep() ? cells : 0;
}

std::span<uint32_t> plateau_runs(std::span<const uint16_t> codes, uint64_t* bitmap, uint32_t* runs) {
  const std::optional<uint32_t> level = common_level(codes);
  if (!level) return {};
  find_code(codes, *level, bitmap);
  const size_t found = find_runs(bitmap, codes.size(), runs).size();
  Outline<uint16_t> outline{codes};
  size_t kept = 0;
  for (size_t run = 0, end = 0, kept_end = 0; run < found; run += 2) {
    const size_t first = end + runs[run];
    const size_t count = runs[run + 1];
    end = first + count;
    if (!outline.add(first, count)) continue;
    runs[kept++] = first - std::exchange(kept_end, end);
    runs[kept++] = count;
  }
  return {runs, outline.is_steep() ? kept : 0};
}

}  // namespace tp::codec
