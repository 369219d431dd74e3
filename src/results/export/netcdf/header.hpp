// All of a netCDF file but the fields' values: dimensions, variables, attributes and coordinates.
#pragma once

#include "results/reader/dataset.hpp"

namespace tp::netcdf {

// How the file holds one of the dataset's variables.
struct StoredVariable {
  // One for each component and each part of a complex value, since CDO takes no dimension beyond time and
  // space.
  std::vector<std::string> names;
  // The one mark of cells without data. NCO's arithmetic knows neither NaN nor `missing_value`.
  std::optional<double> fill_value;
  Point shape{};         // An axis with no cells has one, with no data.
  Point chunk{};         // A tile, or a number of its planes that divides the tile's.
  uint64_t entries = 0;  // Along its axis of steps.
};

// Overwrites the file. The result has an entry for each of the dataset's variables. Their chunks must be
// shuffled and deflated.
Result<std::vector<StoredVariable>> write_header(const Dataset& dataset, const std::string& path);

}  // namespace tp::netcdf
