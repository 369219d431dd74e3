#include "publish/analyst.hpp"

#include <deque>

#include "publish/shares.hpp"

namespace tp {
namespace {

constexpr size_t kMostHelpers = 64;
// A merge holds up to 96 MiB for features, or 32 MiB for a plug-in.
constexpr size_t kMergesAtOnce = 1;
constexpr size_t kPluginMergesAtOnce = 2;
constexpr Duration kLeastLateShare = 1s;
constexpr Duration kLongestChunk = 60s;  // Beyond the plug-ins' own limits. The helper's store may hang.

Lane lane_for(const FieldSpec& pass) { return pass.plugins.empty() ? Lane::kAnalysis : Lane::kPlugin; }

std::vector<Address> some_helpers(Node& node) {
  const std::vector<ViewEntry>& pool = node.directory.view().helpers;
  if (pool.empty()) return {node.self.address};
  std::vector<Address> helpers(std::min(pool.size(), kMostHelpers));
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

Analyst::Analyst(Node& node, AnalysisOptions options)
    : node_(node),
      options_(std::move(options)),
      merges_(node.loop, kMergesAtOnce),
      plugin_merges_(node.loop, kPluginMergesAtOnce) {
  node_.rpc.serve<MapShare>(Access::kPoolKey, [this](MapShare request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
  node_.rpc.serve<CancelShare>(Access::kPoolKey, [this](CancelShare request, const Caller& /*caller*/) {
    if (const auto found = mapping_.find(request.number); found != mapping_.end())
      found->second->cancelled = true;
  });
}

Task<> Analyst::answer(MapShare request, Caller caller) {
  const size_t plugins = request.share.field.plugins.size();
  const Duration limit = kLongestChunk + 1s * options_.plugin_seconds * static_cast<int64_t>(plugins);
  const Lane lane = lane_for(request.share.field);
  const auto progress = mapping_[request.number] = std::make_shared<MapProgress>();
  const auto mapped = node_.in_store(lane, map_share, std::move(request.share), options_, progress);
  std::optional<Result<std::string>> partial;
  uint64_t chunks = 0;
  for (Instant moved = node_.loop.now(); node_.loop.now() - moved < limit && !progress->cancelled;) {
    partial = co_await mapped.within(kMappingPatience / 5);
    if (partial) break;
    caller.report_progress(plugins > 0 && progress->is_analysing ? 1 : 0);
    if (chunks == progress->chunks) continue;
    chunks = progress->chunks;
    moved = node_.loop.now();
  }
  progress->cancelled = true;
  mapping_.erase(request.number);
  node_.count("analysis_shares_mapped");
  caller.reply(partial.value_or(fail(Code::kUnavailable, "the analysis is stuck")));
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
  Turns& turns = pass.plugins.empty() ? merges_ : plugin_merges_;
  const Turns::Turn turn = co_await turns.take();
  std::vector<AnalysisShare> shares = share_out(declaration, manifest, field);
  for (AnalysisShare& share : shares) std::tie(share.field, share.is_last_try) = std::tie(pass, is_last_try);
  std::deque<Mapping> under_way;
  auto next = shares.begin();
  for (const Address& helper : some_helpers(node_)) {
    if (next != shares.end()) under_way.emplace_back(node_, *next++, helper);
  }
  // Shares are merged in their order, so that what the merge holds does not depend on who is faster.
  const auto merger = std::make_shared<AnalysisMerger>(pass, field.stats, options_);
  for (Duration longest{0}; !under_way.empty();) {
    Result<Mapping::Mapped> mapped = co_await under_way.front().result(std::max(kLeastLateShare, longest));
    if (!mapped) co_return fail(mapped.error());
    under_way.pop_front();
    longest = std::max(longest, mapped->took);
    const bool going_on =
        co_await node_.in_store(Lane::kAnalysis, merge_partial, merger, std::move(mapped->partial));
    if (!going_on) under_way.clear();
    if (going_on && next != shares.end()) under_way.emplace_back(node_, *next++, mapped->helper);
  }
  co_return co_await node_.in_store(lane_for(pass), finish_merge, merger);
}

}  // namespace tp
