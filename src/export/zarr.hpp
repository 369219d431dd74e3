// A dataset as a Zarr version 2 group that xarray understands, compressed without loss by zstd.
#pragma once

#include "export/output.hpp"
#include "reader/dataset.hpp"

namespace tp {

// `folder` must be absent or empty. The metadata is written last, so an unfinished export does not open.
Result<> export_zarr(const Dataset& dataset, const std::filesystem::path& folder, const Progress& progress);

}  // namespace tp
