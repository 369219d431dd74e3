// Derivatives along one axis, as numpy.gradient takes them: central differences of second order, and
// one-sided ones of first order at the ends. Around a periodic axis all are central.
#pragma once

#include <memory>

#include "common/expression/kernels.hpp"

namespace tp::expression {

struct Axis {
  int64_t length = 1;
  // 0 unless it is periodic. It is one less than the length if the last point is the first again.
  int64_t period = 0;
  double spacing = 1;
  std::shared_ptr<const std::vector<double>> coordinates;  // Null if they are evenly spaced.

  // Keeps them only if they are uneven, as NumPy does.
  void set_coordinates(std::shared_ptr<const std::vector<double>> points);
  // The cell that stands at a position, which may be beyond the ends if it is periodic.
  [[nodiscard]] int64_t cell_at(int64_t position) const {
    return period == 0 || (position >= 0 && position < length) ? position
                                                               : (position % period + period) % period;
  }
};
using Grid = std::array<Axis, 3>;

// For a range of positions along an axis. Those beyond an end that is not periodic give any number.
class Stencil {
 public:
  Stencil(Axis axis, int64_t first, size_t count);

  // Of a run of numbers that all lie at this position. Their neighbours along the axis are `stride` away.
  void across(Numbers numbers, ptrdiff_t stride, int64_t position, double* out, size_t count) const;
  // Of a run that lies along the axis, from this position on.
  void along(Numbers numbers, int64_t position, double* out, size_t count) const;

 private:
  [[nodiscard]] double gap_after(int64_t cell) const;
  [[nodiscard]] std::array<const double*, 3> weights_at(int64_t position) const;

  Axis axis_;
  int64_t first_;
  std::array<std::vector<double>, 3> weights_;  // If the axis is uneven.
};

}  // namespace tp::expression
