// Makes a prepared step visible. Only the exclusive create waits for the step before: one request on S3.
#pragma once

#include "common/format/manifest.hpp"
#include "helper/publish/procession.hpp"
#include "helper/publish/stage_times.hpp"

namespace tp {

// Blocks. True if the step's manifest is durable and its folder is tidy. kClosed if the run has been removed.
// kConflict if the step is damaged, since another file then has its manifest's name.
Result<bool> find_published(Store& store, const StepName& step);

class ManifestWriter {
 public:
  enum class Outcome : uint8_t { kCreated, kWasThere, kDroppedOut };

  explicit ManifestWriter(Node& node) : node_(node) {}

  // The files that the manifest names must be written. Unless the step drops out, its folder is then tidy.
  Task<Result<Outcome>> write(StepName step, Manifest manifest, ProcessionRef procession, StageTimes& times);
  // To leave now might leave a published step's folder untidy.
  [[nodiscard]] bool is_writing() const;

 private:
  struct Job;

  Task<> see_through(std::shared_ptr<Job> job, Inbox<Result<Outcome>> done);
  Task<Result<Outcome>> create_in_turn(Job& job);
  Task<> sweep_later(StepName step);

  Node& node_;
  size_t writes_ = 0;
  Instant last_write_;
  Scope scope_;
};

}  // namespace tp
