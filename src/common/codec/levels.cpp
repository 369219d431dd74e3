#include "common/codec/levels.hpp"

#include <cmath>
#include <limits>

#include "common/codec/cells.hpp"
#include "common/codec/triples.hpp"

namespace tp {
namespace {

template <class Sum, class T>
Sum sum_of_squares(const T* cell, size_t components) {
  Sum sum = 0;
  for (size_t component = 0; component < components; ++component) {
    const auto value = static_cast<Sum>(codec::load<T>(cell + component));
    sum += value * value;
  }
  return sum;
}

template <class T>
void find_magnitudes(const T* values, size_t components, std::span<double> levels) {
  size_t done = 0;
  if constexpr (std::is_floating_point_v<T>) {
    if (components == 3) done = codec::triples<T>().magnitudes(values, levels.size(), levels.data());
  }
  for (size_t i = done; i < levels.size(); ++i)
    levels[i] = std::sqrt(sum_of_squares<double>(values + i * components, components));
  if constexpr (std::is_same_v<T, double>) {
    for (size_t i = 0; i < levels.size(); ++i) {
      if (levels[i] > 1e-140 && levels[i] < 1e140) continue;
      // The squares may have left the range of a double.
      levels[i] =
          static_cast<double>(std::sqrt(sum_of_squares<long double>(values + i * components, components)));
    }
  }
}

template <class T>
size_t find_levels_as(const T* values, Dtype dtype, std::optional<double> fill_value,
                      std::span<double> levels) {
  const size_t components = components_of(dtype);
  if (components == 1) {
    for (size_t i = 0; i < levels.size(); ++i) levels[i] = static_cast<double>(codec::load<T>(values + i));
  } else {
    find_magnitudes(values, components, levels);
  }
  if (!fill_value) return 0;
  const auto fill = static_cast<T>(*fill_value);
  if (!std::isfinite(fill)) return 0;              // Such cells count as what they are.
  const size_t parts = is_complex(dtype) ? 2 : 1;  // A complex value without data has it in both.
  size_t filled = 0;
  for (double& level : levels) {
    bool found = false;
    for (size_t component = 0; component < components; component += parts, values += parts)
      found |= codec::load<T>(values) == fill && codec::load<T>(values + parts - 1) == fill;
    if (found) level = std::numeric_limits<double>::quiet_NaN();
    filled += found ? 1 : 0;
  }
  return filled;
}

}  // namespace

size_t find_levels(Dtype dtype, std::optional<double> fill_value, ByteSpan values, std::span<double> levels) {
  invariant(values.size() == levels.size() * size_of(dtype), "there is a level for each cell");
  return with_scalar(dtype, [&]<class T>(T /*zero*/) {
    return find_levels_as(codec::cells_of<T>(values), dtype, fill_value, levels);
  });
}

}  // namespace tp
