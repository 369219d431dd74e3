#include "rank/writer/lasting_marks.hpp"

#include "common/format/missing_value.hpp"

namespace tp {

Attributes mark_among(const Attributes& attributes) {
  const auto found = attributes.find(kMissingValue);
  return found == attributes.end() ? Attributes() : Attributes{*found};
}

Attributes LastingMarks::before(StepIndex step, const std::string& field) const {
  const auto changes = changes_.find(field);
  if (changes == changes_.end()) return {};
  const auto next = changes->second.lower_bound(step);
  return next == changes->second.begin() ? Attributes() : std::prev(next)->second;
}

void LastingMarks::note(StepIndex step, const StepAttributes& marks) {
  for (const auto& [field, mark] : marks) {
    if (before(step + 1, field) != mark) changes_[field][step] = mark;
  }
}

void LastingMarks::forget_from(StepIndex step) {
  for (auto& [field, changes] : changes_) changes.erase(changes.lower_bound(step), changes.end());
}

}  // namespace tp
