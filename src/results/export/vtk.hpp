// A dataset as ParaView time series: an image, an AMR dataset or a cloud of points for each step, and a .pvd
// file that lists them.
#pragma once

#include "results/export/output.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// `folder` must be absent or empty. The fields on the most used grid make NAME.pvd, and those on each other
// grid NAME-FIELD.pvd, and a table NAME-TABLE.pvd. The .pvd files are written last.
Result<> export_vtk(const Dataset& dataset, const std::filesystem::path& folder, const Progress& progress);

// A sentence for each field whose cells without data are not NaN in the export.
std::vector<std::string> vtk_remarks(const Dataset& dataset);

}  // namespace tp
