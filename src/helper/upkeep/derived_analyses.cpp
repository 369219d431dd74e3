#include "helper/upkeep/derived_analyses.hpp"

#include "helper/publish/shares.hpp"
#include "helper/upkeep/share.hpp"

namespace tp::upkeep {
namespace {

Result<FieldAnalysis> analyse_field(Store& store, const AnalysedStep& step, const FieldResult& field) {
  const FieldSpec& spec = step.declaration.fields[field.field];
  if (!spec.plugins.empty())
    return fail(Code::kUnavailable, "'{}' has plug-ins, which only a pool runs", spec.name);
  AnalysisMerger merger(spec, field.stats, {});
  for (AnalysisShare& share : share_out(step.declaration, step.manifest, field)) {
    share.field = spec;
    const Result<ShareOutcome> mapped = map_share(store, share, {});
    if (!mapped) return fail(mapped.error());
    merger.add(mapped->bytes);
  }
  return merger.finish();
}

}  // namespace

AnalysedStep to_analyse(const WindowPlan& plan, const WindowResult& result) {
  AnalysedStep step{{.id = plan.name.target}, {.step = plan.name.index, .files = result.files}};
  for (const auto& [derivation, made] : result.derived) {
    const FieldSpec& field = plan.derived.at(derivation).field;
    if (!wants_analysis(field)) continue;
    step.declaration.fields.resize(derivation + 1);
    step.declaration.fields.back() = field;
    step.manifest.fields.emplace_back(made).field = derivation;
  }
  return step;
}

void take_analyses(AnalysedStep step, WindowResult& result) {
  result.files = std::move(step.manifest.files);
  for (FieldResult& field : step.manifest.fields) {
    FieldResult& made = result.derived.at(field.field);
    made = std::move(field);
  }
}

Result<> analyse_alone(Store& store, const WindowPlan& plan, WindowResult& result) {
  AnalysedStep step = to_analyse(plan, result);
  for (FieldResult& field : step.manifest.fields) {
    Result<FieldAnalysis> analysis = analyse_field(store, step, field);
    if (!analysis) return fail(analysis.error());
    field.analysis_json = std::move(analysis->json);
    Buffers file;
    for (const auto& [name, bytes] : analysis->attachments) {
      field.attachments.push_back({name, static_cast<uint32_t>(step.manifest.files.size()), total_size(file),
                                   bytes.size(), checksum(bytes.span())});
      file.push_back(bytes);
    }
    if (file.empty()) continue;
    const Result<std::string> name = put_window_file(store, plan.name, file, ".attachments");
    if (!name) return fail(name.error());
    step.manifest.files.push_back(*name);
  }
  take_analyses(std::move(step), result);
  return {};
}

}  // namespace tp::upkeep
