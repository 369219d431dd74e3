// Makes a prepared step visible. Only the exclusive create waits for the step before: one request on S3.
#pragma once

#include "common/format/manifest.hpp"
#include "helper/publish/pipeline.hpp"
#include "helper/publish/shard_calls.hpp"
#include "helper/publish/stage_times.hpp"

namespace tp {

// Blocks. True if the step's manifest is durable and its folder is tidy. kClosed if the run has been removed.
// kConflict if the step is damaged, since another file then has its manifest's name.
Result<bool> find_published(Store& store, const StepName& step);

// Blocks. For a step whose predecessor is published. kConflict if the store has no trace of that one, as when
// it has gone back by less than the helpers' counts show. The run must then not go on there.
Result<> check_predecessor(Store& store, const StepName& step);

class ManifestWriter {
 public:
  enum class Outcome : uint8_t { kCreated, kWasThere, kDroppedOut };

  ManifestWriter(Node& node, ShardCalls& shards) : node_(node), shards_(shards) {}

  // The files that the manifest names must be durable, and their shards have answered since `shown`. Unless
  // the step drops out, its folder is then tidy. On several shards it is tidied later, as they answer.
  Task<Result<Outcome>> write(StepName step, Manifest manifest, Instant shown, PipelineRef pipeline,
                              StageTimes& times);
  // To leave now might leave a published step's folder untidy.
  [[nodiscard]] bool is_writing() const;

 private:
  struct Job;
  struct Sweep;

  Task<> see_through(std::shared_ptr<Job> job, Inbox<Result<Outcome>> done);
  Task<Result<Outcome>> create_in_turn(Job& job);
  Task<> ask_shards_ahead(Job& job);
  Task<Result<>> check_shards(Job& job, Instant turn);
  [[nodiscard]] bool must_ask_shards(const Job& job, Instant turn) const;
  Task<bool> tidy_shards(Sweep& sweep);
  Task<> sweep_later(std::shared_ptr<Sweep> sweep);
  Task<> tidy_now(std::shared_ptr<Sweep> sweep);

  Node& node_;
  ShardCalls& shards_;
  std::map<RunId, StepIndex> put_off_;  // The last step of each whose shards did not answer in time.
  size_t writes_ = 0;
  Instant last_write_;
  Scope scope_;
};

}  // namespace tp
