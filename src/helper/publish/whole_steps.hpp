// The assembler's reading and writing for a whole step, before and after its analyses.
#pragma once

#include "helper/node/node.hpp"
#include "helper/publish/collector.hpp"
#include "helper/publish/draft.hpp"
#include "helper/publish/pipeline.hpp"
#include "helper/publish/shard_calls.hpp"
#include "helper/publish/trial.hpp"

namespace tp {

// Reads the sums of the collection's packs side by side, unless their writers have told of them.
// Files that it makes go to the first of `shards` that takes them.
Task<Result<StepDraft>> read_whole_step(Node& node, std::vector<ShardId> shards, RunRef run, StepIndex step,
                                        Collection collection, std::shared_ptr<Trial> trial,
                                        PublishPipeline& pipeline);
// The most memory that drafting them all at once would take.
uint64_t memory_to_draft(std::span<const PackedRecord> parts);

// Writes what must be durable before the manifest, and completes that: the index, the step's number and its
// attributes. If it has any of the last, the step before must be published.
Task<Result<>> write_whole_step(Node& node, ShardCalls& shards, StepName step, StepDraft& draft);

}  // namespace tp
