#include "results/export/each_step.hpp"

#include <mutex>

namespace tp {
namespace {

constexpr double kBytesUnderWay = 32 << 20;
constexpr double kValueBytesPerIndexByte = 32;  // For boxes of 4 KiB.

// A step holds the index of all its fields, and the values of one at a time.
size_t steps_at_once(const Dataset& dataset) {
  double largest = 1;
  double all = 0;
  for (const Variable& variable : dataset.variables) {
    const uint64_t cells = std::max(variable.field.domain().cells(), variable.level_cells);
    const double bytes = static_cast<double>(cells) * static_cast<double>(size_of(variable.dtype));
    largest = std::max(largest, bytes);
    all += bytes;
  }
  return static_cast<size_t>(
      std::clamp<double>(kBytesUnderWay / (largest + all / kValueBytesPerIndexByte), 1, kStepsAtOnce));
}

// In one request, where each field by itself would take one.
Result<> load_index(const Dataset& dataset, size_t position, const Step& step) {
  std::vector<uint32_t> ids;
  for (const Variable& variable : dataset.variables) {
    if (!variable.present[position] || variable.field.is_static) continue;
    if (const Result<uint32_t> id = step.id_of(variable.field.name)) ids.push_back(*id);
  }
  return step.load(ids).map([](const auto& /*fields*/) {});
}

}  // namespace

Result<> for_each_step(const Dataset& dataset, const Progress& progress,
                       const std::function<Result<>(size_t, const Step&)>& write) {
  if (dataset.variables.empty()) return {};  // Its steps may be only summaries.
  std::mutex mutex;
  size_t done = 0;
  return for_each_in_parallel(dataset.steps.size(), steps_at_once(dataset), [&](size_t position) {
    const DatasetStep& entry = dataset.steps[position];
    return entry.run.listed_step(entry.number)
        .and_then([&](const Step& step) {
          return load_index(dataset, position, step).and_then([&] { return write(position, step); });
        })
        .map([&] {
          const std::lock_guard lock(mutex);
          progress(++done, dataset.steps.size());
        });
  });
}

}  // namespace tp
