// Spreads the whole-step analyses over the pool, and does this helper's share of other assemblers'.
#pragma once

#include "common/async/semaphore.hpp"
#include "helper/publish/mapping.hpp"
#include "helper/publish/shard_calls.hpp"

namespace tp {

class Analyst {
 public:
  Analyst(Node& node, AnalysisOptions options);

  // Runs the analyses that the fields declare, stores their attachments and adds both to the manifest.
  // One that is interrupted fails the call, unless this is the last try.
  Task<Result<>> analyse(ShardCalls& shards, const Declaration& declaration, Manifest& manifest,
                         bool is_last_try);

 private:
  // Each plug-in has its own permits, and so have the built-in analyses. One that hangs holds up only its
  // users. A run gets only a part of those permits, so one whose reads are slow holds up no other.
  // Derived steps have permits apart from all those, so that no step waits for them to be published.
  struct Queues {
    Semaphore merges;
    Semaphore threads;
    Semaphore small_merge_bytes;
  };
  using QueueName = std::tuple<std::vector<std::string>, bool, std::optional<RunId>>;
  struct FieldWork;

  // Those of the run, or those that it shares with all of its kind.
  [[nodiscard]] std::shared_ptr<Queues> queues_for(const FieldSpec& pass, const RunId& run, bool are_shared);
  // Both permits, for as long as the result is kept.
  Task<std::shared_ptr<void>> take_permit(Semaphore Queues::*kind, const FieldSpec& pass, const RunId& run,
                                          size_t weight = 1);
  // A thread of the pass's lane, for as long as the result is kept.
  Task<std::shared_ptr<void>> take_thread(const FieldSpec& pass, const RunId& run);
  Task<Result<>> store_attachments(const RunId& run, Manifest& manifest, FieldWork& work);
  Task<> analyse_fields(const Declaration& declaration, Manifest& manifest, FieldWork& work,
                        Inbox<Result<>> done);
  Task<Result<FieldAnalysis>> analyse_field(const Declaration& declaration, const Manifest& manifest,
                                            const FieldResult& field, bool is_last_try);
  Task<Result<FieldAnalysis>> run_pass(const Declaration& declaration, const Manifest& manifest,
                                       const FieldResult& field, const FieldSpec& pass, bool is_last_try);
  Task<Result<FieldAnalysis>> run_plugin(const RunId& run, const std::vector<AnalysisShare>& shares,
                                         AnalysisShare merge);
  Task<> answer(MapShare request, Caller caller);
  Task<> map_in_turn(RunId run, AnalysisShare share, std::shared_ptr<MapProgress> progress,
                     Inbox<Result<ShareOutcome>> done);

  Node& node_;
  AnalysisOptions options_;
  Semaphore plugin_starts_;
  Semaphore derived_plugin_starts_;
  std::map<QueueName, std::weak_ptr<Queues>> queues_;
  std::shared_ptr<std::mutex> core_ = std::make_shared<std::mutex>();
  std::shared_ptr<std::mutex> derived_core_ = std::make_shared<std::mutex>();
  std::map<uint64_t, std::shared_ptr<MapProgress>> mapping_;  // For assemblers, by MapShare::number.
  uint64_t last_file_ = 0;
  Scope scope_;
};

}  // namespace tp
