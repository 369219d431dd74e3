#include "common/codec/plateau.hpp"

#include <optional>

#include "common/codec/bit_stream.hpp"
#include "common/codec/cells.hpp"
#include "common/codec/mask.hpp"

namespace tp::codec {
namespace {

constexpr size_t kShortestPlateau = 3;  // Shorter runs are mostly the field passing through that level.

// The code that a tenth of the sampled cells share with their neighbours.
std::optional<uint32_t> common_level(std::span<const uint32_t> codes) {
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

}  // namespace

size_t mask_plateau(std::span<const uint32_t> codes, uint8_t* mask) {
  const std::optional<uint32_t> found = common_level(codes);
  if (!found) return 0;
  const uint32_t level = *found;
  std::ranges::transform(codes, mask, [level](uint32_t code) { return code == level ? 1 : 0; });
  size_t cells = 0;
  size_t runs = 0;
  size_t cliffs = 0;
  for_masked_runs({mask, codes.size()}, [&](size_t first, size_t count) {
    if (count < kShortestPlateau) {
      std::fill_n(mask + first, count, 0);
      return;
    }
    cells += count;
    ++runs;
    for (const size_t beside : {first - 1, first + count}) {
      if (beside < codes.size() && fold_sign(codes[beside] - level) > 2) ++cliffs;
    }
  });
  return 2 * cliffs > runs ? cells : 0;
}

}  // namespace tp::codec
