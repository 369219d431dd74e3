// From a step's index to its number, and back. A declared run's follow from its declaration, and those of
// whole steps are learnt from the store, once. Thread-safe. Calls block.
#pragma once

#include "common/store/results.hpp"

namespace tp {

class Numbering {
 public:
  // Both must outlive it.
  Numbering(Store& store, const Declaration& declaration) : store_(store), declaration_(declaration) {}

  // Nothing if a whole step is not complete, or the store has lost every trace of its number.
  Result<std::optional<int64_t>> find_number(StepIndex index);
  // Of a step that was published. kCorrupt if it is lost.
  Result<int64_t> number_of(StepIndex index);
  // The same, but from the step's manifest if that is there, which spares a listing.
  Result<int64_t> number_of_one(StepIndex index);
  // Of the first step that has, or may yet have, a number of at least `from`.
  Result<StepIndex> index_from(int64_t from);
  // kNotFound unless a step has this number. That step may be unpublished.
  Result<StepIndex> index_of(int64_t number);
  // Of a run that has published its first step.
  Result<bool> has_static_fields();

 private:
  Result<> list();
  Result<StepIndex> index_past_gap(StepIndex gap, int64_t from);
  [[nodiscard]] std::optional<std::pair<StepIndex, int64_t>> first_known_after(StepIndex index) const;
  Result<std::optional<int64_t>> ask_manifest(StepIndex index);
  [[nodiscard]] std::optional<int64_t> known(StepIndex index) const;

  Store& store_;
  const Declaration& declaration_;
  // Guarded by fork_lock().
  std::map<StepIndex, int64_t> numbers_;
  std::map<int64_t, StepIndex> indexes_;
  std::optional<bool> has_static_fields_;
};

}  // namespace tp
