#include "results/reader/error_bound.hpp"

#include <numbers>

#include "common/format/narrowing.hpp"

namespace tp {

void ErrorBound::add(const FieldSpec& field, const FieldResult& result) {
  const bool is_only_rounded = field.narrowed && field.bound == BoundKind::kLossless;
  double& kept = field.bound == BoundKind::kPointwise || is_only_rounded ? pointwise : absolute;
  kept = std::max(kept, value_error(field, result.error));
  if (field.bound == BoundKind::kRangeRelative) range_relative = std::max(range_relative, field.error);
  is_all_range_relative &= field.bound == BoundKind::kRangeRelative || value_error(field, result.error) == 0;
}

void ErrorBound::add_as_absolute(const FieldSpec& field, const FieldResult& result) {
  if (result.stats.count == 0) return;
  ErrorBound own;
  own.add(field, result);
  const double share = own.pointwise * (is_complex(field.dtype) ? std::numbers::sqrt2 : 1);
  absolute = std::max({absolute, own.absolute, share * result.stats.max, share * -result.stats.min});
}

void ErrorBound::note_in(Attributes& attributes) const {
  for (const auto& [name, error] :
       {std::pair("tidepool_abs_error", absolute),
        std::pair("tidepool_rel_error", is_all_range_relative ? range_relative : 0),
        std::pair("tidepool_pointwise_error", is_mixed() ? 0 : pointwise)}) {
    // A solver may have copied them from an export that it started from.
    if (auto declared = attributes.extract(name)) {
      do declared.key() += '_';
      while (attributes.contains(declared.key()));
      attributes.insert(std::move(declared));
    }
    if (error > 0) attributes[name] = {.reals = {error}};
  }
}

}  // namespace tp
