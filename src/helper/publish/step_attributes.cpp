#include "helper/publish/step_attributes.hpp"

#include "common/format/missing_value.hpp"
#include "common/store/lasting_attributes.hpp"

namespace tp {
namespace {

Procession::Marks marks_among(const StepAttributes& attributes) {
  Procession::Marks marks;
  for (const auto& [owner, named] : attributes) {
    if (named.contains(kMissingValue)) marks[owner] = named.at(kMissingValue);
  }
  return marks;
}

// A damaged file of attributes must not keep later steps from being published.
Result<Procession::Marks> read_lasting_marks(Store& store, const RunId& run, StepIndex steps) {
  const auto is_mark = [](const std::string& /*owner*/, const std::string& name) {
    return name == kMissingValue;
  };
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

// Readers can still find a mark's twin. But what rounding has moved onto the mark, or off it, is past
// telling.
void hold_against_marks(StepDraft& draft, const Procession::Marks& marks) {
  for (size_t at = 0; at < draft.index.marks.size(); ++at) {
    const FieldSpec& plain = draft.index.described.fields[at];
    if (!marks.contains(plain.name) || marks.at(plain.name) == withdrawal()) continue;
    const FieldSpec field = with_missing_value(plain, marks.at(plain.name));
    for (const auto& [known, seat] : draft.index.marks[at]) {
      if (known == missing_value_of(field) || !has_own_missing_value(field)) continue;
      if (const Result<> exact = check_missing_value(field); !exact) {
        draft.add_remark(
            fmt::format("writer {} has stored marks as data in {}", seat, exact.error().message));
      } else if (field.narrowed) {
        draft.add_remark(
            fmt::format("writer {} has rounded field '{}' to float32 without its missing_value, so data may "
                        "have become marks: have each process give it",
                        seat, field.name));
      } else if (!MarkTwins(field).empty()) {
        draft.manifest.whole->fields[at].mark = missing_value_of(field);
      }
      break;
    }
  }
}

bool may_depend_on_a_mark(const FieldSpec& field) {
  return field.bound != BoundKind::kLossless || field.narrowed || scalar_of(field.dtype) == Dtype::kFloat64;
}

}  // namespace

Task<Result<>> settle_attributes(Node& node, StepName step, StepDraft& draft, Procession& procession) {
  IndexDraft& index = draft.index;
  const std::optional<Digest> digest = digest_of_attributes(index);
  const Procession::Marks given = marks_among(index.attributes);
  const bool change_nothing = co_await procession.repeats(step.step, digest, given);
  if (change_nothing) {
    index.attributes.clear();
    index.repeated.clear();
  }
  if (!index.repeated.empty()) {
    const bool is_next = co_await procession.reach(Procession::Gate::kVisible, step.step);
    if (!is_next) co_return Result<>();
    Result<StepAttributes> values =
        co_await node.in_store(Lane::kPublish, recall_attributes, step.run, step.step, index.repeated);
    if (!values) co_return fail(values.error());
    add_recalled(draft, std::move(*values));
  }
  if (std::ranges::none_of(index.described.fields, may_depend_on_a_mark)) co_return Result<>();
  if (const StepIndex steps = procession.unknown_steps(); steps > 0) {
    Result<Procession::Marks> earlier =
        co_await node.in_store(Lane::kPublish, read_lasting_marks, step.run, steps);
    if (!earlier) co_return fail(earlier.error());
    procession.learn(std::move(*earlier));
  }
  const Procession::Marks marks = co_await procession.marks_at(step.step);
  hold_against_marks(draft, marks);
  co_return Result<>();
}

}  // namespace tp
