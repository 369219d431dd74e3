#include "front/cli/netcdf_program.hpp"

namespace tp::cli {

Result<NetcdfWriter> netcdf_writer() { return &export_netcdf; }

}  // namespace tp::cli
