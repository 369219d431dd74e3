#include "common/expression/stencil.hpp"

namespace tp::expression {

void Axis::set_coordinates(std::shared_ptr<const std::vector<double>> points) {
  if (points->size() < 2) return;
  spacing = (*points)[1] - (*points)[0];
  const auto is_other = [&](double low, double high) { return high - low != spacing; };
  if (std::ranges::adjacent_find(*points, is_other) != points->end()) coordinates = std::move(points);
}

Stencil::Stencil(Axis axis, int64_t first, size_t count) : axis_(std::move(axis)), first_(first) {
  if (!axis_.coordinates) return;
  for (std::vector<double>& weights : weights_) weights.resize(count + kOverrun);
  for (size_t at = 0; at < count; ++at) {
    const int64_t cell = axis_.cell_at(first + static_cast<int64_t>(at));
    if (cell < 0 || cell >= axis_.length) continue;
    const double before = gap_after(cell - 1);
    const double after = gap_after(cell);
    weights_[0][at] = -after / (before * (before + after));
    weights_[1][at] = (after - before) / (before * after);
    weights_[2][at] = before / (after * (before + after));
  }
}

// Coordinates do not tell the gap across the seam. The mean of its neighbours is exact for an even axis, and
// for the centres of cells whose first two and last two are equally wide.
double Stencil::gap_after(int64_t cell) const {
  if (!axis_.coordinates) return axis_.spacing;
  const std::vector<double>& points = *axis_.coordinates;
  if (cell >= 0 && cell + 1 < axis_.length) return points[cell + 1] - points[cell];
  const double first = points[1] - points[0];
  const double last = points.back() - points[points.size() - 2];
  if (axis_.period == axis_.length) return (first + last) / 2;
  return cell < 0 ? last : first;
}

std::array<const double*, 3> Stencil::weights_at(int64_t position) const {
  return {&weights_[0][position - first_], &weights_[1][position - first_], &weights_[2][position - first_]};
}

void Stencil::across(Numbers numbers, ptrdiff_t stride, int64_t position, double* out, size_t count) const {
  if (axis_.length == 1) return divided_difference(numbers, numbers, 1, out, count);
  if (axis_.period == 0 && position == 0)
    return divided_difference(numbers, numbers.from(stride), gap_after(0), out, count);
  if (axis_.period == 0 && position == axis_.length - 1)
    return divided_difference(numbers.from(-stride), numbers, gap_after(position - 1), out, count);
  if (axis_.coordinates) return weighted_sum(numbers, stride, weights_at(position), false, out, count);
  divided_difference(numbers.from(-stride), numbers.from(stride), 2 * axis_.spacing, out, count);
}

void Stencil::along(Numbers numbers, int64_t position, double* out, size_t count) const {
  if (axis_.length == 1) return across(numbers, 0, 0, out, count);
  if (axis_.coordinates) {
    weighted_sum(numbers, 1, weights_at(position), true, out, count);
  } else {
    divided_difference(numbers.from(-1), numbers.from(1), 2 * axis_.spacing, out, count);
  }
  for (const int64_t end : {int64_t{0}, axis_.length - 1}) {
    if (axis_.period > 0 || end < position || end >= position + static_cast<int64_t>(count)) continue;
    std::array<double, kOverrun> one{};
    across(numbers.from(end - position), 1, end, one.data(), 1);
    out[end - position] = one[0];
  }
}

}  // namespace tp::expression
