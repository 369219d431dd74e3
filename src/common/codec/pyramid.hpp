// The arrays of the interpolation coding. Each pass halves the cells along one axis: the odd ones are coded,
// from the even ones, which the next pass halves again.
#pragma once

#include "common/base/box.hpp"
#include "common/codec/cells.hpp"

namespace tp::codec {

// Where the cells of an array with margins are.
struct Grid {
  Extent extent{};
  std::array<int, 3> margins{};
  std::array<ptrdiff_t, 3> strides{};

  [[nodiscard]] ptrdiff_t at(ptrdiff_t z, ptrdiff_t y, ptrdiff_t x = 0) const {
    return z * strides[0] + y * strides[1] + x;
  }
};

struct Pass {
  size_t axis = 0;
  Grid grid;  // Of the even cells. Odd cell i follows even cell i, and all arrays share the strides.
  Extent odd_extent{};
  float* evens = nullptr;
  float* guesses = nullptr;  // Of the odd cells, from the even ones.
  // These have zeros in their margins.
  float* odds = nullptr;       // Their values, and later what the guesses leave of them.
  float* residuals = nullptr;  // The integers that are coded.
  float* history = nullptr;    // The size of the next coarser pass's residual beside each even cell.
  uint8_t* mask = nullptr;     // 1 for the odd cells that are not coded. May be null.

  [[nodiscard]] size_t cells() const { return cells_in(odd_extent); }
  [[nodiscard]] ptrdiff_t across() const { return grid.strides[axis]; }
};

// Makes passes, which last until the thread makes another Pyramid.
class Pyramid {
 public:
  // The byte of `mask`, if given, is 1 for the cells that are not coded. `cells` is a Scratch.
  Pyramid(const Extent& extent, float* cells, const uint8_t* mask);

  // The finest comes first. It only holds the whole array, as its even cells.
  std::vector<Pass> passes;

  // Adds a pass that halves the last one's even cells.
  Pass& add(size_t axis);
  [[nodiscard]] bool is_masked(const Extent& even_cell) const;

 private:
  template <class T>
  T* allocate(const Grid& grid, bool zeroed);

  const uint8_t* mask_;
  Grid in_mask_;  // Of the last pass's even cells.
  size_t allocated_ = 0;
};

// Between the even cells of `finer` and the two halves in `pass`.
void split_cells(const Pass& finer, const Pass& pass);
void merge_cells(const Pass& pass, const Pass& finer);

// Fills the margins of the even cells along one axis, the last axis first. Each new cell continues the last
// two differences, by these weights.
void extend_evens(const Pass& pass, size_t axis, std::array<float, 2> weights);

}  // namespace tp::codec
