#include "publish/analyst.hpp"

#include <deque>

#include "publish/shares.hpp"

namespace tp {
namespace {

constexpr size_t kMostHelpers = 64;
// A merge holds up to 96 MiB for features, or 32 MiB for a plug-in.
constexpr size_t kMergesAtOnce = 1;
constexpr size_t kPluginMergesAtOnce = 2;
constexpr size_t kThreadsForAPlugin = 3;  // Of the lane's four.
constexpr size_t kFirstPluginShares = 3;  // Until one has shown that the plug-in does not hang.
constexpr Duration kLeastLateShare = 1s;

Lane lane_for(const FieldSpec& pass) { return pass.plugins.empty() ? Lane::kAnalysis : Lane::kPlugin; }

std::deque<Address> some_helpers(Node& node) {
  const std::vector<ViewEntry>& pool = node.directory.view().helpers;
  if (pool.empty()) return {node.self.address};
  std::deque<Address> helpers(std::min(pool.size(), kMostHelpers));
  size_t next = node.loop.random() % pool.size();
  for (Address& helper : helpers) helper = pool[next++ % pool.size()].address;
  return helpers;
}

// False once further shares cannot change the result.
bool merge_partial(Store& /*store*/, const std::shared_ptr<AnalysisMerger>& merger,
                   const std::string& partial) {
  merger->add(partial);
  return !merger->all_failed();
}

FieldAnalysis finish_merge(Store& /*store*/, const std::shared_ptr<AnalysisMerger>& merger) {
  return merger->finish();
}

}  // namespace

Analyst::Analyst(Node& node, AnalysisOptions options) : node_(node), options_(std::move(options)) {
  node_.rpc.serve<MapShare>(Access::kPoolKey, [this](MapShare request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
  node_.rpc.serve<CancelShare>(Access::kPoolKey, [this](CancelShare request, const Caller& /*caller*/) {
    if (const auto found = mapping_.find(request.number); found != mapping_.end())
      found->second->cancelled = true;
  });
}

std::shared_ptr<Analyst::Queues> Analyst::queues_for(const FieldSpec& pass) {
  std::erase_if(queues_, [](const auto& item) { return item.second.expired(); });
  std::weak_ptr<Queues>& known = queues_[pass.plugins];
  if (!known.expired()) return known.lock();
  const bool is_plugin = !pass.plugins.empty();
  auto queues = std::make_shared<Queues>(Turns(node_.loop, is_plugin ? kPluginMergesAtOnce : kMergesAtOnce),
                                         Turns(node_.loop, is_plugin ? kThreadsForAPlugin : SIZE_MAX));
  known = queues;
  return queues;
}

Task<> Analyst::answer(MapShare request, Caller caller) {
  const bool is_plugin = !request.share.field.plugins.empty();
  const auto progress = mapping_[request.number] = std::make_shared<MapProgress>();
  const Inbox<Result<std::string>> mapped(node_.loop);
  scope_.spawn(map_in_turn(std::move(request.share), progress, mapped));
  std::optional<Result<std::string>> partial;
  while (!partial && !progress->cancelled) {
    partial = co_await mapped.within(kMappingPatience / 5);
    if (!partial) caller.report_progress(is_plugin && progress->is_analysing ? 1 : 0);
  }
  mapping_.erase(request.number);
  node_.count("analysis_shares_mapped");
  caller.reply(partial.value_or(fail(Code::kUnavailable, "nobody waits for the share")));
}

Task<> Analyst::map_in_turn(AnalysisShare share, std::shared_ptr<MapProgress> progress,
                            Inbox<Result<std::string>> done) {
  const std::shared_ptr<Queues> queues = queues_for(share.field);
  const Turns::Turn thread = co_await queues->threads.take();
  const Lane lane = lane_for(share.field);
  Result<std::string> partial =
      co_await node_.in_store(lane, map_share, std::move(share), options_, progress);
  done.push(std::move(partial));
}

Task<Result<>> Analyst::analyse(const Declaration& declaration, Manifest& manifest, bool is_last_try) {
  Buffers attachments;
  for (FieldResult& field : manifest.fields) {
    if (!wants_analysis(declaration.fields[field.field])) continue;
    Result<FieldAnalysis> analysis = co_await analyse_field(declaration, manifest, field, is_last_try);
    if (!analysis) co_return fail(analysis.error());
    field.analysis_json = std::move(analysis->json);
    for (const auto& [name, bytes] : analysis->attachments) {
      field.attachments.push_back({name, static_cast<uint32_t>(manifest.files.size()),
                                   total_size(attachments), bytes.size(), checksum(bytes.span())});
      attachments.push_back(bytes);
    }
  }
  if (attachments.empty()) co_return Result<>();
  manifest.files.push_back(
      fmt::format("{:016x}-{}.attachments", static_cast<uint64_t>(node_.self.incarnation), ++last_file_));
  const std::string key = layout::step_file(declaration.id, manifest.step, manifest.files.back());
  co_return co_await node_.in_store(Lane::kBulk, &Store::put, key, attachments);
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
  const std::shared_ptr<Queues> queues = queues_for(pass);
  const Turns::Turn turn = co_await queues->merges.take();
  std::vector<AnalysisShare> shares = share_out(declaration, manifest, field);
  for (AnalysisShare& share : shares) std::tie(share.field, share.is_last_try) = std::tie(pass, is_last_try);
  std::deque<Mapping> under_way;
  auto next = shares.begin();
  std::deque<Address> idle = some_helpers(node_);
  const auto hand_out = [&](size_t most) {
    for (; !idle.empty() && next != shares.end() && under_way.size() < most; idle.pop_front())
      under_way.emplace_back(node_, *next++, idle.front());
  };
  hand_out(pass.plugins.empty() ? kMostHelpers : kFirstPluginShares);
  // Shares are merged in their order, so that what the merge holds does not depend on who is faster.
  const auto merger = std::make_shared<AnalysisMerger>(pass, field.stats, options_);
  for (Duration longest{0}; !under_way.empty();) {
    Result<Mapping::Mapped> mapped =
        co_await under_way.front().result(std::max(kLeastLateShare, 2 * longest));
    if (!mapped) co_return fail(mapped.error());
    under_way.pop_front();
    longest = std::max(longest, mapped->took);
    const bool going_on =
        co_await node_.in_store(Lane::kAnalysis, merge_partial, merger, std::move(mapped->partial));
    if (!going_on) break;
    idle.push_back(mapped->helper);
    hand_out(kMostHelpers);
  }
  under_way.clear();
  const Turns::Turn thread = co_await queues->threads.take();
  co_return co_await node_.in_store(lane_for(pass), finish_merge, merger);
}

}  // namespace tp
