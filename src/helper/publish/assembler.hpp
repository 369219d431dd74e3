// Publishes one complete step. Assemblers may race: the exclusive create of the manifest picks one.
#pragma once

#include "helper/ledger/messages.hpp"
#include "helper/publish/analyst.hpp"
#include "helper/publish/draft.hpp"
#include "helper/publish/flusher.hpp"
#include "helper/publish/manifest_writer.hpp"

namespace tp {

struct Publication {
  enum class Kind : uint8_t {
    kByThisHelper,
    kByAnother,
    kDroppedOut,  // Of its pipeline.
    kPutOff,      // Its analysis was interrupted, and has attempts left.
    kWaiting,     // For records that only silent helpers can have.
    kLostBlocks,  // Until they are sent again.
    kBadTiling,   // For good.
  };
  Kind kind = Kind::kWaiting;
  StepProblem problem;
  // If so, its manifest is durable.
  [[nodiscard]] bool visible() const { return kind <= Kind::kByAnother; }
};

class Assembler {
 public:
  Assembler(Node& node, Analyst& analyst, size_t least_early_flush);

  // `votes` must be decided, in slot order, and the step's full declared set. kClosed if the run has been
  // removed from the store.
  Task<Result<Publication>> publish(RunRef run, StepIndex step, std::vector<Vote> votes, PipelineRef pipeline,
                                    StageTimes& times);
  // Room to prepare a step before it is its run's oldest, for as long as the result is kept. Null if all runs
  // together have used that up.
  [[nodiscard]] std::shared_ptr<void> room_ahead(const Declaration& declaration, size_t blocks);
  Flusher& flusher() { return flusher_; }
  [[nodiscard]] bool is_writing() const { return writer_.is_writing(); }

  // Hears of each step that it publishes, if that or its run asks for windows or expiry.
  std::function<void(const RunId&)> on_upkeep_due;

 private:
  // What a step has of the helper's memory, beyond the room that it began with.
  struct Allowance {
    std::shared_ptr<void> room;
    Semaphore::Permit permit;
  };

  [[nodiscard]] std::shared_ptr<void> take_room(uint64_t bytes);
  std::shared_ptr<uint64_t> wide_bytes_of(const std::string& owner);
  Task<Allowance> allow_draft(uint64_t bytes, uint64_t guessed, std::string owner, StepIndex step,
                              PublishPipeline& pipeline);
  Task<Result<Publication>> attempt(RunRef run, StepIndex step, std::vector<Vote> votes, PipelineRef pipeline,
                                    StageTimes& times, std::set<HelperId>& holders);
  Task<Result<Publication>> assemble(RunRef run, StepName step, std::vector<Vote> votes, PipelineRef pipeline,
                                     StageTimes& times, std::set<HelperId>& holders);
  Task<Result<>> analyse(StepName step, const Declaration& declaration, Manifest& manifest);
  // Mends the statistics of the fields that the draft marks for it, which their analyses then start from.
  Task<Result<>> recount(StepDraft& draft);

  Node& node_;
  Analyst& analyst_;
  Flusher flusher_;
  ManifestWriter writer_;
  Semaphore wide_drafts_;  // These two are for steps that are their runs' oldest.
  Semaphore draft_bytes_;
  std::map<std::string, std::shared_ptr<uint64_t>> wide_bytes_;  // Of drafts that are made, by owner.
  std::map<StepName, uint32_t> failed_analyses_;
  std::set<RunId> interrupted_;  // Their last analyses took every attempt.
  std::shared_ptr<uint64_t> bytes_ahead_ = std::make_shared<uint64_t>();
};

}  // namespace tp
