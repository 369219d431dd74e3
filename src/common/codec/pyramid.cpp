#include "common/codec/pyramid.hpp"

#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/pyramid.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/pass-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

HWY_INLINE void split_row(const float* from, ptrdiff_t length, float* evens, float* odds) {
  for (ptrdiff_t x = 0; 2 * x < length; x += kRealLanes) {
    Reals even = reals_at(from + 2 * x);
    Reals odd = reals_at(from + 2 * x + kRealLanes);
#if HWY_TARGET != HWY_SCALAR
    const Reals low = even;
    even = hn::ConcatEven(kReals, odd, low);
    odd = hn::ConcatOdd(kReals, odd, low);
#endif
    put(even, evens + x);
    put(only_first(length / 2 - x, odd), odds + x);
  }
}

// The row of the pass that a row of the finer one goes to, and whether it goes to the odd cells.
HWY_INLINE std::pair<ptrdiff_t, bool> half_of_row(const Pass& pass, size_t z, size_t y) {
  if (pass.axis == 0) return {pass.grid.at(z / 2, y), z % 2 == 1};
  if (pass.axis == 1) return {pass.grid.at(z, y / 2), y % 2 == 1};
  return {pass.grid.at(z, y), false};
}

void split_rows(const Pass finer, const Pass pass) {
  const ptrdiff_t length = finer.grid.extent[2];
  for (size_t z = 0; z < finer.grid.extent[0]; ++z) {
    for (size_t y = 0; y < finer.grid.extent[1]; ++y) {
      const float* from = finer.evens + finer.grid.at(z, y);
      const auto [row, odd] = half_of_row(pass, z, y);
      if (pass.axis == 2) {
        split_row(from, length, pass.evens + row, pass.odds + row);
        continue;
      }
      float* to = (odd ? pass.odds : pass.evens) + row;
      for (ptrdiff_t x = 0; x < length; x += kRealLanes)
        put(only_first(length - x, reals_at(from + x)), to + x);
    }
  }
}

HWY_INLINE void interleave(Reals even, Reals odd, ptrdiff_t count, float* to) {
#if HWY_TARGET != HWY_SCALAR
  const Tag<int32_t> di;
  const auto low = hn::IndicesFromVec(kReals, hn::ShiftRight<1>(hn::Iota(di, 0)));
  const auto high = hn::IndicesFromVec(kReals, hn::ShiftRight<1>(hn::Iota(di, kRealLanes)));
  const Reals first = hn::OddEven(hn::TableLookupLanes(odd, low), hn::TableLookupLanes(even, low));
  odd = hn::OddEven(hn::TableLookupLanes(odd, high), hn::TableLookupLanes(even, high));
  even = first;
#endif
  put(only_first(count, even), to);
  if (count > kRealLanes) put(only_first(count - kRealLanes, odd), to + kRealLanes);
}

void merge_rows(const Pass pass, const Pass finer) {
  const ptrdiff_t length = finer.grid.extent[2];
  for (size_t z = 0; z < finer.grid.extent[0]; ++z) {
    for (size_t y = 0; y < finer.grid.extent[1]; ++y) {
      const ptrdiff_t to = finer.grid.at(z, y);
      const auto [row, odd] = half_of_row(pass, z, y);
      for (ptrdiff_t x = 0, at = row; x < static_cast<ptrdiff_t>(pass.grid.extent[2]);
           x += kRealLanes, at += kRealLanes) {
        const Reals values = odd || pass.axis == 2 ? reals_at(pass.guesses + at) + reals_at(pass.odds + at)
                                                   : reals_at(pass.evens + at);
        if (pass.axis == 2) {
          interleave(reals_at(pass.evens + at), values, length - 2 * x, finer.evens + to + 2 * x);
        } else {
          put(values, finer.evens + to + x);
        }
        if (finer.history == nullptr) continue;
        const Reals history = hn::Abs(reals_at(pass.residuals + at));
        if (pass.axis == 2) {
          interleave(history, history, length - 2 * x, finer.history + to + 2 * x);
        } else {
          put(history, finer.history + to + x);
        }
      }
    }
  }
}

// Fills the margin that is `outward` of `edge`. An array of under three cells is extended flat.
template <class D>
HWY_INLINE void extend_edge(D d, float* edge, ptrdiff_t outward, bool flat, int margin,
                            std::array<float, 2> weights) {
  auto last = hn::LoadU(d, edge);
  auto rise = flat ? hn::Zero(d) : last - hn::LoadU(d, edge - outward);
  auto earlier = flat ? hn::Zero(d) : hn::LoadU(d, edge - outward) - hn::LoadU(d, edge - 2 * outward);
  for (int k = 1; k <= margin; ++k) {
    const auto next = hn::Set(d, weights[0]) * rise + hn::Set(d, weights[1]) * earlier;
    earlier = rise;
    rise = next;
    last += next;
    hn::StoreU(last, d, edge + k * outward);
  }
}

template <class D>
HWY_INLINE void extend_lines(D d, const Pass& pass, size_t axis, std::array<float, 2> weights) {
  const Grid grid = pass.grid;
  const ptrdiff_t stride = grid.strides[axis];
  const bool flat = grid.extent[axis] < 3;
  // A stride's worth of cells, with the margins of the later axes.
  const ptrdiff_t first = -grid.at(0, axis < 1 ? grid.margins[1] : 0, axis < 2 ? grid.margins[2] : 0);
  for (size_t z = 0; z < (axis > 0 ? grid.extent[0] : 1); ++z) {
    for (size_t y = 0; y < (axis > 1 ? grid.extent[1] : 1); ++y) {
      float* low = pass.evens + grid.at(z, y, first);
      float* high = low + (grid.extent[axis] - 1) * stride;
      for (ptrdiff_t i = 0; i < stride; i += hn::Lanes(d)) {
        extend_edge(d, low + i, -stride, flat, grid.margins[axis], weights);
        extend_edge(d, high + i, stride, flat, grid.margins[axis], weights);
      }
    }
  }
}

void extend_axis(const Pass& pass, size_t axis, std::array<float, 2> weights) {
  if (axis == 2) return extend_lines(hn::CappedTag<float, 1>(), pass, axis, weights);
  extend_lines(kReals, pass, axis, weights);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(split_rows);
HWY_EXPORT(merge_rows);
HWY_EXPORT(extend_axis);

namespace {

constexpr size_t kWidestVector = kVectorBytes / sizeof(float);

// The arrays in the order of their allocation. Each grows to the largest that was asked for.
struct PyramidMemory {
  std::vector<std::pair<size_t, Scratch>> arrays;
};

Grid grid_of(const Extent& extent, std::array<int, 3> margins, size_t row_unit) {
  const ptrdiff_t row = round_up(extent[2] + 2 * margins[2], row_unit);
  return {extent, margins, {static_cast<ptrdiff_t>(row * (extent[1] + 2 * margins[1])), row, 1}};
}

}  // namespace

Pyramid::Pyramid(const Extent& extent, float* cells, const uint8_t* mask)
    : passes{{.grid = grid_of(extent, {}, 1), .evens = cells}}, mask_(mask), in_mask_(passes[0].grid) {}

template <class T>
T* Pyramid::allocate(const Grid& grid, bool zeroed) {
  const size_t count = (grid.extent[0] + 2 * grid.margins[0]) * grid.strides[0] + 2 * kWidestVector;
  auto& arrays = per_thread<PyramidMemory>().arrays;
  if (allocated_ == arrays.size()) arrays.emplace_back(0, 0);
  auto& [bytes, memory] = arrays[allocated_++];
  if (bytes < count * sizeof(T)) memory = Scratch(bytes = count * sizeof(T));
  if (zeroed) std::memset(memory.as<T>(), 0, count * sizeof(T));
  return memory.as<T>() + grid.at(grid.margins[0], grid.margins[1], kWidestVector);
}

Pass& Pyramid::add(size_t axis) {
  Extent extent = passes.back().grid.extent;
  Pass pass{.axis = axis, .odd_extent = extent};
  pass.odd_extent[axis] /= 2;
  extent[axis] -= pass.odd_extent[axis];
  std::array<int, 3> margins{};
  for (size_t k = 0; k < 3; ++k)
    margins[k] = k == axis ? std::min<int>(3, extent[k]) : std::min<int>(2, extent[k] - 1);
  pass.grid = grid_of(extent, margins, kWidestVector);
  for (float** array : {&pass.evens, &pass.guesses}) *array = allocate<float>(pass.grid, false);
  for (float** array : {&pass.odds, &pass.residuals, &pass.history})
    *array = allocate<float>(pass.grid, true);
  auto* mask = allocate<uint8_t>(pass.grid, mask_ != nullptr);
  const ptrdiff_t to_odd = std::exchange(in_mask_.strides[axis], 2 * in_mask_.strides[axis]);
  if (mask_ == nullptr) return passes.emplace_back(pass);
  pass.mask = mask;
  for (size_t z = 0; z < pass.odd_extent[0]; ++z) {
    for (size_t y = 0; y < pass.odd_extent[1]; ++y) {
      const uint8_t* from = mask_ + in_mask_.at(z, y, to_odd);
      uint8_t* to = mask + pass.grid.at(z, y);
      for (size_t x = 0, end = pass.odd_extent[2], stride = in_mask_.strides[2]; x < end; ++x)
        to[x] = from[x * stride];
    }
  }
  return passes.emplace_back(pass);
}

bool Pyramid::is_masked(const Extent& even_cell) const {
  return mask_ != nullptr &&
         mask_[in_mask_.at(even_cell[0], even_cell[1], even_cell[2] * in_mask_.strides[2])] != 0;
}

void split_cells(const Pass& finer, const Pass& pass) { HWY_DYNAMIC_DISPATCH(split_rows)(finer, pass); }
void merge_cells(const Pass& pass, const Pass& finer) { HWY_DYNAMIC_DISPATCH(merge_rows)(pass, finer); }

void extend_evens(const Pass& pass, size_t axis, std::array<float, 2> weights) {
  if (pass.grid.margins[axis] > 0) HWY_DYNAMIC_DISPATCH(extend_axis)(pass, axis, weights);
}

}  // namespace tp::codec
#endif
