#include "common/analysis/pictures/pictures.hpp"

#include "common/analysis/pictures/files.hpp"
#include "common/analysis/pictures/mean_grid.hpp"
#include "common/format/axes.hpp"
#include "common/format/layout.hpp"

namespace tp::analysis {
namespace {

enum class Kind : uint8_t { kSlice, kProjection, kPreview };

struct View {
  Kind kind;
  size_t axis;  // The one that a picture looks along.
  GridShape shape;
  MeanGrid grid;
};

// A preview with a voxel for every cell or two would outweigh the compressed field.
GridShape preview_shape(const FieldSpec& field) {
  constexpr uint64_t kVoxelCells = 8;
  constexpr uint64_t kLeastVoxels = 8;
  GridShape shape{{{}, field.shape}, {}};
  for (size_t axis = 0; axis < 3; ++axis) {
    shape.bin_size[axis] = std::max((field.shape[axis] - 1) / kMaxPreviewSide + 1,
                                    std::min(field.shape[axis] / kLeastVoxels, kVoxelCells));
  }
  return shape;
}

// A pixel covers as many cells up as across, so that shapes are kept, unless that would leave only a sliver.
GridShape picture_shape(const FieldSpec& field, Kind kind, size_t axis) {
  constexpr uint64_t kSliverPixels = 64;
  GridShape shape{{{}, field.shape}, {}};
  const uint64_t longest = std::max(field.shape[(axis + 1) % 3], field.shape[(axis + 2) % 3]);
  const uint64_t square = (longest - 1) / kMaxPictureSide + 1;
  for (size_t each = 0; each < 3; ++each) {
    shape.bin_size[each] = std::clamp<uint64_t>(field.shape[each] / kSliverPixels, 1, square);
  }
  if (kind == Kind::kSlice) {
    shape.window.start[axis] = field.shape[axis] / 2;
    shape.window.extent[axis] = 1;
  }
  shape.bin_size[axis] = shape.window.extent[axis];
  return shape;
}

// A field of fewer than three dimensions is its own only slice.
std::vector<View> views_of(const FieldSpec& field, const Stats& stats) {
  std::vector<View> views;
  const auto add = [&](Kind kind, size_t axis) {
    const GridShape shape = kind == Kind::kPreview ? preview_shape(field) : picture_shape(field, kind, axis);
    views.push_back({kind, axis, shape, MeanGrid(field, stats, shape)});
  };
  add(Kind::kSlice, 0);
  if (field.dimensions == 3) {
    for (size_t axis = 1; axis < 3; ++axis) add(Kind::kSlice, axis);
    for (size_t axis = 0; axis < 3; ++axis) add(Kind::kProjection, axis);
  }
  add(Kind::kPreview, 0);
  return views;
}

// A field of fewer than three dimensions is seen along an axis that it does not have.
std::string line_of_sight(const FieldSpec& field, size_t axis) {
  if (field.dimensions == 3) return axis_name(field, axis);
  const std::array names{"z", "y", "x"};
  return *std::ranges::find_if(
      names, [&](const char* name) { return std::ranges::count(field.axis_names, name) == 0; });
}

Json attach_picture(const FieldSpec& field, const View& view, Attachments& attachments) {
  const size_t up = view.axis == 0 ? 1 : 0;
  const size_t right = view.axis == 2 ? 1 : 2;
  const Extent bins = view.shape.bins();
  const std::vector<double> means = view.grid.means();
  const auto range = value_range(Dtype::kFloat64, std::as_bytes(std::span(means)), std::nullopt);

  const char* kind = view.kind == Kind::kSlice ? "slice" : "projection";
  const std::string along = line_of_sight(field, view.axis);
  const std::string name = fmt::format("{}-{}.png", kind, layout::escape(along));
  attachments.emplace_back(name, encode_png(means, bins[right], range.value_or(ValueRange{})));
  Json json{{"name", name}, {"kind", kind}, {"axis", along}};
  if (view.kind == Kind::kSlice) json["index"] = view.shape.window.start[view.axis];
  json["width"] = bins[right];
  json["height"] = bins[up];
  json["cells_per_pixel"] = {view.shape.bin_size[up], view.shape.bin_size[right]};
  json["range"] = range ? Json{range->min, range->max} : Json();
  return json;
}

Json attach_preview(const FieldSpec& field, const View& view, Attachments& attachments) {
  const char* name = "preview.npy";
  const Extent bins = view.shape.bins();
  attachments.emplace_back(
      name, encode_npy(view.grid.means(), std::span(bins).last(field.dimensions), field.dtype));
  return {{"name", name},
          {"shape", json_axes(field, bins)},
          {"cells_per_voxel", json_axes(field, view.shape.bin_size)}};
}

class PictureMapper final : public Mapper {
 public:
  PictureMapper(const FieldSpec& field, const Stats& stats) : views_(views_of(field, stats)) {}

  Result<> add(const Cells& cells) override {
    for (View& view : views_) view.grid.add(cells);
    return {};
  }

  Result<std::string> finish() override {
    std::vector<std::string> arrays;
    for (View& view : views_) view.grid.pack(arrays);
    return serialize(arrays);
  }

 private:
  std::vector<View> views_;
};

class PictureReducer final : public Reducer {
 public:
  PictureReducer(const FieldSpec& field, const Stats& stats)
      : field_(field), views_(views_of(field, stats)) {}

  Result<> add(std::string_view part) override {
    constexpr size_t kEach = MeanGrid::kPackedArrays;
    const auto arrays = deserialize<std::vector<std::string>>(bytes_of(part));
    if (!arrays) return fail(arrays.error());
    if (arrays->size() != kEach * views_.size())
      return fail(Code::kCorrupt, "malformed data: other pictures");
    for (size_t i = 0; i < views_.size(); ++i) {
      Result<> merged = views_[i].grid.merge(std::span(*arrays).subspan(i * kEach).first<kEach>());
      if (!merged) return merged;
    }
    return {};
  }

  Result<Json> finish(Attachments& attachments) override {
    Json json;
    for (const View& view : views_) {
      if (view.kind == Kind::kPreview) {
        json["preview"] = attach_preview(field_, view, attachments);
      } else {
        json["images"].push_back(attach_picture(field_, view, attachments));
      }
    }
    return json;
  }

 private:
  FieldSpec field_;
  std::vector<View> views_;
};

}  // namespace

uint64_t memory_of_pictures(const FieldSpec& field) {
  constexpr uint64_t kBytesOfABin = 72;  // Its total, and a share's sum and count, packed and unpacked.
  uint64_t bytes = 0;
  for (const View& view : views_of(field, {})) bytes += cells_in(view.shape.bins()) * kBytesOfABin;
  return bytes;
}

std::unique_ptr<Mapper> picture_mapper(const FieldSpec& field, const Stats& stats) {
  return std::make_unique<PictureMapper>(field, stats);
}

std::unique_ptr<Reducer> picture_reducer(const FieldSpec& field, const Stats& stats) {
  return std::make_unique<PictureReducer>(field, stats);
}

}  // namespace tp::analysis
