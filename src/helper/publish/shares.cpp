#include "helper/publish/shares.hpp"

#include <algorithm>

#include "common/analysis/pictures/pictures.hpp"
#include "common/format/layout.hpp"

namespace tp {
namespace {

constexpr uint64_t kLeastShareBytes = uint64_t{8} << 20;
constexpr uint64_t kMostShareBytes = uint64_t{256} << 20;
constexpr uint64_t kUsualShares = 32;  // So many of a plug-in's largest outputs fit in a merge.
constexpr uint64_t kBytesForABlock = uint64_t{16} << 10;  // What finding and reading a block costs.

uint64_t cost_of(const FieldSpec& spec, std::span<const StoredBlock> blocks) {
  uint64_t total = 0;
  for (const StoredBlock& block : blocks) total += block.box.cells() * size_of(spec.dtype) + kBytesForABlock;
  return total;
}

Box bounds_of(std::span<const StoredBlock> blocks) {
  Point low = blocks.front().box.first();
  Point high{};
  for (const StoredBlock& block : blocks) {
    std::ranges::transform(low, block.box.first(), low.begin(), std::ranges::min);
    std::ranges::transform(high, block.box.ends(), high.begin(), std::ranges::max);
  }
  std::ranges::transform(high, low, high.begin(), std::minus());
  return Box::of(low, high);
}

void name_later_boxes(std::span<AnalysisShare> shares) {
  std::vector<Box> bounds;
  for (const AnalysisShare& later : shares) {
    bounds.push_back(bounds_of(later.blocks));
    for (size_t earlier = 0; earlier + 1 < bounds.size(); ++earlier) {
      const auto meets = [&](const Box& box) { return intersect(bounds[earlier], box).cells() > 0; };
      if (!meets(bounds.back())) continue;
      for (const StoredBlock& block : later.blocks) {
        if (meets(block.box)) shares[earlier].later_boxes.push_back(block.box);
      }
    }
  }
}

}  // namespace

std::optional<uint64_t> memory_to_merge(const FieldSpec& pass, const FieldResult& field) {
  constexpr uint64_t kFeatureBytesOfACell = 64;  // Every other one may be a region.
  if (!pass.plugins.empty() || cost_of(pass, field.blocks) > kLeastShareBytes) return std::nullopt;
  return 4 * memory_of(field.stats) + (pass.pictures ? analysis::memory_of_pictures(pass) : 0) +
         (pass.features_above ? cells_counted(field.stats) * kFeatureBytesOfACell : 0);
}

std::vector<AnalysisShare> share_out(const Declaration& declaration, const Manifest& manifest,
                                     const FieldResult& field) {
  const FieldSpec& spec = declaration.fields[field.field];
  const uint64_t total = cost_of(spec, field.blocks);
  const uint64_t share_bytes =
      std::clamp((total + kUsualShares - 1) / kUsualShares, kLeastShareBytes, kMostShareBytes);
  std::vector<StoredBlock> blocks = field.blocks;
  std::ranges::stable_sort(blocks, {}, &StoredBlock::given_start);

  std::vector<AnalysisShare> shares;
  std::map<uint32_t, uint32_t> key_of_file;
  uint64_t bytes = share_bytes;
  for (StoredBlock& block : blocks) {
    if (bytes >= share_bytes) {
      shares.push_back({.stats = field.stats});
      key_of_file.clear();
      bytes = 0;
    }
    AnalysisShare& share = shares.back();
    const auto [key, is_new] = key_of_file.emplace(block.file, share.keys.size());
    if (is_new)
      share.keys.push_back(layout::step_file(declaration.id, manifest.step, manifest.files[block.file]));
    block.file = key->second;
    bytes += cost_of(spec, {&block, 1});
    share.blocks.push_back(std::move(block));
  }
  if (shares_faces(spec)) name_later_boxes(shares);
  return shares;
}

}  // namespace tp
