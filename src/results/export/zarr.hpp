// A dataset as a Zarr version 2 group that xarray and netCDF understand.
#pragma once

#include "results/export/output.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// netCDF as Debian builds it ignores every compressor, and takes the packed bytes for values. So zstd, which
// saves room, is only for users who know their readers: see journal/zarr-for-netcdf.md.
enum class ZarrChunks : uint8_t { kPlain, kZstd };

// `folder` must be absent or empty. The metadata is written last, so an unfinished export does not open.
Result<> export_zarr(const Dataset& dataset, const std::filesystem::path& folder, ZarrChunks chunks,
                     const Progress& progress);

}  // namespace tp
