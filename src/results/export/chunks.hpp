// What Zarr and netCDF share: a dataset as arrays in chunks, with coordinates and CF attributes.
#pragma once

#include <variant>

#include "results/export/output.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// One of a variable's tiles in one step.
struct TileValues {
  size_t variable = 0;  // Its position in the dataset.
  uint64_t entry = 0;   // Along its axis of steps.
  Point position{};     // Counted in tiles.
  Buffer values;        // In the variable's type. A full tile, with holes where the step has no cells.
};

// Calls `write` on several threads, in any order. Where a masked variable is not due it is given no tile: the
// format must read absent chunks as the fill value.
Result<> for_each_tile(const Dataset& dataset, const std::function<Result<>(const TileValues&)>& write,
                       const Progress& progress);

// A 1D array that no field holds: an even axis's coordinates, or the steps' numbers, times or cycles, or a
// track.
struct Coordinate {
  std::string name;
  std::string axis;
  uint64_t size = 0;
  std::variant<std::function<double(uint64_t)>, std::function<int64_t(uint64_t)>> value_at;
  Attributes attributes;
};

// They refer to `dataset`.
std::vector<Coordinate> coordinates_of(const Dataset& dataset);

// The most values of a coordinate to hold at once.
constexpr uint64_t kCoordinateChunk = uint64_t{1} << 20;

// cf_attributes() and the units.
Attributes stored_attributes(const Dataset& dataset, const Variable& variable);

}  // namespace tp
