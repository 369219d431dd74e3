#include "helper/publish/assembler.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/store/upkeep_files.hpp"
#include "helper/hold/if_up.hpp"
#include "helper/ledger/chain.hpp"
#include "helper/ledger/roster_survey.hpp"
#include "helper/node/tidy.hpp"
#include "helper/publish/collector.hpp"
#include "helper/publish/holder_census.hpp"
#include "helper/publish/static_columns.hpp"
#include "helper/publish/step_attributes.hpp"
#include "helper/publish/whole_steps.hpp"

namespace tp {
namespace {

// The memory of steps that are prepared ahead. The least bounds their number, and so their requests.
constexpr uint64_t kMostBytesAhead = uint64_t{48} << 20;
constexpr uint64_t kLeastBytesOfAStep = uint64_t{1} << 20;
constexpr uint64_t kAssemblyBytesOfABlock = 2560;  // For each component, which has statistics of its own.
constexpr uint64_t kAssemblyBytesOfAWriter = uint64_t{256} << 10;  // With two thousand arrays.
// A wider step is drafted a range of fields at a time, in about twice this.
constexpr uint64_t kMostBytesOfNarrowDrafts = uint64_t{192} << 20;
constexpr size_t kWideDraftsAtOnce = 1;
// Of those that are made, and wait for their analyses or the store. Past it, only that owner's next ones
// wait.
constexpr uint64_t kMostBytesOfAnOwnersWideDrafts = uint64_t{192} << 20;
constexpr Duration kWideDraftPoll = 100ms;
constexpr uint32_t kMostAnalysisTries = 4;
constexpr Duration kSlow = 1s;
constexpr Duration kLongestUnwatched = 8s;
constexpr size_t kMostAtFault = 4096;  // The list goes into every poll of the ledger, and into etcd.

// Too long for the event loop in a wide step, as is freeing its input. So the worker takes that over.
Result<StepDraft> draft_manifest(Store& /*store*/, const RunRef& run, StepIndex step,
                                 const std::shared_ptr<Collection>& collection) {
  const auto records = std::move(collection->records);
  return draft_blocks(run->declaration, step, records);
}

Task<Result<StepDraft>> draft_of(Node& node, ShardCalls& shards, RunRef run, StepIndex step,
                                 Collection collection, std::shared_ptr<Trial> trial,
                                 PublishPipeline& pipeline) {
  if (run->declaration.writers > 0)
    co_return co_await read_whole_step(node, shards.for_new_files(), run, step, std::move(collection),
                                       std::move(trial), pipeline);
  co_return co_await node.in_store(Lane::kPublish, draft_manifest, run, step,
                                   std::make_shared<Collection>(std::move(collection)));
}

// Before its packs have been seen.
uint64_t guess_memory(const Declaration& declaration, size_t blocks) {
  uint64_t components = 1;
  for (const FieldSpec& field : declaration.fields)
    components = std::max<uint64_t>(components, components_of(field.dtype));
  return std::max(
      kLeastBytesOfAStep,
      blocks * (declaration.writers > 0 ? kAssemblyBytesOfAWriter : components * kAssemblyBytesOfABlock));
}

// For as long as the result lasts.
std::shared_ptr<void> count_towards(const std::shared_ptr<uint64_t>& used, uint64_t bytes) {
  *used += bytes;
  return {used.get(), [used, bytes](void* /*room*/) { *used -= bytes; }};
}

// For work that reads the step's packs. Their holders can pack them again, but only in another attempt.
template <class T>
Task<Result<T>> unless_a_shard_is_silent(Loop& loop, ShardCalls& shards, StepName step,
                                         std::vector<std::string> packs, Task<Result<T>> work) {
  if (!shards.has_several()) co_return co_await work;
  const Inbox<Answer<T>> done(loop);
  Scope working;
  working.spawn(deliver(std::move(work), 0, done));
  for (Duration pause = kSlow;; pause = std::min(2 * pause, kLongestUnwatched)) {
    std::optional<Answer<T>> answer = co_await done.within(pause);
    if (answer) co_return std::move(answer->result);
    const Result<ShardCalls::Shown> shown =
        co_await shards.show(step, packs, ShardCalls::Patience::kUntilSilent);
    if (shown && shown->doubt && done.empty()) co_return fail(*shown->doubt);
  }
}

std::set<HelperId> first_holders(const Directory& directory, std::span<const Vote> votes) {
  std::set<Incarnation> firsts;
  for (const Vote& vote : votes) {
    if (!vote.holders.empty()) firsts.insert(vote.holders.front());
  }
  std::set<HelperId> holders;
  for (const Incarnation first : firsts) {
    if (const HelperEntry* helper = if_up(directory, first)) holders.insert(helper->identity.id);
  }
  return holders;
}

void tell_holders(Node& node, const StepName& step, const std::set<HelperId>& holders) {
  for (const HelperId& holder : holders) {
    if (const HelperEntry* helper = node.directory.helper(holder))
      node.rpc.tell(node.peers.link(helper->identity.address), StepIsPublished{step});
  }
}

StepProblem problem_of(std::string message, std::vector<Slot> at_fault, bool permanent = false) {
  at_fault.resize(std::min(at_fault.size(), kMostAtFault));
  return {.message = std::move(message),
          .at_fault = std::move(at_fault),
          .permanent = permanent,
          .rules = kRulesOfPublishing};
}

Publication without_records(const Declaration& declaration, StepIndex step, Collection collection) {
  std::ranges::sort(collection.unheard);  // A message that changes is logged again.
  const std::string blocks = fmt::format(
      "{}{}", describe_block(declaration, step, collection.missing.front()),
      collection.missing.size() > 1 ? fmt::format(" and {} more", collection.missing.size() - 1) : "");
  if (collection.unheard.empty()) {
    return {Publication::Kind::kLostBlocks,
            problem_of(fmt::format("lost: no copy is left of {}; sending again repairs this", blocks),
                       std::move(collection.missing))};
  }
  if (collection.unheard.front().starts_with(kUnlistedPrefix)) {
    return {
        Publication::Kind::kWaiting,
        problem_of(fmt::format("waiting for {}: its holders have not been started since etcd was restored. "
                               "Start every helper that has a folder, or else send again, or forget {}",
                               blocks, fmt::join(collection.unheard, ", ")),
                   std::move(collection.missing))};
  }
  return {
      Publication::Kind::kWaiting,
      problem_of(fmt::format("waiting for {}: no copy is in the store, and these helpers cannot flush: {}",
                             blocks, fmt::join(collection.unheard, ", ")),
                 std::move(collection.missing))};
}

}  // namespace

Assembler::Assembler(Node& node, Analyst& analyst, size_t least_early_flush)
    : node_(node),
      analyst_(analyst),
      flusher_(node, least_early_flush),
      writer_(node, flusher_.shards()),
      wide_drafts_(node.loop, kWideDraftsAtOnce),
      draft_bytes_(node.loop, kMostBytesOfNarrowDrafts) {
  serve_holder_census(node_);
}

std::shared_ptr<void> Assembler::room_ahead(const Declaration& declaration, size_t blocks) {
  return take_room(guess_memory(declaration, blocks));
}

// Only a run's oldest step waits for memory, so none that has a permit waits for a step that needs one.
Task<Assembler::Allowance> Assembler::allow_draft(uint64_t bytes, uint64_t guessed, std::string owner,
                                                  StepIndex step, PublishPipeline& pipeline) {
  Allowance allowance;
  if (bytes <= kLeastBytesOfAStep) co_return allowance;
  if (pipeline.next_at(PublishPipeline::Gate::kVisible) < step)
    allowance.room = take_room(bytes - std::min(bytes, guessed));
  if (allowance.room) co_return allowance;
  const bool is_oldest = co_await pipeline.reach(PublishPipeline::Gate::kVisible, step);
  const bool is_wide = bytes > kMostBytesOfNarrowDrafts;
  Semaphore& queue = is_wide ? wide_drafts_ : draft_bytes_;
  const size_t weight =
      is_wide ? 1 : std::min(bytes, kMostBytesOfNarrowDrafts / 2);  // Never all for one run.
  while (is_oldest && pipeline.has(step)) {
    allowance.permit = co_await queue.take(weight);
    if (!is_wide || *wide_bytes_of(owner) < kMostBytesOfAnOwnersWideDrafts) break;
    allowance.permit.reset();
    co_await sleep(node_.loop, kWideDraftPoll);
  }
  co_return allowance;
}

std::shared_ptr<void> Assembler::take_room(uint64_t bytes) {
  if (*bytes_ahead_ + bytes > kMostBytesAhead) return nullptr;
  return count_towards(bytes_ahead_, bytes);
}

std::shared_ptr<uint64_t> Assembler::wide_bytes_of(const std::string& owner) {
  return wide_bytes_.try_emplace(owner, std::make_shared<uint64_t>()).first->second;
}

Task<Result<Publication>> Assembler::publish(RunRef run, StepIndex step, std::vector<Vote> votes,
                                             PipelineRef pipeline, StageTimes& times) {
  const RunId id = run->declaration.id;
  std::set<HelperId> holders = first_holders(node_.directory, votes);
  Result<Publication> outcome = co_await attempt(run, step, std::move(votes), pipeline, times, holders);
  if (outcome && outcome->visible()) tell_holders(node_, {id, step}, holders);
  const StepIndex oldest =
      outcome && outcome->visible() ? step + 1 : pipeline->next_at(PublishPipeline::Gate::kVisible);
  std::erase_if(failed_analyses_, [&](const auto& item) {
    const StepName& failed = item.first;
    return failed.run == id ? failed.step < oldest : !node_.directory.run(failed.run);
  });
  co_return outcome;
}

Task<Result<Publication>> Assembler::attempt(RunRef run, StepIndex step, std::vector<Vote> votes,
                                             PipelineRef pipeline, StageTimes& times,
                                             std::set<HelperId>& holders) {
  const StepName name{run->declaration.id, step};
  Result<bool> published = co_await node_.in_store(Lane::kPublish, find_published, name);
  if (!published) co_return fail(published.error());
  if (!*published) {
    Result<Publication> publication =
        co_await assemble(run, name, std::move(votes), pipeline, times, holders);
    if (publication && publication->kind == Publication::Kind::kByThisHelper) {
      node_.count("steps_published");
      co_return publication;
    }
    // Whatever stopped this assembler may have been a rival's work.
    published = co_await node_.in_store(Lane::kPublish, tidy_if_published, name);
    if (!published.value_or(false)) {
      if (publication && publication->visible())
        co_return fail(Code::kUnavailable, "cannot read the manifest back");
      co_return publication;
    }
  }
  node_.count("step_published_by_another");
  co_return Publication{Publication::Kind::kByAnother};
}

// The pauses between attempts let an interruption pass. If they did not help the run's last step, as when no
// helper has its plug-in, this one has all its attempts at once.
Task<Result<>> Assembler::analyse(StepName step, const Declaration& declaration, Manifest& manifest) {
  for (const size_t files = manifest.files.size();;) {
    const bool is_last_try = failed_analyses_[step] + 1 >= kMostAnalysisTries;
    Result<> analysed = co_await analyst_.analyse(flusher_.shards(), declaration, manifest, is_last_try);
    if (analysed) {
      std::erase_if(interrupted_,
                    [&](const RunId& run) { return run == step.run || !node_.directory.run(run); });
      if (is_last_try) interrupted_.insert(step.run);
      co_return analysed;
    }
    ++failed_analyses_[step];
    if (is_last_try || !interrupted_.contains(step.run)) co_return analysed;
    manifest.files.resize(files);  // The failed attempt may have named attachments.
    for (FieldResult& field : manifest.fields) field.attachments.clear();
  }
}

Task<Result<>> Assembler::recount(StepDraft& draft) {
  if (std::ranges::none_of(draft.index.described.fields, &FieldSpec::recount)) co_return Result<>();
  Declaration counted{.id = draft.index.described.id};
  for (FieldSpec& field : draft.index.described.fields) {
    FieldSpec& plain = counted.fields.emplace_back(field);
    plain.features_above.reset();
    plain.pictures = false;
    plain.plugins.clear();
    plain.nodal = {};
    field.recount = false;
  }
  const Result<> analysed = co_await analyst_.analyse(flusher_.shards(), counted, draft.manifest, false);
  if (!analysed) co_return analysed;
  for (FieldResult& field : draft.manifest.fields) {
    if (!counted.fields[field.field].recount) continue;
    if (!field.recount) {
      co_return fail(Code::kUnavailable, "cannot count field '{}' again: {}",
                     counted.fields[field.field].name, field.analysis_json);
    }
    field.stats = *std::exchange(field.recount, std::nullopt);
    field.analysis_json.clear();
  }
  co_return Result<>();
}

Task<Result<Publication>> Assembler::assemble(RunRef run, StepName step, std::vector<Vote> votes,
                                              PipelineRef pipeline, StageTimes& times,
                                              std::set<HelperId>& holders) {
  const Declaration& declaration = run->declaration;
  Collector collector(node_, flusher_, declaration, step.step, votes);
  // The store may be full, and second copies of later steps would take the room that the oldest needs.
  collector.before_others = [&] { return pipeline->reach(PublishPipeline::Gate::kVisible, step.step); };
  Result<Collection> collection = co_await collector.collect();
  if (!pipeline->has(step.step)) co_return Publication{Publication::Kind::kDroppedOut};
  if (!collection) co_return fail(collection.error());
  if (!collection->missing.empty()) {
    node_.count(collection->unheard.empty() ? "blocks_found_lost" : "step_waits_for_holder");
    co_return without_records(declaration, step.step, std::move(*collection));
  }
  times.transfer(collection->waited, StageTimes::kIndexes, StageTimes::kPacks);
  std::optional<Inbox<Result<>>> looking_back;
  if (step.step > 0 && pipeline->next_at(PublishPipeline::Gate::kVisible) == step.step)
    looking_back = node_.in_store(Lane::kPublish, check_predecessor, step);
  const Instant shown = collection->shown;
  holders.merge(collection->writers);
  const uint64_t bytes = declaration.writers > 0 ? memory_to_draft(collection->records) : 0;
  Allowance allowance =
      co_await allow_draft(bytes, guess_memory(declaration, votes.size()), run->owner, step.step, *pipeline);
  if (!pipeline->has(step.step)) co_return Publication{Publication::Kind::kDroppedOut};
  const std::shared_ptr<Trial> trial = begin_trial(node_, step, bytes_ahead_);
  Result<StepDraft> draft =
      co_await draft_of(node_, flusher_.shards(), run, step.step, std::move(*collection), trial, *pipeline);
  allowance.permit.reset();  // Its analyses must not hold up other runs.
  if (!pipeline->has(step.step)) co_return Publication{Publication::Kind::kDroppedOut};
  if (!draft) co_return fail(draft.error());
  if (bytes > kMostBytesOfNarrowDrafts)
    allowance.room = count_towards(wide_bytes_of(run->owner), draft->index.memory);
  const Result<> checked = co_await check_static_columns(node_, run, *draft, *pipeline);
  if (!checked) co_return fail(checked.error());
  auto& [manifest, remark, fault, index] = *draft;
  if (fault) {
    node_.count("step_badly_tiled");
    co_return Publication{Publication::Kind::kBadTiling,
                          problem_of(std::move(fault->message), std::move(fault->slots), true)};
  }
  times.mark(StageTimes::kIndexes);
  const Result<> settled = co_await settle_attributes(node_, step, *draft, *pipeline);
  if (!settled) co_return fail(settled.error());
  // The run must not tell of a step that is never published, and attributes build on those of earlier steps.
  if (!remark.empty() || !index.attributes.empty()) {
    co_await pipeline->reach(PublishPipeline::Gate::kVisible, step.step);
    times.mark(StageTimes::kQueue);
  }
  if (!pipeline->has(step.step)) co_return Publication{Publication::Kind::kDroppedOut};
  if (!remark.empty()) {
    const StepRemark dispute{step.step, remark};
    const Result<> recorded = co_await record_remark(node_, run, dispute);
    if (!recorded) co_return fail(recorded.error());
  }
  const Result<> recounted = co_await recount(*draft);
  if (!recounted) co_return fail(recounted.error());
  std::vector<std::string> packs = manifest.files;
  std::erase(packs, "");  // The index, which is yet to be written.
  const Declaration& described = manifest.whole ? index.described : declaration;
  const Result<> analysed = co_await unless_a_shard_is_silent(node_.loop, flusher_.shards(), step, packs,
                                                              analyse(step, described, manifest));
  if (!analysed && analysed.error().code == Code::kUnavailable &&
      failed_analyses_[step] < kMostAnalysisTries) {
    co_return Publication{Publication::Kind::kPutOff,
                          {"its analysis is left to another attempt: " + analysed.error().message, {}}};
  }
  if (!analysed) co_return fail(analysed.error());
  times.mark(StageTimes::kAnalyses);
  if (manifest.whole) {
    const Result<> indexed = co_await write_whole_step(node_, flusher_.shards(), step, *draft);
    if (!indexed) co_return fail(indexed.error());
  }
  const bool has_windows = manifest.whole && asks_for_windows(manifest.whole->forms);
  if (has_windows) {
    const Result<> noted = co_await node_.in_store(Lane::kPublish, enlist_for_upkeep, step.run);
    if (!noted) co_return fail(noted.error());
  }
  Result<> follows;
  if (looking_back) follows = co_await *looking_back;
  if (!follows) co_return fail(follows.error());
  using Outcome = ManifestWriter::Outcome;
  const Result<Outcome> written = co_await writer_.write(step, std::move(manifest), shown, pipeline, times);
  if (!written) co_return fail(written.error());
  if (*written == Outcome::kDroppedOut) co_return Publication{Publication::Kind::kDroppedOut};
  if (on_upkeep_due && (has_windows || asks_for_upkeep(declaration))) on_upkeep_due(step.run);
  if (times.total() - times.of(StageTimes::kQueue) > kSlow) {
    spdlog::info("{} of {} was slow to publish, with {} blocks: {}", declaration.step_name(step.step),
                 to_string(step.run), votes.size(), times.describe());
  }
  if (!remark.empty())
    spdlog::warn("in {} of {}, {}", declaration.step_name(step.step), to_string(step.run), remark);
  co_return Publication{*written == Outcome::kCreated ? Publication::Kind::kByThisHelper
                                                      : Publication::Kind::kByAnother};
}

}  // namespace tp
