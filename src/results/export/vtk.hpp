// A dataset as ParaView time series: an image, an AMR dataset or a cloud of points for each step, and a .pvd
// file that lists them.
#pragma once

#include "results/export/output.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// `folder` must be absent or empty. The fields on the most used grid make NAME.pvd, and those on each other
// grid NAME-FIELD.pvd, and a table NAME-TABLE.pvd. If a step has only scalars and texts, NAME-scalars.pvd has
// all steps. Levels also get a .vthb.series, since ParaView takes only the coarsest from a .pvd. These lists
// are written last.
Result<> export_vtk(const Dataset& dataset, const std::filesystem::path& folder, const Progress& progress);

// A sentence for each way in which the export differs from what its user expects.
std::vector<std::string> vtk_remarks(const Dataset& dataset);

}  // namespace tp
