// A run's steps by their indexes, with no request that grows with the run. Thread-safe. Calls block.
#pragma once

#include "results/reader/reader.hpp"

namespace tp::upkeep {

class Source {
 public:
  // It goes by the deletions that have begun by now. The run must have published a step.
  static Result<Source> open(const Run& run);

  // Nothing if the step is deleted. kCorrupt if it is lost.
  [[nodiscard]] Result<std::optional<Step>> step(StepIndex index) const;
  // The same, with its attributes.
  [[nodiscard]] Result<std::optional<Step>> described_step(StepIndex index) const;
  [[nodiscard]] bool has_static_fields() const { return first_ != nullptr; }

 private:
  explicit Source(Run run) : run_(std::move(run)) {}

  Run run_;  // Owns the store.
  std::shared_ptr<Store> store_;
  std::shared_ptr<const RunInfo> info_;
  std::shared_ptr<AttributeHistory> attributes_;
  std::shared_ptr<const Manifest> first_;
  Marks marks_;
};

// The id in the step's outline of a field on a level.
struct OwnField {
  uint32_t id = 0;
  const FieldSpec* spec = nullptr;
  const StepFields::Entry* entry = nullptr;
};
// Every field of the step, on every level.
std::vector<OwnField> fields_in(const Step& step);

// Of the step's manifest. 0 if the step is deleted, and nothing if it is not published.
Result<std::optional<uint64_t>> fingerprint_of(Store& store, const RunId& run, StepIndex step);

// How many steps are published, if `known` are for certain.
Result<StepIndex> find_published(Store& store, const RunId& run, StepIndex known);

}  // namespace tp::upkeep
