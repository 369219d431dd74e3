// How far an uplink's ranks of one run have come. It answers at once, however many they are. No I/O.
#pragma once

#include <optional>
#include <set>

#include "common/format/stripe.hpp"

namespace tp {

class LastSteps {
 public:
  using Step = std::optional<StepIndex>;  // That a rank has last submitted a block of, if any.

  void add_rank(Step last = std::nullopt) { steps_.insert(last); }
  void remove_rank(Step last) { steps_.erase(steps_.find(last)); }

  [[nodiscard]] size_t ranks() const { return steps_.size(); }
  // Ranks that are too few to fill a stripe would save less by it than its further sync costs.
  [[nodiscard]] bool lacks_a_rank(StepIndex step) const {
    return ranks() >= kMaxStripeRecords && *steps_.begin() < step;
  }

 private:
  std::multiset<Step> steps_;
};

}  // namespace tp
