// What proves that a published step was deleted, and not damaged. No one empty or absent file does. Every
// call blocks.
//
// A deleted step has a mark, and then an empty manifest, so that it is never published again. The mark counts
// whatever becomes of the manifest. Earlier versions wrote no mark, but left none of the step's files.
#pragma once

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

// The indexes from `from` to just below `to`.
struct StepRange {
  StepIndex from = 0;
  StepIndex to = 0;
  [[nodiscard]] bool has(StepIndex step) const { return from <= step && step < to; }
  bool operator==(const StepRange&) const = default;
  MSGPACK_DEFINE(from, to)
};

// A new mark takes the place of those that it meets, so that deleting step after step leaves only one.
Result<> mark_deleted(Store& store, const RunId& run, std::span<const StepRange> steps);
inline Result<> mark_deleted(Store& store, const RunId& run, const StepRange& steps) {
  return mark_deleted(store, run, std::span(&steps, 1));
}

// What one listing of a run's folder shows.
struct Marks {
  std::vector<StepRange> deleted;  // In order, and apart.
  bool has_intact = false;         // A listing can miss a file, so false proves nothing.
  void add(std::span<const StepRange> more);
  [[nodiscard]] bool cover(StepIndex step) const;
};
Result<Marks> read_marks(Store& store, const RunId& run);

// Which steps went by their fields' `drop_snapshots`, since their empty manifests no longer show it. These
// marks come first, and prove no deletion.
constexpr std::string_view kDropPrefix = "dropped-";
Result<> mark_dropped(Store& store, const RunId& run, std::span<const StepRange> steps);
Result<Marks> read_drop_marks(Store& store, const RunId& run);

// Those of the steps with an empty manifest that were deleted. The manifests of the others are damaged.
Result<std::vector<StepIndex>> deleted_among(Store& store, const RunId& run,
                                             std::span<const StepIndex> emptied);

}  // namespace tp
