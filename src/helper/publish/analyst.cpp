#include "helper/publish/analyst.hpp"

#include <deque>

#include "common/store/run_folder.hpp"
#include "helper/hold/step_files.hpp"
#include "helper/publish/shares.hpp"

namespace tp {
namespace {

constexpr size_t kMostHelpers = 64;
// A merge holds up to 96 MiB for features, or 32 MiB for a plug-in.
constexpr size_t kMergesAtOnce = 2;
constexpr size_t kMergesOfARun = 1;
// Small merges do not wait behind those, and have these bytes between them.
constexpr size_t kSmallMergeBytes = size_t{96} << 20;
constexpr size_t kSmallMergeBytesOfARun = size_t{48} << 20;
constexpr size_t kMostUnstoredAttachmentBytes = size_t{16} << 20;
constexpr size_t kThreadsAtOnce = 3;
// Of all plug-ins together. A call that takes longer may hang, and stops counting.
constexpr size_t kQuickPluginCallsAtOnce = 4;
constexpr Duration kQuickPluginCall = 250ms;
constexpr size_t kThreadsOfARun = 2;
constexpr size_t kFieldsAtOnce = 8;
constexpr size_t kFirstPluginShares = 3;                // Until one has shown that the plug-in does not hang.
constexpr size_t kFramingOfPartials = size_t{1} << 20;  // More than all of a step's have.
constexpr Duration kLeastLateShare = 1s;

bool is_derived(const RunId& run) { return is_name_of_windows(run.name); }

Lane lane_for(const FieldSpec& pass, const RunId& run) {
  if (!pass.plugins.empty()) return Lane::kPlugin;
  return is_derived(run) ? Lane::kUpkeep : Lane::kAnalysis;
}

// A pass's shares on their way to helpers and back.
class Mappings {
 public:
  Mappings(Node& node, const RunId& run, const std::vector<AnalysisShare>& shares, PluginCensus* census)
      : node_(node), run_(run), waiting_(shares), census_(census) {
    const std::vector<ViewEntry>& pool = node.directory.view().helpers;
    const size_t first = node.loop.random() % std::max<size_t>(pool.size(), 1);
    for (size_t i = 0; i < std::min(pool.size(), kMostHelpers); ++i)
      idle_.push_back(pool[(first + i) % pool.size()].address);
    // The first share decides a plug-in's build, which so stays the same while a run's assembler does.
    if (census != nullptr || idle_.empty()) {
      std::erase(idle_, node.self.address);
      idle_.push_front(node.self.address);
    }
  }

  [[nodiscard]] bool is_over() const { return waiting_.empty() && under_way_.empty(); }

  // In the shares' order, so that what the merge holds does not depend on who is faster.
  Task<Result<Mapping::Mapped>> next() {
    const size_t most = census_ != nullptr && census_->build().empty() ? kFirstPluginShares : kMostHelpers;
    for (; !idle_.empty() && !waiting_.empty() && under_way_.size() < most; idle_.pop_front()) {
      under_way_.emplace_back(node_, run_, waiting_.front(), idle_.front(), census_);
      waiting_ = waiting_.subspan(1);
    }
    Result<Mapping::Mapped> mapped =
        co_await under_way_.front().result(std::max(kLeastLateShare, 2 * longest_));
    under_way_.pop_front();
    if (!mapped) co_return mapped;
    longest_ = std::max(longest_, mapped->took);
    idle_.push_back(mapped->helper);
    co_return mapped;
  }

 private:
  Node& node_;
  const RunId& run_;
  std::span<const AnalysisShare> waiting_;
  PluginCensus* census_;
  std::deque<Address> idle_;
  std::deque<Mapping> under_way_;
  Duration longest_{0};
};

// An analysis that every later try would refuse too is recorded as failed.
Result<FieldAnalysis> give_up_if_refused(const FieldSpec& pass, const Stats& stats, const Error& error) {
  if (error.code != Code::kInvalid) return fail(error);
  AnalysisMerger merger(pass, stats, {});
  merger.give_up(error);
  return merger.finish();
}

// False once further shares cannot change the result.
Result<bool> merge_partial(Store& /*store*/, const std::shared_ptr<AnalysisMerger>& merger,
                           const std::string& partial) {
  merger->add(partial);
  return !merger->all_failed();
}

Result<FieldAnalysis> finish_merge(Store& /*store*/, const std::shared_ptr<AnalysisMerger>& merger) {
  return merger->finish();
}

struct ThreadPermits {
  std::shared_ptr<void> own;
  Semaphore::Permit start;
  Scope timer;
};

Task<> give_up_later(Loop& loop, Semaphore::Permit& permit) {
  co_await sleep(loop, kQuickPluginCall);
  permit.reset();
}

}  // namespace

Analyst::Analyst(Node& node, AnalysisOptions options)
    : node_(node),
      options_(std::move(options)),
      plugin_starts_(node.loop, kQuickPluginCallsAtOnce),
      derived_plugin_starts_(node.loop, kThreadsOfARun) {
  node_.rpc.serve<MapShare>(Access::kPoolKey, [this](MapShare request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
  node_.rpc.serve<CancelShare>(Access::kPoolKey, [this](CancelShare request, const Caller& /*caller*/) {
    if (const auto found = mapping_.find(request.number); found != mapping_.end())
      found->second->cancelled = true;
  });
}

std::shared_ptr<Analyst::Queues> Analyst::queues_for(const FieldSpec& pass, const RunId& run,
                                                     bool are_shared) {
  std::erase_if(queues_, [](const auto& item) { return item.second.expired(); });
  std::weak_ptr<Queues>& known =
      queues_[{pass.plugins, is_derived(run), are_shared ? std::nullopt : std::optional(run)}];
  if (!known.expired()) return known.lock();
  // All derived runs together get what one other run does, which bounds the memory that they add.
  const bool is_part = !are_shared || is_derived(run);
  auto queues =
      std::make_shared<Queues>(Semaphore(node_.loop, is_part ? kMergesOfARun : kMergesAtOnce),
                               Semaphore(node_.loop, is_part ? kThreadsOfARun : kThreadsAtOnce),
                               Semaphore(node_.loop, is_part ? kSmallMergeBytesOfARun : kSmallMergeBytes));
  known = queues;
  return queues;
}

Task<std::shared_ptr<void>> Analyst::take_permit(Semaphore Queues::*kind, const FieldSpec& pass,
                                                 const RunId& run, size_t weight) {
  const auto permits = std::make_shared<std::vector<std::pair<std::shared_ptr<Queues>, Semaphore::Permit>>>();
  permits->emplace_back().first = queues_for(pass, run, false);
  permits->emplace_back().first = queues_for(pass, run, true);
  for (auto& permit : *permits) {
    Semaphore& queue = (*permit.first).*kind;
    permit.second = co_await queue.take(weight);
  }
  co_return permits;
}

Task<std::shared_ptr<void>> Analyst::take_thread(const FieldSpec& pass, const RunId& run) {
  const auto permits = std::make_shared<ThreadPermits>();
  permits->own = co_await take_permit(&Queues::threads, pass, run);
  if (pass.plugins.empty()) co_return permits;
  Semaphore& starts = is_derived(run) ? derived_plugin_starts_ : plugin_starts_;
  permits->start = co_await starts.take();
  permits->timer.spawn(give_up_later(node_.loop, permits->start));
  co_return permits;
}

Task<> Analyst::answer(MapShare request, Caller caller) {
  const bool is_plugin = !request.share.field.plugins.empty();
  const auto progress = mapping_[request.number] = std::make_shared<MapProgress>();
  const Inbox<Result<ShareOutcome>> mapped(node_.loop);
  if (!is_plugin) progress->core = is_derived(request.run) ? derived_core_ : core_;
  scope_.spawn(map_in_turn(request.run, std::move(request.share), progress, mapped));
  std::optional<Result<ShareOutcome>> partial;
  while (!partial && !progress->cancelled) {
    partial = co_await mapped.within(kMappingPatience / 5);
    if (!partial) caller.report_progress(is_plugin && progress->is_analysing ? 1 : 0);
  }
  mapping_.erase(request.number);
  node_.count("analysis_shares_mapped");
  caller.reply(partial.value_or(fail(Code::kUnavailable, "nobody waits for the share")));
}

Task<> Analyst::map_in_turn(RunId run, AnalysisShare share, std::shared_ptr<MapProgress> progress,
                            Inbox<Result<ShareOutcome>> done) {
  const std::shared_ptr<void> thread = co_await take_thread(share.field, run);
  const Lane lane = lane_for(share.field, run);
  Result<ShareOutcome> partial =
      co_await node_.in_store(lane, map_share, std::move(share), options_, progress);
  // The assembler takes an error for silence, and would then ask the whole pool in turn.
  if (lane == Lane::kPlugin && !partial && partial.error().code != Code::kInvalid)
    partial = ShareOutcome{ShareOutcome::kInterrupted, partial.error().message};
  done.push(std::move(partial));
}

struct Analyst::FieldWork {
  ShardCalls& shards;
  bool is_last_try = false;
  size_t next = 0;  // Of the manifest's fields.
  std::map<size_t, decltype(FieldAnalysis::attachments)> unstored;
  size_t unstored_bytes = 0;
};

Task<> Analyst::analyse_fields(const Declaration& declaration, Manifest& manifest, FieldWork& work,
                               Inbox<Result<>> done) {
  while (work.next < manifest.fields.size()) {
    const size_t position = work.next++;
    FieldResult& field = manifest.fields[position];
    if (!wants_analysis(declaration.fields[field.field])) continue;
    Result<FieldAnalysis> analysis = co_await analyse_field(declaration, manifest, field, work.is_last_try);
    if (!analysis) co_return done.push(fail(analysis.error()));
    field.analysis_json = std::move(analysis->json);
    field.recount = std::move(analysis->recount);
    for (const auto& attachment : analysis->attachments) work.unstored_bytes += attachment.second.size();
    work.unstored.emplace(position, std::move(analysis->attachments));
    if (work.unstored_bytes < kMostUnstoredAttachmentBytes) continue;
    const Result<> stored = co_await store_attachments(declaration.id, manifest, work);
    if (!stored) co_return done.push(stored);
  }
  done.push({});
}

Task<Result<>> Analyst::analyse(ShardCalls& shards, const Declaration& declaration, Manifest& manifest,
                                bool is_last_try) {
  FieldWork work{shards, is_last_try};
  const Inbox<Result<>> done(node_.loop);
  Scope team;
  for (size_t i = 0; i < kFieldsAtOnce; ++i) team.spawn(analyse_fields(declaration, manifest, work, done));
  for (size_t awaited = kFieldsAtOnce; awaited > 0; --awaited) {
    Result<> analysed = co_await done;
    if (!analysed) co_return analysed;
  }
  co_return co_await store_attachments(declaration.id, manifest, work);
}

Task<Result<>> Analyst::store_attachments(const RunId& run, Manifest& manifest, FieldWork& work) {
  Buffers attachments;
  work.unstored_bytes = 0;
  for (const auto& [position, unstored] : std::exchange(work.unstored, {})) {
    FieldResult& field = manifest.fields[position];
    for (const auto& [name, bytes] : unstored) {
      field.attachments.push_back({name, static_cast<uint32_t>(manifest.files.size()),
                                   total_size(attachments), bytes.size(), checksum(bytes.span())});
      attachments.push_back(bytes);
    }
  }
  if (attachments.empty()) co_return Result<>();
  const size_t position = manifest.files.size();
  manifest.files.emplace_back();
  const ShardCalls::Write put = [run, step = manifest.step, attachments](Store& store,
                                                                         const std::string& name) {
    return RunFolder(store, run).put(layout::step_file(run, step, name), attachments);
  };
  const std::string stem = fmt::format("{}{}", prefix_of(node_.self.incarnation), ++last_file_);
  const Result<std::string> name = co_await work.shards.write(stem + ".attachments", put);
  co_return name.map([&](const std::string& placed) { manifest.files[position] = placed; });
}

Task<Result<FieldAnalysis>> Analyst::analyse_field(const Declaration& declaration, const Manifest& manifest,
                                                   const FieldResult& field, bool is_last_try) {
  FieldAnalysis whole;
  for (const FieldSpec& pass : passes_over(declaration.fields[field.field])) {
    Result<FieldAnalysis> part = co_await run_pass(declaration, manifest, field, pass, is_last_try);
    if (!part) co_return part;
    if (part->interruption && !is_last_try) co_return fail(*part->interruption);
    whole.add(std::move(*part));
  }
  co_return whole;
}

Task<Result<FieldAnalysis>> Analyst::run_pass(const Declaration& declaration, const Manifest& manifest,
                                              const FieldResult& field, const FieldSpec& pass,
                                              bool is_last_try) {
  const uint64_t bytes = memory_to_merge(pass, field).value_or(UINT64_MAX);
  const bool is_small = bytes <= kSmallMergeBytesOfARun;
  const auto queue = is_small ? &Queues::small_merge_bytes : &Queues::merges;
  const size_t weight = is_small ? bytes : 1;
  const std::shared_ptr<void> permit = co_await take_permit(queue, pass, declaration.id, weight);
  std::vector<AnalysisShare> shares = share_out(declaration, manifest, field);
  for (AnalysisShare& share : shares) std::tie(share.field, share.is_last_try) = std::tie(pass, is_last_try);
  if (!pass.plugins.empty()) {
    AnalysisShare merge{.field = pass, .stats = field.stats, .is_last_try = is_last_try};
    co_return co_await run_plugin(declaration.id, shares, std::move(merge));
  }
  const Lane lane = lane_for(pass, declaration.id);
  const auto merger = std::make_shared<AnalysisMerger>(pass, field.stats, options_);
  for (Mappings mappings(node_, declaration.id, shares, nullptr); !mappings.is_over();) {
    Result<Mapping::Mapped> mapped = co_await mappings.next();
    if (!mapped) co_return give_up_if_refused(pass, field.stats, mapped.error());
    const Result<bool> going_on =
        co_await node_.in_store(lane, merge_partial, merger, std::move(mapped->outcome.bytes));
    if (!going_on) co_return fail(going_on.error());
    if (!*going_on) break;
  }
  const std::shared_ptr<void> thread = co_await take_thread(pass, declaration.id);
  co_return co_await node_.in_store(lane, finish_merge, merger);
}

// The merge needs the same build as the shares, so it is left to the helper that mapped the first.
Task<Result<FieldAnalysis>> Analyst::run_plugin(const RunId& run, const std::vector<AnalysisShare>& shares,
                                                AnalysisShare merge) {
  PluginCensus census;
  std::vector<std::string>& partials = merge.partials.emplace();
  size_t bytes = 0;
  for (Mappings mappings(node_, run, shares, &census); !mappings.is_over();) {
    Result<Mapping::Mapped> mapped = co_await mappings.next();
    if (!mapped) co_return give_up_if_refused(merge.field, merge.stats, mapped.error());
    bytes += partials.emplace_back(std::move(mapped->outcome.bytes)).size();
    // Either way the merge will record a failure.
    if (mapped->outcome.kind == ShareOutcome::kFailed || bytes > kMaxSavedBytesPerStep + kFramingOfPartials)
      break;
  }
  Mapping merging(node_, run, merge, census.holders().empty() ? node_.self.address : census.holders().front(),
                  &census);
  Result<Mapping::Mapped> merged = co_await merging.result(kLeastLateShare);
  if (!merged) co_return give_up_if_refused(merge.field, merge.stats, merged.error());
  co_return FieldAnalysis{std::move(merged->outcome.bytes)};
}

}  // namespace tp
