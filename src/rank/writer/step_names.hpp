// Messages name a step by its number. That of a whole step is known only once somebody has told it.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

class StepNames {
 public:
  void note(StepIndex index, int64_t number) {
    if (numbers_.size() == kMostKept) numbers_.erase(numbers_.begin());
    numbers_[index] = number;
  }

  // Such as "step 41", or "the step after step 40".
  [[nodiscard]] std::string of(const Declaration& declaration, StepIndex index) const {
    if (declaration.writers == 0) return fmt::format("step {}", declaration.step_number(index));
    if (numbers_.contains(index)) return fmt::format("step {}", numbers_.at(index));
    if (index == 0) return "the first step";
    if (numbers_.contains(index - 1)) return fmt::format("the step after step {}", numbers_.at(index - 1));
    return fmt::format("the step after the first {}", index);
  }

 private:
  static constexpr size_t kMostKept = 4096;
  std::map<StepIndex, int64_t> numbers_;
};

}  // namespace tp
