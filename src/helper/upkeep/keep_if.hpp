// Whether a run's `keep_if` lets a step go. That deletes a user's data, so the answer is yes only if every
// number that the condition names was read, and it came out false.
#pragma once

#include "results/reader/step.hpp"

namespace tp::upkeep {

struct Judgement {
  bool keeps = true;
  std::string doubt;  // If the condition could not be evaluated, why.
};

// Gives the step's derived step, or nothing if the store does not have that. Blocks.
using FindDerived = std::function<Result<std::optional<Step>>()>;

// An error says nothing of the step, so it must be judged again. Blocks.
Result<Judgement> judge_step(const Step& step, const FindDerived& find_derived);

}  // namespace tp::upkeep
