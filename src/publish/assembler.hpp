// Publishes one complete step. Assemblers may race: the exclusive create of the manifest picks one.
#pragma once

#include "ledger/messages.hpp"
#include "publish/analyst.hpp"
#include "publish/flusher.hpp"

namespace tp {

struct Publication {
  enum class Kind : uint8_t {
    kByThisHelper,
    kByAnother,
    kWaiting,     // For records that only silent helpers can have.
    kLostBlocks,  // Until they are sent again.
    kBadTiling,   // For good.
  };
  Kind kind = Kind::kWaiting;
  StepProblem problem;
  Duration store_time{0};  // That this helper took to write the manifest.
  // If so, its manifest is durable and its folder is tidy.
  [[nodiscard]] bool visible() const { return kind <= Kind::kByAnother; }
};

class Assembler {
 public:
  Assembler(Node& node, Analyst& analyst, size_t least_early_flush);

  // The step before must be visible. `votes` must be decided, in slot order, and the step's full declared
  // set. kClosed if the run has been removed from the store.
  Task<Result<Publication>> publish(RunRef run, StepIndex step, std::vector<Vote> votes);
  Flusher& flusher() { return flusher_; }
  // To leave now might leave a published step's folder untidy.
  [[nodiscard]] bool is_writing() const;

 private:
  Task<Result<Publication>> attempt(RunRef run, StepIndex step, std::vector<Vote> votes);
  Task<Result<Publication>> assemble(RunRef run, StepName step, std::vector<Vote> votes);
  Task<> sweep_later(StepName step);

  Node& node_;
  Analyst& analyst_;
  Flusher flusher_;
  std::map<StepName, uint32_t> failed_analyses_;
  std::shared_ptr<bool> writes_ = std::make_shared<bool>();  // Each write of a manifest has a copy.
  Instant last_write_;
  Scope scope_;
};

}  // namespace tp
