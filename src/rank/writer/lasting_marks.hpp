// A field's `missing_value` holds from the step that gives it, and bears on how later steps' cells are
// stored.
#pragma once

#include "common/format/part.hpp"

namespace tp {

// That attribute alone, or none.
Attributes mark_among(const Attributes& attributes);

// Those that one writer has given.
class LastingMarks {
 public:
  // What holds as the step begins.
  [[nodiscard]] Attributes before(StepIndex step, const std::string& field) const;
  void note(StepIndex step, const StepAttributes& marks);
  // For steps that have failed.
  void forget_from(StepIndex step);

 private:
  std::map<std::string, std::map<StepIndex, Attributes>> changes_;
};

}  // namespace tp
