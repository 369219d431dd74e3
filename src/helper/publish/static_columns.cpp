#include "helper/publish/static_columns.hpp"

#include "common/store/results.hpp"

namespace tp {
namespace {

// A first step that is deleted had no static field, and one that is damaged must not hold up later ones.
Result<std::vector<WholeField>> read_static_columns(Store& store, const RunRef& run) {
  const Result<std::optional<Manifest>> first = read_manifest(store, run->declaration, 0);
  if (!first && !is_damage(first.error())) return fail(first.error());
  std::vector<WholeField> columns;
  if (!first || !*first) return columns;
  const WholeStep& whole = *(*first)->whole;
  std::ranges::copy_if(whole.fields, std::back_inserter(columns), [&](const WholeField& field) {
    return field.kind == ArrayKind::kRows && whole.forms[field.form].is_static;
  });
  return columns;
}

}  // namespace

Task<Result<>> check_static_columns(Node& node, RunRef run, StepDraft& draft, PublishPipeline& pipeline) {
  const Manifest& manifest = draft.manifest;
  if (draft.fault || !manifest.whole || manifest.step == 0 ||
      std::ranges::count(manifest.whole->fields, ArrayKind::kRows, &WholeField::kind) == 0)
    co_return Result<>();
  if (!pipeline.static_columns) {
    const bool has_first =
        co_await pipeline.reach(PublishPipeline::Gate::kVisible, manifest.step, manifest.step - 1);
    if (!has_first) co_return Result<>();
    Result<std::vector<WholeField>> columns =
        co_await node.in_store(Lane::kPublish, read_static_columns, run);
    if (!columns) co_return fail(columns.error());
    pipeline.static_columns = std::move(*columns);
  }
  for (const WholeField& fixed : *pipeline.static_columns) {
    const WholeField* other = manifest.whole->column_unlike(fixed);
    if (other == nullptr) continue;
    draft.fault = TilingFault{fmt::format(
        "column '{}' has {} rows, but the static column '{}' has {}: give that column anew in each such step",
        other->name, other->cells, fixed.name, fixed.cells)};
    break;
  }
  co_return Result<>();
}

}  // namespace tp
