// The order of an export's work: as many steps at once as hide a store's delay and fit in memory.
#pragma once

#include "results/export/output.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// Calls `write(position, step)` for each of the dataset's steps, on several threads, until one fails.
Result<> for_each_step(const Dataset& dataset, const Progress& progress,
                       const std::function<Result<>(size_t, const Step&)>& write);

}  // namespace tp
