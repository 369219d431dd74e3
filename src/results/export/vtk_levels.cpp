#include "results/export/vtk_levels.hpp"

#include <cmath>
#include <deque>
#include <set>

#include "common/format/box_tree.hpp"
#include "results/export/vtk_image.hpp"

namespace tp {
namespace {

using Corners = std::pair<Point, Point>;
Corners corners_of(const Box& box) { return {box.first(), box.ends()}; }

struct LevelField {
  const FieldResult* result;
  bool is_masked;
  std::map<Corners, const StoredBlock*> blocks;

  // With only the blocks that meet a box of the grid. Otherwise each of a level's boxes would search all.
  [[nodiscard]] FieldResult within(const Box& box) const {
    FieldResult part{.field = result->field};
    if (const auto same = blocks.find(corners_of(box)); same != blocks.end()) {
      part.blocks = {*same->second};
    } else {
      std::ranges::copy_if(result->blocks, std::back_inserter(part.blocks),
                           [&](const StoredBlock& block) { return intersect(block.box, box).cells() > 0; });
    }
    return part;
  }
};

// Along an axis on which a level has the coarsest's spacing, it covers the same region with its own number of
// cells. Where it has the same origin, it starts at the same face.
FieldSpec placed_over(const FieldSpec& coarsest, FieldSpec level) {
  for (size_t axis = 0; axis < 3; ++axis) {
    const uint64_t shared = level.nodal[axis] ? 1 : 0;
    if (level.spacing[axis] == coarsest.spacing[axis] &&
        std::min(level.shape[axis], coarsest.shape[axis]) > shared)
      level.spacing[axis] *= static_cast<double>(coarsest.shape[axis] - shared) /
                             static_cast<double>(level.shape[axis] - shared);
    if (level.origin[axis] == coarsest.origin[axis] && shared == 0)
      level.origin[axis] += (level.spacing[axis] - coarsest.spacing[axis]) / 2;
  }
  return level;
}

// Appends what lies outside `other`, which it meets.
void add_remainder(Box box, const Box& other, std::vector<Box>& pieces) {
  const Box both = intersect(box, other);
  for (size_t axis = 0; axis < 3; ++axis) {
    for (const auto& [low, high] :
         {std::pair(box.start[axis], both.start[axis]), std::pair(both.end(axis), box.end(axis))}) {
      box.start[axis] = low;
      box.extent[axis] = high - low;
      if (high > low) pieces.push_back(box);
    }
    box.start[axis] = both.start[axis];
    box.extent[axis] = both.extent[axis];
  }
}

// The first field's boxes, and what each further field or grid covers beyond those.
std::vector<BoxTree::Item> patches_of(std::span<const LevelField> fields) {
  std::vector<BoxTree::Item> patches;
  std::set<Corners> seen;
  for (const LevelField& field : fields) {
    std::map<std::array<uint32_t, kStackAxes>, std::vector<Box>> by_grid;
    for (const StoredBlock& block : field.result->blocks) {
      const Box box{block.box.start, block.box.extent};
      if (seen.insert(corners_of(box)).second) by_grid[block.box.stack.start].push_back(box);
    }
    for (auto& [grid, rest] : by_grid) {
      const BoxTree covered(patches);
      for (size_t next = 0; next < rest.size(); ++next) {
        const BoxTree::Item* other = covered.find_overlap({rest[next], 1});
        if (other == nullptr) {
          patches.push_back({rest[next]});
        } else {
          add_remainder(rest[next], other->box, rest);
        }
      }
    }
  }
  return patches;
}

// One of VTK's axes of a box of cells.
struct CellAxis {
  double face = 0;  // The lowest.
  double spacing = 1;
  int64_t cells = 0;  // None across the plane of a 2D field.
};

// z, y and x.
std::array<CellAxis, 3> cell_axes(const FieldSpec& field, const VtkGrid& grid) {
  std::array<CellAxis, 3> axes;
  std::ranges::transform(grid, axes.begin(), [&](const VtkAxis& axis) {
    if (axis.stored == 0 && field.dimensions < 3) return CellAxis{};
    return CellAxis{axis.origin - axis.spacing / 2, axis.spacing, static_cast<int64_t>(axis.size)};
  });
  return axes;
}

class LevelsWriter {
 public:
  LevelsWriter(std::filesystem::path path, const Step& step, const FieldSpec& coarsest, Attributes notes)
      : path_(std::move(path)),
        step_(step),
        coarsest_(coarsest),
        whole_(axes_in(coarsest)),
        notes_(std::move(notes)) {
    std::string directions;
    for (const size_t place : {2, 1, 0}) directions.append(whole_[place].cells > 0 ? 1 : 0, "ZYX"[place]);
    const pugi::xml_node file =
        add_element(document_, "VTKFile", {{"type", "vtkOverlappingAMR"}, {"version", "1.1"}});
    levels_ = add_element(file, "vtkOverlappingAMR",
                          {{"origin", xyz(whole_, &CellAxis::face)}, {"grid_description", directions}});
  }

  // From the coarsest on.
  Result<> add_level(std::span<const LevelField> fields) {
    const FieldSpec level = placed_over(coarsest_, step_.spec(*fields[0].result));
    for (const LevelField& field : fields) {
      const FieldSpec other = placed_over(coarsest_, step_.spec(*field.result));
      if (std::tie(other.shape, other.origin, other.spacing) ==
          std::tie(level.shape, level.origin, level.spacing))
        continue;
      return fail(
          Code::kInvalid,
          "fields '{}' and '{}' have different grids on level {} of step {}: export them apart, with --field",
          level.name, other.name, step_.outline().entry(field.result->field).level, step_.number());
    }
    if (std::ranges::max(level.shape) > INT32_MAX)
      return fail(Code::kInvalid, "a level of field '{}' has more cells along an axis than VTK allows",
                  level.name);
    const std::string number = std::to_string(level_count_++);
    const pugi::xml_node list = add_element(
        levels_, "Block", {{"level", number}, {"spacing", xyz(axes_in(level), &CellAxis::spacing)}});
    size_t index = 0;
    for (const BoxTree::Item& item : patches_of(fields)) {
      FieldSpec patch = level;
      patch.shape = item.box.extent;
      for (size_t axis = 0; axis < 3; ++axis)
        patch.origin[axis] += patch.spacing[axis] * static_cast<double>(item.box.start[axis]);
      const std::string file = fmt::format("{}/level_{}_{}.vti", path_.stem().string(), number, index);
      add_element(list, "DataSet",
                  {{"index", std::to_string(index++)}, {"amr_box", amr_box(patch)}, {"file", file}});
      if (Result<> done = write_patch(file, patch, item.box, fields); !done) return done;
    }
    return {};
  }

  Result<> finish() const { return write_new_file(path_, {bytes_of(xml_text(document_))}); }

 private:
  // It needs nothing from the step, and so cannot fail.
  [[nodiscard]] VtkGrid even_grid(FieldSpec field) const {
    field.axis_names = coarsest_.axis_names;
    return vtk_grid(step_, field).value();
  }
  [[nodiscard]] std::array<CellAxis, 3> axes_in(const FieldSpec& field) const {
    return cell_axes(field, even_grid(field));
  }

  // Its first and last cell along each axis, counted from the corner of the coarsest level.
  [[nodiscard]] std::string amr_box(const FieldSpec& patch) const {
    std::array<std::string, 3> spans;
    std::ranges::transform(axes_in(patch), whole_, spans.begin(),
                           [](const CellAxis& own, const CellAxis& whole) {
                             const int64_t first = std::llround((own.face - whole.face) / own.spacing);
                             return fmt::format("{} {}", first, first + own.cells - 1);
                           });
    return xyz(spans, std::identity());
  }

  Result<> write_patch(const std::string& name, const FieldSpec& patch, Box box,
                       std::span<const LevelField> fields) {
    const VtkGrid grid = even_grid(patch);
    const auto axes = cell_axes(patch, grid);
    const std::string extent =
        xyz(axes, [](const CellAxis& axis) { return fmt::format("0 {}", axis.cells); });
    VtkFile file("ImageData");
    pugi::xml_node root = file.root();
    root.append_attribute("WholeExtent") = extent.c_str();
    root.append_attribute("Origin") = xyz(axes, &CellAxis::face).c_str();
    root.append_attribute("Spacing") = xyz(axes, &CellAxis::spacing).c_str();
    file.add_notes(std::exchange(notes_, {}));
    const pugi::xml_node cells = add_element(add_element(root, "Piece", {{"Extent", extent}}), "CellData");
    std::deque<FieldResult> parts;
    std::deque<VtkArray> arrays;
    for (const LevelField& field : fields) {
      box.stack = step_.spec(*field.result).domain().stack;
      arrays.emplace_back(step_, parts.emplace_back(field.within(box)), field.is_masked)
          .add_to(file, cells, grid, box);
    }
    return file.write(path_.parent_path() / name);
  }

  std::filesystem::path path_;
  const Step& step_;
  const FieldSpec& coarsest_;
  std::array<CellAxis, 3> whole_;
  Attributes notes_;  // The first image gets them.
  pugi::xml_document document_;
  pugi::xml_node levels_;
  size_t level_count_ = 0;
};

}  // namespace

Result<> write_vtk_levels(const std::filesystem::path& path, const Step& step,
                          std::span<const VtkArray> fields, const Attributes& notes) {
  std::map<uint32_t, std::vector<LevelField>> levels;
  for (const VtkArray& array : fields) {
    const auto results = step.load(step.outline().ids_of(array.field().name));
    if (!results) return fail(results.error());
    for (const FieldResult* result : *results) {
      LevelField field{result, array.is_masked()};
      for (const StoredBlock& block : result->blocks) field.blocks[corners_of(block.box)] = &block;
      levels[step.outline().entry(result->field).level].push_back(std::move(field));
    }
  }
  LevelsWriter writer(path, step, fields[0].field(), notes);
  for (const auto& [number, on_level] : levels) {
    if (Result<> done = writer.add_level(on_level); !done) return done;
  }
  return writer.finish();
}

}  // namespace tp
