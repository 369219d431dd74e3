// Keeps a step that may be too much for a helper's memory from ending one helper after another. An assembler
// leaves a note in the step's folder before it goes past its budget, and takes it back if it lives. While two
// notes are there, the step is set aside. A step within the budget gets no note, so no fault can hold it up.
#pragma once

#include "common/store/store.hpp"
#include "helper/node/node.hpp"

namespace tp {

constexpr uint64_t kMostBytesToAssemble = uint64_t{640} << 20;

// Of one attempt. Its calls block, and come one at a time.
class Trial {
 public:
  Trial(StepName step, int64_t unix_ms, uint64_t incarnation)
      : step_(std::move(step)), unix_ms_(unix_ms), incarnation_(incarnation) {}

  // Before the attempt takes so much memory. kUnavailable if the step is set aside.
  Result<> allow(Store& store, uint64_t bytes);
  Result<> end(Store& store);
  [[nodiscard]] bool has_note() const { return has_note_; }

 private:
  [[nodiscard]] std::string key() const;

  StepName step_;
  int64_t unix_ms_;
  uint64_t incarnation_;
  bool has_note_ = false;
};

// It ends when the last copy goes, which must be on the loop. `node` must last for as long as `alive`.
std::shared_ptr<Trial> begin_trial(Node& node, const StepName& step, const std::weak_ptr<void>& alive);

}  // namespace tp
