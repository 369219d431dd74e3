// The fields of one published step, on all their levels, and the static ones that it takes from the run's
// first step. Those of a whole step are read from its index as they are needed. Thread-safe.
#pragma once

#include "common/store/results.hpp"

namespace tp {

class StepFields {
 public:
  using SharedManifest = std::shared_ptr<const Manifest>;

  // What the manifest tells of a field on one level.
  struct Entry {
    const Manifest* manifest = nullptr;  // Null if a declared field is not due in the step.
    uint32_t position = 0;               // In its `fields`, or else in those of its `whole`.
    ArrayKind kind = ArrayKind::kBoxes;
    uint32_t level = 0;
    double error = 0;
    std::optional<double> mark;  // See WholeField.
  };

  // `first` is the manifest of the run's first step, and needed only if the run has static fields.
  StepFields(const std::shared_ptr<const RunInfo>& run, SharedManifest own, SharedManifest first);

  [[nodiscard]] const Manifest& manifest() const { return *own_; }
  // For a whole step it is the step's own, with each field on its coarsest level.
  [[nodiscard]] const Declaration& declaration() const { return *declaration_; }

  // A field's id is its FieldResult::field: first the positions in the declaration, then the finer levels.
  [[nodiscard]] const Entry& entry(uint32_t id) const { return entries_[id]; }
  [[nodiscard]] const FieldSpec& spec(uint32_t id) const;
  // Of each of its levels, ascending. Empty if the step has no such field.
  [[nodiscard]] std::vector<uint32_t> ids_of(std::string_view name) const;

  // Blocks, unless they are loaded. The results live as long as this, or any that with() makes of it.
  Result<std::vector<const FieldResult*>> load(Store& store, std::span<const uint32_t> ids) const;

  [[nodiscard]] StepFields with(const StepAttributes& attributes) const;

 private:
  void list_whole_step(const Declaration& run);
  [[nodiscard]] const FieldResult* loaded(uint32_t id) const;
  [[nodiscard]] const FileRange& section(uint32_t id) const;
  Result<> fetch(Store& store, std::span<const uint32_t> neighbours) const;

  SharedManifest own_;
  SharedManifest first_;
  std::shared_ptr<const Declaration> declaration_;
  std::vector<FieldSpec> finer_;  // By name, then level.
  std::vector<Entry> entries_;
  std::shared_ptr<std::map<uint32_t, FieldResult>> loaded_;  // Guarded by fork_lock().
};

}  // namespace tp
