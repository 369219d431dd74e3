#include "common/analysis/analysis.hpp"

#include <functional>
#include <set>

#include "common/analysis/features/features.hpp"
#include "common/analysis/partial.hpp"
#include "common/analysis/pictures/pictures.hpp"
#include "common/analysis/plugins/plugins.hpp"
#include "common/analysis/recount.hpp"
#include "common/analysis/share_reader.hpp"
#include "common/codec/levels.hpp"
#include "common/format/chunks.hpp"
#include "common/format/no_data.hpp"

namespace tp {
namespace analysis {
namespace {

// One of the analyses that a field asks for.
struct Wanted {
  std::vector<std::string> place;  // The keys that lead to it in the result.
  std::function<std::unique_ptr<Mapper>()> mapper;
  std::function<std::unique_ptr<Reducer>()> reducer;
};

// All analyses but the recount know only plain floats. They see integers and cells with components as
// find_levels() does. A field that is recounted has no other.
bool needs_levels(const FieldSpec& field) { return field.dtype > Dtype::kFloat64 && !wants_recount(field); }

std::vector<Wanted> wanted_by(FieldSpec field, const Stats& all, const AnalysisOptions& options,
                              const std::shared_ptr<PluginBuild>& plugin) {
  Stats stats = all.levels();
  field.fill_value = NoData(field).fill_value();
  if (needs_levels(field)) {
    field.dtype = Dtype::kFloat64;
    field.fill_value.reset();
    stats.nan_count += std::exchange(stats.fill_count, 0);
  }
  std::vector<Wanted> wanted;
  if (field.features_above) {
    wanted.push_back(
        {{"features"}, [=] { return feature_mapper(field); }, [=] { return feature_reducer(field); }});
  }
  if (field.pictures) {
    wanted.push_back({{"pictures"},
                      [=] { return picture_mapper(field, stats); },
                      [=] { return picture_reducer(field, stats); }});
  }
  for (const std::string& name : field.plugins) {
    const PluginJob job{name, field, stats, options, plugin};
    wanted.push_back(
        {{"plugins", name}, [=] { return plugin_mapper(job); }, [=] { return plugin_reducer(job); }});
  }
  return wanted;
}

// A stage until its first failure, and from then on the cause.
template <class Stage>
class Attempt {
 public:
  explicit Attempt(std::unique_ptr<Stage> stage) : stage_(std::move(stage)) {}

  template <class Input>
  void add(const Input& input) {
    if (!stage_) return;
    if (const Result<> added = stage_->add(input); !added) give_up(added.error());
  }

  // Of several causes the same one is kept, whichever comes first.
  void give_up(const Error& cause) {
    if (stage_ || cause.message < cause_.message) cause_ = cause;
    stage_.reset();
  }

  [[nodiscard]] bool failed() const { return !stage_; }

  template <class... Args>
  auto finish(Args&... args) -> decltype(std::declval<Stage>().finish(args...)) {
    if (!stage_) return fail(cause_);
    return std::exchange(stage_, nullptr)->finish(args...);
  }

 private:
  std::unique_ptr<Stage> stage_;
  Error cause_{};
};

// A share comes from a peer. The rules that tie a field to others are not for one that travels alone.
Result<> check_share(const AnalysisShare& share) {
  FieldSpec field = share.field;
  if (Result<> sound = normalize_field(field); !sound) return sound;
  if (field.plugins.size() > 1) return fail(Code::kInvalid, "a share has one plug-in at most");
  for (const StoredBlock& block : share.blocks) {
    if (block.file >= share.keys.size()) return fail(Code::kInvalid, "block {} has no file", block.block);
    if (!lies_in(block.box, field.domain()) || !is_block_sized(block.box, field.dtype))
      return fail(Code::kInvalid, "block {} lies outside the domain, or is too large", block.block);
  }
  return {};
}

Error cancelled() { return {Code::kUnavailable, "the share was cancelled"}; }

Result<> map_blocks(Store& store, const AnalysisShare& share, std::vector<Attempt<Mapper>>& mappers,
                    MapProgress& progress) {
  ShareReader reader(store, share);
  const NoData no_data(share.field);
  std::vector<double> levels;
  for (;;) {
    progress.is_analysing = false;
    const Result<bool> fetched = reader.fetch();
    progress.is_analysing = true;
    if (!fetched || !*fetched) return fetched.map([](bool /*any*/) {});
    const auto turn = progress.core ? std::unique_lock(*progress.core) : std::unique_lock<std::mutex>();
    while (reader.has_fetched()) {
      if (progress.cancelled) return fail(cancelled());
      Result<Cells> cells = reader.decode_next();
      if (!cells) return fail(cells.error());
      const std::optional<Buffer> shown =
          wants_recount(share.field) ? std::nullopt : no_data.shown(cells->bytes);
      if (shown) cells->bytes = shown->span();
      if (needs_levels(share.field)) {
        levels.resize(cells->box.cells());
        find_levels(no_data.dtype(), no_data.fill_value(), cells->bytes, levels);
        cells->bytes = std::as_bytes(std::span(levels));
      }
      for (Attempt<Mapper>& mapper : mappers) mapper.add(*cells);
    }
  }
}

Result<Partial> finish_mapping(const AnalysisShare& share, std::vector<Attempt<Mapper>>& mappers) {
  Partial partial{kPartialVersion};
  for (const StoredBlock& block : share.blocks) partial.cells += block.box.cells();
  size_t room = kMaxPartialBytes - (size_t{2} << 20);  // The rest is for framing and causes of failure.
  for (Attempt<Mapper>& mapper : mappers) {
    Result<std::string> bytes = mapper.finish();
    if (!bytes && bytes.error().code == Code::kUnavailable && !share.is_last_try) return fail(bytes.error());
    if (bytes && bytes->size() > room) {
      bytes = fail(Code::kInvalid, "a share's analyses together made over {} MiB", kMaxPartialBytes >> 20);
    }
    room -= bytes ? bytes->size() : 0;
    partial.parts.push_back(bytes ? Part{{}, std::move(*bytes)} : Part{bytes.error().message});
  }
  return partial;
}

ShareOutcome lacking(const Error& lack) {
  return {lack.code == Code::kNotFound ? ShareOutcome::kAbsent : ShareOutcome::kUnreadable, lack.message};
}

Result<ShareOutcome> merge_partials(const AnalysisShare& share, const AnalysisOptions& options,
                                    const std::shared_ptr<PluginBuild>& plugin) {
  AnalysisMerger merger(share.field, share.stats, options, plugin);
  for (const std::string& partial : *share.partials) merger.add(partial);
  FieldAnalysis merged = merger.finish();
  if (plugin->lack) return lacking(*plugin->lack);
  if (merged.interruption && !share.is_last_try) return fail(*merged.interruption);
  return ShareOutcome{ShareOutcome::kDone, std::move(merged.json), plugin->digest};
}

}  // namespace
}  // namespace analysis

using analysis::Attempt;
using analysis::Json;

std::vector<FieldSpec> passes_over(const FieldSpec& field) {
  std::vector<FieldSpec> passes;
  FieldSpec pass = field;
  pass.plugins.clear();
  if (wants_analysis(pass)) passes.push_back(pass);
  pass.features_above.reset();
  pass.pictures = false;
  for (const std::string& name : std::set(field.plugins.begin(), field.plugins.end())) {
    pass.plugins = {name};
    passes.push_back(pass);
  }
  return passes;
}

void FieldAnalysis::add(FieldAnalysis pass) {
  if (pass.recount) recount = std::move(pass.recount);
  Json both = json.empty() ? Json::object() : Json::parse(json);
  both.update(Json::parse(pass.json), /*merge_objects=*/true);
  json = both.dump();
  std::ranges::move(pass.attachments, std::back_inserter(attachments));
}

Result<ShareOutcome> map_share(Store& store, const AnalysisShare& share, const AnalysisOptions& options,
                               const std::shared_ptr<MapProgress>& progress) {
  if (progress->cancelled) return fail(analysis::cancelled());
  if (const Result<> valid = analysis::check_share(share); !valid) return fail(valid.error());
  const auto plugin = std::make_shared<PluginBuild>(share.build);
  plugin->is_loaded = &progress->is_analysing;
  if (share.partials) return analysis::merge_partials(share, options, plugin);
  std::vector<Attempt<analysis::Mapper>> mappers;
  for (const auto& wanted : analysis::wanted_by(share.field, share.stats, options, plugin)) {
    mappers.emplace_back(wanted.mapper());
  }
  if (plugin->lack) return analysis::lacking(*plugin->lack);
  if (wants_recount(share.field)) mappers.emplace_back(analysis::recount_mapper(share));
  return analysis::map_blocks(store, share, mappers, *progress)
      .and_then([&] { return analysis::finish_mapping(share, mappers); })
      .map([&](const analysis::Partial& partial) {
        const bool has_failed = std::ranges::all_of(
            partial.parts, [](const analysis::Part& part) { return part.failure.has_value(); });
        return ShareOutcome{has_failed ? ShareOutcome::kFailed : ShareOutcome::kDone, serialize(partial),
                            plugin->digest};
      });
}

class AnalysisMerger::State {
 public:
  State(const FieldSpec& field, const Stats& stats, const AnalysisOptions& options,
        const std::shared_ptr<PluginBuild>& plugin)
      : plugin_(plugin), step_cells_(cells_counted(stats)) {
    if (wants_recount(field)) {
      places_.push_back({"recount"});
      reducers_.emplace_back(analysis::recount_reducer(field.dtype, recount_));
    }
    for (const auto& wanted : analysis::wanted_by(field, stats, options, plugin)) {
      places_.push_back(wanted.place);
      reducers_.emplace_back(wanted.reducer());
    }
  }

  void add(const std::string& bytes) {
    constexpr size_t kMaxCauseBytes = 2000;
    const auto partial = deserialize<analysis::Partial>(bytes_of(bytes));
    if (!partial || partial->version != analysis::kPartialVersion ||
        partial->parts.size() != reducers_.size()) {
      unreadable_ = true;
      return;
    }
    merged_cells_ += partial->cells;
    for (size_t i = 0; i < reducers_.size(); ++i) {
      const analysis::Part& part = partial->parts[i];
      if (part.failure) reducers_[i].give_up({Code::kInvalid, part.failure->substr(0, kMaxCauseBytes)});
      reducers_[i].add(part.bytes);
    }
  }

  void give_up(const Error& cause) {
    for (auto& reducer : reducers_) reducer.give_up(cause);
  }

  [[nodiscard]] bool all_failed() const {
    return std::ranges::all_of(reducers_, &Attempt<analysis::Reducer>::failed);
  }

  FieldAnalysis finish() {
    FieldAnalysis result;
    Json json = Json::object();
    for (size_t i = 0; i < reducers_.size(); ++i) {
      const Result<> complete = reducers_[i].failed() ? Result<>() : check_complete();
      const Result<Json> report = complete.and_then([&] { return reducers_[i].finish(result.attachments); });
      if (!report && report.error().code == Code::kUnavailable) result.interruption = report.error();
      Json* entry = &json;
      for (const std::string& key : places_[i]) entry = &(*entry)[key];
      *entry = {{"status", report ? "ok" : "failed"}};
      if (places_[i].front() == "plugins" && !plugin_->digest.empty()) (*entry)["build"] = plugin_->digest;
      entry->update(report ? *report : Json{{"error", report.error().message}});
    }
    result.recount = std::move(recount_);
    // A plug-in's message may hold any bytes.
    result.json = json.dump(-1, ' ', false, Json::error_handler_t::replace);
    return result;
  }

 private:
  [[nodiscard]] Result<> check_complete() const {
    if (unreadable_) return fail(Code::kCorrupt, "a share's result was malformed, or of another version");
    if (merged_cells_ == step_cells_) return {};
    return fail(Code::kCorrupt, "the shares held {} cells, but the step has {}", merged_cells_, step_cells_);
  }

  std::shared_ptr<PluginBuild> plugin_;
  std::optional<Stats> recount_;
  std::vector<std::vector<std::string>> places_;
  std::vector<Attempt<analysis::Reducer>> reducers_;
  uint64_t step_cells_;
  uint64_t merged_cells_ = 0;
  bool unreadable_ = false;
};

AnalysisMerger::AnalysisMerger(const FieldSpec& field, const Stats& stats, const AnalysisOptions& options,
                               const std::shared_ptr<PluginBuild>& plugin)
    : state_(std::make_unique<State>(field, stats, options, plugin)) {}

AnalysisMerger::~AnalysisMerger() = default;

void AnalysisMerger::add(const std::string& partial) { state_->add(partial); }

void AnalysisMerger::give_up(const Error& cause) { state_->give_up(cause); }

bool AnalysisMerger::all_failed() const { return state_->all_failed(); }

FieldAnalysis AnalysisMerger::finish() { return state_->finish(); }

}  // namespace tp
