#pragma once

#include "operator/verify/step_check.hpp"

namespace tp::verify {

// For a step of a declared run. Its pieces are blocks.
class DeclaredStepCheck final : public StepCheck {
 public:
  using StepCheck::StepCheck;

  [[nodiscard]] size_t pieces() const override { return comparable_.size(); }
  Result<> compare(size_t piece) override;
  Findings finish() override;

 private:
  struct Comparable {
    const StoredBlock* stored = nullptr;
    uint32_t variant = 0;
  };

  Result<> check_contents() override;

  std::vector<Comparable> comparable_;
  std::mutex tally_mutex_;
  CellTally tally_;
};

}  // namespace tp::verify
