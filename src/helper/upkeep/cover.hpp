// The cells that any of a window's steps has, as boxes that do not overlap. No I/O.
#pragma once

#include <span>
#include <vector>

#include "common/base/box.hpp"

namespace tp::upkeep {

// Boxes that cross or move make more pieces than any step had. A window may have 8 times a step's, and so
// many more among all its fields.
constexpr size_t kMostExtraBoxes = size_t{1} << 19;

Box bounds_of(const Box& a, const Box& b);

class Cover {
 public:
  // `extra` counts the window's extra boxes, and must outlive the cover.
  explicit Cover(size_t& extra) : extra_(&extra) {}

  // Both give kInvalid past the limit. Long before that, they fill small holes between boxes.
  Result<> add_step(std::vector<Box> boxes);
  // Neighbours are close together.
  Result<std::vector<Box>> finish();

 private:
  Result<> unite();

  size_t* extra_;
  size_t own_extra_ = 0;
  size_t most_in_a_step_ = 0;
  std::vector<Box> last_step_;
  std::vector<Box> boxes_;
  size_t united_ = 0;  // The first so many of those.
};

}  // namespace tp::upkeep
