#include "common/analysis/features/features.hpp"

#include <cmath>

#include "common/analysis/features/labeller.hpp"
#include "common/analysis/features/stitcher.hpp"
#include "common/analysis/packed.hpp"
#include "common/format/axes.hpp"

namespace tp::analysis {
namespace {

// A share's census and open patch. The strings are packed arrays.
struct FeaturePart {
  uint64_t whole_count = 0;
  std::string whole;  // The census's total, then its largest.
  std::string regions;
  std::string faces;
  std::string runs;
  MSGPACK_DEFINE(whole_count, whole, regions, faces, runs)
};

Result<> keep_within(Stitcher& stitcher, size_t limit_bytes) {
  if (stitcher.held_bytes() <= limit_bytes) return {};
  stitcher.settle();
  if (stitcher.held_bytes() > limit_bytes) stitcher.give_up_blank_faces();
  if (stitcher.held_bytes() <= limit_bytes) return {};
  return fail(Code::kInvalid,
              "too many regions cross block borders: they need over {} MiB. Is the threshold in the noise?",
              limit_bytes >> 20);
}

class FeatureMapper final : public Mapper {
 public:
  explicit FeatureMapper(const FieldSpec& field)
      : longest_axis_(std::ranges::max(field.shape)), labeller_(field) {}

  Result<> add(const Cells& cells) override {
    if (longest_axis_ > UINT32_MAX) return fail(Code::kInvalid, "an axis has over {} cells", UINT32_MAX);
    stitcher_.add(labeller_.label(cells));
    return keep_within(stitcher_, kMaxShareBorderBytes);
  }

  Result<std::string> finish() override {
    stitcher_.settle();
    const Census& census = stitcher_.census();
    std::vector<Region> whole{census.total};
    whole.insert(whole.end(), census.largest.begin(), census.largest.end());
    const Patch open = stitcher_.open_patch();
    return serialize(FeaturePart{census.count, pack_array(whole), pack_array(open.regions),
                                 pack_array(open.faces), pack_array(open.runs)});
  }

 private:
  uint64_t longest_axis_;
  Labeller labeller_;
  Stitcher stitcher_;
};

class FeatureReducer final : public Reducer {
 public:
  explicit FeatureReducer(FieldSpec field) : field_(std::move(field)) {}

  Result<> add(std::string_view bytes) override {
    const auto part = deserialize<FeaturePart>(bytes_of(bytes));
    if (!part) return fail(part.error());
    const auto whole = unpack_array<Region>(part->whole, (kMaxListedRegions + 1) * sizeof(Region));
    auto regions = unpack_array<Region>(part->regions, kMaxShareBorderBytes);
    auto faces = unpack_array<FaceShape>(part->faces, kMaxShareBorderBytes);
    auto runs = unpack_array<FaceRun>(part->runs, kMaxShareBorderBytes);
    if (!whole || whole->empty() || !regions || !faces || !runs) {
      return fail(Code::kCorrupt, "malformed data: an array is damaged");
    }
    const Patch patch{std::move(*regions), std::move(*faces), std::move(*runs)};
    if (!well_formed(patch)) return fail(Code::kCorrupt, "malformed data: faces and regions disagree");
    stitcher_.census().merge({part->whole_count, whole->front(), {whole->begin() + 1, whole->end()}});
    stitcher_.add(patch);
    return keep_within(stitcher_, kMaxMergeBorderBytes);
  }

  Result<Json> finish(Attachments& /*attachments*/) override {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (field_.periodic[axis] && field_.shape[axis] > kMaxPeriodCells)
        return fail(Code::kInvalid, "a periodic axis has over {} cells", kMaxPeriodCells);
    }
    stitcher_.close(field_.shape);
    const Census& census = stitcher_.census();
    if (__uint128_t{census.total.cells} * std::ranges::max(field_.shape) > UINT64_MAX) {
      return fail(Code::kInvalid, "the cells above the threshold times the longest axis exceed 2^64");
    }
    Json json{{"threshold", field_.features_above.value_or(0)}, {"count", census.count}};
    json.update(amounts(census.total));
    Json& listed = json["regions"] = Json::array();
    for (const Region& region : census.largest) listed.push_back(describe(region));
    return json;
  }

 private:
  [[nodiscard]] Json amounts(const Region& region) const {
    if (is_stretched(field_)) return {{"cells", region.cells}};  // Their sizes are not known here.
    double cell_volume = 1;
    for (size_t axis = 3 - field_.dimensions; axis < 3; ++axis) cell_volume *= std::abs(field_.spacing[axis]);
    return {{"cells", region.cells},
            {"volume", static_cast<double>(region.cells) * cell_volume},
            {"mass", region.value_sum.value() * cell_volume}};
  }

  [[nodiscard]] Json describe(const Region& region) const {
    std::array<double, 3> centroid{};
    Extent stop{};
    for (size_t axis = 0; axis < 3; ++axis) {
      const double mean = static_cast<double>(region.index_sums[axis]) / static_cast<double>(region.cells);
      const double index = std::fmod(mean, static_cast<double>(field_.shape[axis]));  // It may wrap around.
      centroid[axis] = is_stretched(field_) ? index : field_.origin[axis] + index * field_.spacing[axis];
      stop[axis] = uint64_t{region.last[axis]} + 1;
    }
    Json json = amounts(region);
    json[is_stretched(field_) ? "mean_index" : "centroid"] = json_axes(field_, centroid);
    json["bounding_box"] = {{"start", json_axes(field_, region.first)}, {"stop", json_axes(field_, stop)}};
    return json;
  }

  FieldSpec field_;
  Stitcher stitcher_;
};

}  // namespace

std::unique_ptr<Mapper> feature_mapper(const FieldSpec& field) {
  return std::make_unique<FeatureMapper>(field);
}

std::unique_ptr<Reducer> feature_reducer(const FieldSpec& field) {
  return std::make_unique<FeatureReducer>(field);
}

}  // namespace tp::analysis
