// The modelled codings work a row at a time, so they see a chunk without its axes of one cell, and with very
// short rows turned into planes.
#pragma once

#include <algorithm>

#include "common/base/box.hpp"

namespace tp::codec {

class Layout {
 public:
  explicit Layout(const Extent& given) : extent_{1, 1, 1} {
    constexpr size_t kShortestRow = 16;
    std::copy_if(given.rbegin(), given.rend(), extent_.rbegin(), [](uint64_t length) { return length > 1; });
    while (extent_[2] < std::min<size_t>(kShortestRow, std::ranges::max(extent_))) {
      moved_ *= extent_[2];
      const size_t first = extent_[0] == 1 ? 1 : 0;
      std::rotate(extent_.begin() + first, extent_.begin() + 2, extent_.end());
    }
  }

  [[nodiscard]] const Extent& extent() const { return extent_; }
  [[nodiscard]] bool moves_cells() const { return moved_ > 1; }

  [[nodiscard]] size_t given_index(size_t arranged) const {
    const size_t others = cells_in(extent_) / moved_;
    return arranged % others * moved_ + arranged / others;
  }

  // Calls `visit(given, arranged)` with each cell's two indices.
  template <class Visit>
  void each(Visit visit) const {
    const size_t moved = moved_;
    const size_t others = cells_in(extent_) / moved;
    if (moved == 1) {
      for (size_t i = 0; i < others; ++i) visit(i, i);
      return;
    }
    for (size_t k = 0; k < moved; ++k) {
      for (size_t i = 0; i < others; ++i) visit(i * moved + k, k * others + i);
    }
  }

  template <class From, class To>
  void arrange(const From* from, To* to) const {
    each([=](size_t given, size_t arranged) { to[arranged] = static_cast<To>(from[given]); });
  }

  template <class From, class To>
  void restore(const From* from, To* to) const {
    each([=](size_t given, size_t arranged) { to[given] = static_cast<To>(from[arranged]); });
  }

 private:
  Extent extent_;
  size_t moved_ = 1;  // The cells of the axes that went from the back to the front.
};

}  // namespace tp::codec
