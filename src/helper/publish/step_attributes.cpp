#include "helper/publish/step_attributes.hpp"

#include "common/format/missing_value.hpp"
#include "common/store/lasting_attributes.hpp"
#include "helper/publish/repeated_attributes.hpp"
#include "helper/publish/step_marks.hpp"

namespace tp {
namespace {

// A damaged file of attributes must not keep later steps from being published.
Result<FieldMarks> read_lasting_marks(Store& store, const RunId& run, StepIndex steps) {
  const auto is_mark = [](const AttributeName& name) { return name.second == kMissingValue; };
  return AttributeHistory(store, run).intact_at(steps - 1, is_mark).map(marks_among);
}

// A value that is sent never repeats one that was only named, since that may not have been found.
std::optional<Digest> digest_of_attributes(const IndexDraft& index) {
  if (index.attributes.empty() && index.repeated.empty()) return std::nullopt;
  return digest_of(bytes_of(serialize(std::tie(index.attributes, index.repeated))));
}

void add_recalled(StepDraft& draft, StepAttributes values) {
  for (const auto& [key, repeated] : std::exchange(draft.index.repeated, {})) {
    const auto& [owner, name] = key;
    if (values[owner].contains(name)) {
      draft.index.attributes[owner].insert(values[owner].extract(name));
      continue;
    }
    draft.index.attributes[owner][name] = withdrawal();
    draft.add_remark(fmt::format(
        "attribute '{}'{} repeats a value that the store no longer has, so the step is published without it",
        name, owner.empty() ? "" : " of '" + owner + "'"));
  }
}

}  // namespace

Task<Result<FieldMarks>> find_marks(Node& node, StepName step, FieldMarks given, PublishPipeline& pipeline) {
  if (const StepIndex steps = pipeline.unknown_steps(); steps > 0) {
    Result<FieldMarks> earlier = co_await node.in_store(Lane::kPublish, read_lasting_marks, step.run, steps);
    if (!earlier) co_return fail(earlier.error());
    pipeline.learn(std::move(*earlier));
  }
  co_return co_await pipeline.marks_at(step.step, std::move(given));
}

Task<Result<>> settle_attributes(Node& node, StepName step, StepDraft& draft, PublishPipeline& pipeline) {
  IndexDraft& index = draft.index;
  const std::optional<Digest> digest = digest_of_attributes(index);
  const bool change_nothing = co_await pipeline.repeats(step.step, digest);
  if (change_nothing) {
    index.attributes.clear();
    index.repeated.clear();
  }
  if (!index.repeated.empty()) {
    const bool is_next = co_await pipeline.reach(PublishPipeline::Gate::kVisible, step.step);
    if (!is_next) co_return Result<>();
    Result<StepAttributes> values =
        co_await node.in_store(Lane::kPublish, recall_attributes, step.run, step.step, index.repeated);
    if (!values) co_return fail(values.error());
    add_recalled(draft, std::move(*values));
  }
  co_return Result<>();
}

}  // namespace tp
