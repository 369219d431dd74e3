#include "publish/analyst.hpp"

#include "async/heartbeat.hpp"
#include "publish/shares.hpp"

namespace tp {
namespace {

constexpr size_t kMostHelpers = 64;
// A merge holds up to 96 MiB for features, or 32 MiB for a plug-in.
constexpr size_t kMergesAtOnce = 1;
constexpr size_t kPluginMergesAtOnce = 2;
constexpr Duration kPatience = 1s;
constexpr Duration kLongestShare = 60s;  // Beyond the plug-ins' own limits. The helper's store may hang.
constexpr int kMostTries = 3;

Lane lane_for(const FieldSpec& pass) { return pass.plugins.empty() ? Lane::kAnalysis : Lane::kPlugin; }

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
    scope_.spawn(answer(std::move(request.share), caller));
  });
}

Task<> Analyst::answer(AnalysisShare share, Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, kPatience / 5);
  const Duration limit =
      kLongestShare + 1s * options_.plugin_seconds * static_cast<int64_t>(share.field.plugins.size());
  const Lane lane = lane_for(share.field);
  const auto mapped = node_.in_store(lane, map_share, std::move(share), options_);
  const std::optional<Result<std::string>> partial = co_await mapped.within(limit);
  node_.count("analysis_shares_mapped");
  caller.reply(partial.value_or(fail(Code::kUnavailable, "the analysis is stuck")));
}

Task<Result<>> Analyst::analyse(const Declaration& declaration, Manifest& manifest) {
  Buffers attachments;
  for (FieldResult& field : manifest.fields) {
    if (!wants_analysis(declaration.fields[field.field])) continue;
    Result<FieldAnalysis> analysis = co_await analyse_field(declaration, manifest, field);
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
                                                   const FieldResult& field) {
  FieldAnalysis whole;
  for (const FieldSpec& pass : passes_over(declaration.fields[field.field])) {
    Result<FieldAnalysis> part = co_await run_pass(declaration, manifest, field, pass);
    if (!part) co_return part;
    whole.add(std::move(*part));
  }
  co_return whole;
}

Task<Result<FieldAnalysis>> Analyst::run_pass(const Declaration& declaration, const Manifest& manifest,
                                              const FieldResult& field, const FieldSpec& pass) {
  Turns& turns = pass.plugins.empty() ? merges_ : plugin_merges_;
  const Turns::Turn turn = co_await turns.take();
  const std::vector<ViewEntry> pool = node_.directory.view().helpers;
  const size_t helpers = std::clamp<size_t>(pool.size(), 1, kMostHelpers);
  std::vector<AnalysisShare> shares = share_out(declaration, manifest, field, helpers);
  for (AnalysisShare& share : shares) share.field = pass;
  const auto merger = std::make_shared<AnalysisMerger>(pass, field.stats, options_);
  const Inbox<Result<>> done(node_.loop);
  const size_t first = node_.loop.random() % std::max<size_t>(pool.size(), 1);
  size_t next = 0;
  Scope mappers;
  for (size_t i = 0; i < helpers; ++i) {
    mappers.spawn(map_in_turn(shares, next,
                              pool.empty() ? node_.self.address : pool[(first + i) % pool.size()].address,
                              merger, done));
  }
  for (size_t awaited = helpers; awaited > 0; --awaited) {
    const Result<> mapped = co_await done;
    if (!mapped) co_return fail(mapped.error());
  }
  co_return co_await node_.in_store(lane_for(pass), finish_merge, merger);
}

// The analysis lane has one thread, so the merger is never used by two at once.
Task<> Analyst::map_in_turn(const std::vector<AnalysisShare>& shares, size_t& next, Address helper,
                            std::shared_ptr<AnalysisMerger> merger, Inbox<Result<>> done) {
  while (next < shares.size()) {
    const AnalysisShare& share = shares[next++];
    Result<std::string> partial = co_await map_somewhere(share, helper);
    if (!partial) co_return done.push(fail(partial.error()));
    const bool going_on =
        co_await node_.in_store(Lane::kAnalysis, merge_partial, merger, std::move(*partial));
    if (!going_on) next = shares.size();
  }
  done.push({});
}

Task<Result<std::string>> Analyst::map_somewhere(const AnalysisShare& share, Address& helper) {
  const MapShare request{share};
  for (int tries = 1;; ++tries) {
    Result<std::string> partial =
        co_await node_.rpc.ask(node_.peers.link(helper, Traffic::kAnalysis), request, kPatience);
    if (partial || tries == kMostTries) co_return partial;
    node_.count("analysis_share_moved");
    const std::vector<ViewEntry>& pool = node_.directory.view().helpers;
    helper = tries + 1 == kMostTries || pool.empty() ? node_.self.address
                                                     : pool[node_.loop.random() % pool.size()].address;
  }
}

}  // namespace tp
