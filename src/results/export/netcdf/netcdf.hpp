// A dataset as one CF netCDF-4 file. Only the program tidepool-netcdf links this: see
// journal/netcdf-export.md.
#pragma once

#include "results/export/output.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// `file` must be absent, and appears only once it is whole. For one thread of a process at a time.
Result<> export_netcdf(const Dataset& dataset, const std::filesystem::path& file, const Progress& progress);

}  // namespace tp
