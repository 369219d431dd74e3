#include "results/export/vtk_levels.hpp"

#include <cmath>
#include <deque>
#include <set>

#include "results/export/vtk_image.hpp"
#include "results/export/vtk_nesting.hpp"

namespace tp {
namespace {

using Corners = std::pair<Point, Point>;
Corners corners_of(const Box& box) { return {box.first(), box.ends()}; }

struct LevelField {
  const FieldResult* result;
  bool is_masked;
  std::map<Corners, const StoredBlock*>
      blocks;  // None if they share nodes, since a neighbour's value may count.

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

// From the coarsest on.
struct Levels {
  std::vector<std::vector<LevelField>> fields;
  std::vector<PlacedLevel> places;
};

Result<Levels> levels_of(const Step& step, std::span<const VtkArray> arrays, const FieldSpec& coarsest) {
  std::map<uint32_t, std::vector<LevelField>> by_number;
  for (const VtkArray& array : arrays) {
    const auto results = step.load(step.outline().ids_of(array.field().name));
    if (!results) return fail(results.error());
    for (const FieldResult* result : *results) {
      LevelField field{result, array.may_mask()};
      if (std::ranges::count(step.spec(*result).nodal, true) == 0) {
        for (const StoredBlock& block : result->blocks) field.blocks[corners_of(block.box)] = &block;
      }
      by_number[step.outline().entry(result->field).level].push_back(std::move(field));
    }
  }
  // ParaView crashes on an AMR dataset with no level, so this is the coarsest with no box.
  if (by_number.empty()) return Levels{{{}}, {PlacedLevel(coarsest, {})}};
  Levels levels;
  for (auto& [number, fields] : by_number) {
    const FieldSpec level = placed_over(coarsest, step.spec(*fields[0].result));
    for (const LevelField& field : fields) {
      const FieldSpec other = placed_over(coarsest, step.spec(*field.result));
      if (std::tie(other.shape, other.origin, other.spacing) ==
          std::tie(level.shape, level.origin, level.spacing))
        continue;
      return fail(
          Code::kInvalid,
          "fields '{}' and '{}' have different grids on level {} of step {}: export them apart, with --field",
          level.name, other.name, number, step.number());
    }
    if (std::ranges::max(level.shape) > INT32_MAX)
      return fail(Code::kInvalid, "a level of field '{}' has more cells along an axis than VTK allows",
                  level.name);
    levels.places.emplace_back(level, patches_of(fields));
    levels.fields.push_back(std::move(fields));
  }
  return levels;
}

// VTK's marks for the `covered` cells of a patch, which are in C order.
void add_marks(VtkFile& file, pugi::xml_node parent, const VtkGrid& grid, const Box& box,
               std::vector<bool> covered) {
  constexpr std::byte kRefinedAndHidden{
      8 | 32};  // Outside overlapping AMR, ParaView slices cells that are only refined.
  const Extent strides{box.extent[1] * box.extent[2], box.extent[2], 1};
  const auto write = [&grid, strides, covered = std::move(covered)](OutputFile& output,
                                                                    uint64_t offset) -> Result<> {
    const auto at = [&](size_t place, uint64_t cell) {
      return grid[place].stretches[0].cell_at(cell) * strides[grid[place].stored];
    };
    std::vector<std::byte> marks(grid[2].size);
    for (uint64_t row = 0; row < grid[0].size * grid[1].size; ++row) {
      const uint64_t first = at(0, row / grid[1].size) + at(1, row % grid[1].size);
      for (uint64_t x = 0; x < marks.size(); ++x)
        marks[x] = covered[first + at(2, x)] ? kRefinedAndHidden : std::byte{};
      if (Result<> done = output.write_at(offset + row * marks.size(), marks); !done) return done;
    }
    return {};
  };
  file.add_large(parent, "vtkGhostType", Dtype::kUint8, cells_in(box.extent), write);
}

class LevelsWriter {
 public:
  LevelsWriter(std::filesystem::path path, const Step& step, const LevelFrame& frame, const Levels& levels,
               Attributes notes)
      : path_(std::move(path)),
        step_(step),
        frame_(frame),
        levels_(levels),
        whole_(axes_in(levels.places[0].grid)),
        notes_(std::move(notes)) {}

  Result<> write() {
    std::string directions;
    for (const size_t place : {2, 1, 0}) directions.append(whole_[place].cells > 0 ? 1 : 0, "ZYX"[place]);
    const char* type = frame_.nests ? "vtkOverlappingAMR" : "vtkNonOverlappingAMR";
    pugi::xml_document document;
    const pugi::xml_node root =
        add_element(add_element(document, "VTKFile", {{"type", type}, {"version", "1.1"}}), type,
                    {{"origin", xyz(whole_, &CellAxis::face)}, {"grid_description", directions}});
    for (size_t number = 0; number < levels_.places.size(); ++number) {
      if (Result<> done = add_level(root, number); !done) return done;
    }
    return write_new_file(path_, {bytes_of(xml_text(document))});
  }

 private:
  Result<> add_level(pugi::xml_node root, size_t number) {
    const FieldSpec& level = levels_.places[number].grid;
    const pugi::xml_node list = add_element(
        root, "Block",
        {{"level", std::to_string(number)}, {"spacing", xyz(axes_in(level), &CellAxis::spacing)}});
    size_t index = 0;
    for (const BoxTree::Item& item : patches_of(levels_.fields[number])) {
      FieldSpec patch = level;
      patch.shape = item.box.extent;
      for (size_t axis = 0; axis < 3; ++axis)
        patch.origin[axis] += patch.spacing[axis] * static_cast<double>(item.box.start[axis]);
      const std::string file = fmt::format("{}/level_{}_{}.vti", path_.stem().string(), number, index);
      add_element(list, "DataSet",
                  {{"index", std::to_string(index++)}, {"amr_box", amr_box(patch)}, {"file", file}});
      if (Result<> done = write_patch(file, patch, item.box, number); !done) return done;
    }
    return {};
  }

  // It needs nothing from the step, and so cannot fail.
  [[nodiscard]] VtkGrid even_grid(FieldSpec field) const {
    field.axis_names = frame_.coarsest.axis_names;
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

  Result<> write_patch(const std::string& name, const FieldSpec& patch, Box box, size_t level) {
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
    if (!frame_.nests)
      add_marks(file, cells, grid, box, covered_cells(std::span(levels_.places).subspan(level), box));
    std::deque<FieldResult> parts;
    std::deque<VtkArray> arrays;
    for (const LevelField& field : levels_.fields[level]) {
      box.stack = step_.spec(*field.result).domain().stack;
      arrays.emplace_back(step_, parts.emplace_back(field.within(box)), field.is_masked)
          .add_to(file, cells, grid, box);
    }
    return file.write(path_.parent_path() / name);
  }

  std::filesystem::path path_;
  const Step& step_;
  const LevelFrame& frame_;
  const Levels& levels_;
  std::array<CellAxis, 3> whole_;
  Attributes notes_;  // The first image gets them.
};

}  // namespace

Result<bool> vtk_levels_nest(const Step& step, std::span<const VtkArray> fields, const FieldSpec& coarsest) {
  return levels_of(step, fields, coarsest).map([](const Levels& levels) {
    return levels_nest(levels.places);
  });
}

Result<> write_vtk_levels(const std::filesystem::path& path, const Step& step,
                          std::span<const VtkArray> fields, const Attributes& notes,
                          const LevelFrame& frame) {
  return levels_of(step, fields, frame.coarsest).and_then([&](const Levels& levels) {
    return LevelsWriter(path, step, frame, levels, notes).write();
  });
}

}  // namespace tp
