// `export --netcdf` runs in tidepool-netcdf, so that no helper loads netCDF and HDF5. That program is this
// one with only the export command. Each has its own definition of the function below.
#pragma once

#include "results/export/netcdf/netcdf.hpp"

namespace tp::cli {

using NetcdfWriter = decltype(&export_netcdf);

// In tidepool, this gives the process and its arguments to tidepool-netcdf, and returns only if that fails.
Result<NetcdfWriter> netcdf_writer();

}  // namespace tp::cli
