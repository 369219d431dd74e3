#pragma once

#include "operator/load/step_plan.hpp"
#include "operator/verify/step_check.hpp"

namespace tp::verify {

// For a step whose writers ended it. Its pieces are fields, each on one level. It knows which arrays were
// put, and nothing of how they were cut into parts.
class WholeStepCheck final : public StepCheck {
 public:
  using StepCheck::StepCheck;

  [[nodiscard]] size_t pieces() const override { return fields_.size(); }
  Result<> compare(size_t piece) override;

 private:
  struct Field {
    load::PlannedField planned;
    std::optional<uint32_t> position;  // In the manifest.
  };
  // A box that a writer put of each field on a level.
  struct Put {
    uint32_t writer = 0;
    Box box;                   // Where readers must find it.
    uint64_t rows_before = 0;  // Those of lower writers.
  };

  Result<> check_contents() override;
  Result<> check_endings();
  void match_fields();
  [[nodiscard]] std::vector<Put> puts_of(const load::PlannedField& field) const;
  Result<Buffer> read_index(const FileRange& range);
  // Gives the put that each block is a piece of, or null. Reports what is missing, foreign or there twice.
  std::vector<const Put*> match_blocks(const load::PlannedField& field, std::span<const StoredBlock> blocks);
  Result<> compare_field(const load::PlannedField& field, const FieldResult& published);

  std::vector<Field> fields_;
  std::map<uint32_t, std::vector<Put>> puts_;  // By level, in order of writer.
  std::vector<std::optional<uint32_t>>
      variants_;  // By writer. Known if it sent the ending that the step has.
};

}  // namespace tp::verify
