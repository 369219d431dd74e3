#include "helper/publish/step_marks.hpp"

#include "common/format/missing_value.hpp"
#include "common/format/no_data.hpp"

namespace tp {

FieldMarks marks_among(const StepAttributes& attributes) {
  FieldMarks marks;
  for (const auto& [owner, named] : attributes) {
    if (named.contains(kMissingValue)) marks[owner] = named.at(kMissingValue);
  }
  return marks;
}

FieldMarks marks_given(const StepSum& sum) {
  FieldMarks marks;
  for (const auto& [key, attribute] : sum.attributes) {
    if (key.second != kMissingValue) continue;
    marks[key.first] =
        attribute.dissent() ? withdrawal() : attribute.first().second.value.value_or(withdrawal());
  }
  return marks;
}

FieldSpec with_mark(FieldSpec field, const FieldMarks& marks) {
  const auto mark = marks.find(field.name);
  if (mark == marks.end() || mark->second == withdrawal()) return field;
  return with_missing_value(std::move(field), mark->second);
}

std::optional<TilingFault> find_blind_rounding(const FieldSpec& marked, const FieldTotal& total) {
  if (!has_own_missing_value(marked)) return std::nullopt;
  for (const auto& [known, seat] : total.marks) {
    if (const Result<> exact = check_missing_value(marked); !exact)
      return TilingFault{fmt::format("writer {} has stored marks as data in {}", seat, exact.error().message),
                         {seat}};
    if (!marked.narrowed || known == missing_value_of(marked)) continue;
    return TilingFault{
        fmt::format("writer {} has rounded field '{}' to float32 without its missing_value, so "
                    "data may have become marks: have each process give it",
                    seat, marked.name),
        {seat}};
  }
  return std::nullopt;
}

bool may_count_missing_value(const RunId& run, const FieldSpec& marked, const Stats& stats) {
  return !run.uid.has_own_folder() && marked.bound == BoundKind::kLossless && has_own_missing_value(marked) &&
         NoData(marked).may_be_counted_in(stats);
}

bool is_miscounted(const RunId& run, const FieldSpec& marked, const FieldTotal& total) {
  if (marked.bound != BoundKind::kLossless || total.boxes == 0) return false;
  const std::optional<double> mark = missing_value_of(marked);
  if (may_count_missing_value(run, marked, total.stats)) return true;
  return std::ranges::any_of(total.marks, [&](const auto& word) {
    return word.first != mark && (word.first || NoData(marked).may_be_counted_in(total.stats));
  });
}

}  // namespace tp
