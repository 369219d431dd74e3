#include "results/export/default_fill.hpp"

#include "common/codec/cells.hpp"
#include "common/format/missing_value.hpp"

namespace tp {
namespace {

template <class T>
constexpr T kEndOfRange = std::is_signed_v<T> ? std::numeric_limits<T>::lowest()
                                              : std::numeric_limits<T>::max();

long double number_at(Dtype dtype, size_t distance) {
  return with_scalar(dtype, [&]<class T>(T /*zero*/) {
    return kEndOfRange<T> + (std::is_signed_v<T> ? 1.0L : -1.0L) * distance;
  });
}

size_t distance_of_default(Dtype dtype) {
  return with_scalar(dtype, []<class T>(T /*zero*/) {
    return (std::is_signed_v<T> ? 1U : 0U) + (sizeof(T) == 8 ? 1U : 0U);
  });
}

bool may_hide_a_cell(const Variable& variable) {
  if (!is_integer(variable.dtype) || is_bool(variable.dtype) || variable.kind == ArrayKind::kText)
    return false;
  const long double fill = default_fill_of(variable.dtype);
  const auto missing = variable.field.attributes.find(kMissingValue);
  return missing == variable.field.attributes.end() ||
         std::ranges::count(missing->second.integers, fill) == 0;
}

}  // namespace

long double default_fill_of(Dtype dtype) { return number_at(dtype, distance_of_default(dtype)); }

DefaultFillWatch::DefaultFillWatch(const Dataset& dataset, const std::function<bool(size_t)>& has_fill_value)
    : dataset_(dataset) {
  for (size_t at = 0; at < dataset.variables.size(); ++at) {
    if (may_hide_a_cell(dataset.variables[at]) && !has_fill_value(at)) seen_.try_emplace(at);
  }
}

void DefaultFillWatch::add(const TileValues& tile) {
  const auto watched = seen_.find(tile.variable);
  if (watched == seen_.end()) return;
  Seen seen;
  with_scalar(dataset_.variables[tile.variable].dtype, [&]<class T>(T /*zero*/) {
    if constexpr (std::is_integral_v<T>) {
      const ByteSpan cells = tile.values.span();
      for (size_t at = 0; at < cells.size(); at += sizeof(T)) {
        const auto distance =
            static_cast<std::make_unsigned_t<T>>(codec::load<T>(&cells[at]) ^ kEndOfRange<T>);
        if (distance < seen.size()) seen[distance] = true;
      }
    }
  });
  const std::lock_guard lock(mutex_);
  watched->second |= seen;
}

bool DefaultFillWatch::hides_a_cell(size_t variable) const {
  return seen_.contains(variable) &&
         seen_.at(variable)[distance_of_default(dataset_.variables[variable].dtype)];
}

std::optional<long double> DefaultFillWatch::unused_number(size_t variable) const {
  const Dtype dtype = dataset_.variables[variable].dtype;
  const Seen& seen = seen_.at(variable);
  const size_t numbers = size_of(scalar_of(dtype)) == 1 ? 256 : seen.size();
  for (size_t distance = 0; distance < numbers; ++distance) {
    if (!seen[distance]) return number_at(dtype, distance);
  }
  return std::nullopt;
}

}  // namespace tp
