#include "common/analysis/kernels.hpp"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/analysis/kernels.cpp"
#include <hwy/foreach_target.h>  // Before highway.h: it includes this file once for each instruction set.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tp::analysis::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class D, class V>
HWY_INLINE auto is_valid(D tag, V values, hn::TFromD<D> fill) {
  return hn::AndNot(hn::Eq(values, hn::Set(tag, fill)), hn::IsFinite(values));
}

template <class D, class T>
HWY_INLINE uint64_t mark_word(D tag, const T* cells, size_t size, T threshold, T fill) {
  uint64_t word = 0;
  for (size_t i = 0; i < size; i += hn::Lanes(tag)) {
    const auto values = hn::LoadU(tag, cells + i);
    const auto above = hn::And(hn::Gt(values, hn::Set(tag, threshold)), is_valid(tag, values, fill));
    std::array<uint8_t, 8> bits{};
    hn::StoreMaskBits(tag, above, bits.data());
    word |= (uint64_t{bits[0]} | uint64_t{bits[1]} << 8) << i;
  }
  return word;
}

template <class T>
void mark(std::span<const T> cells, T threshold, T fill, uint64_t* words) {
  size_t i = 0;
  for (; i + 64 <= cells.size(); i += 64) {
    words[i / 64] = mark_word(hn::CappedTag<T, 16>(), cells.data() + i, 64, threshold, fill);
  }
  words[i / 64] = mark_word(hn::CappedTag<T, 1>(), cells.data() + i, cells.size() - i, threshold, fill);
}

// Word `word` of the bits after they have been moved up by `distance`. Requires word >= distance / 64.
HWY_INLINE uint64_t moved_up(const uint64_t* words, uint32_t word, uint32_t distance) {
  const uint32_t from = word - distance / 64;
  const uint64_t below = from > 0 ? words[from - 1] : 0;
  return words[from] << distance % 64 | below >> 1 >> (63 - distance % 64);
}

HWY_INLINE uint32_t run_at(const MarkedRuns& runs, uint32_t cell) {
  return runs.runs_before[cell / 64] + __builtin_popcountll(runs.starts[cell / 64] << (63 - cell % 64)) - 1;
}

// Two runs first overlap where one of them starts. This is here for the population count instruction.
void contacts_of(const MarkedRuns& runs, uint32_t begin, uint32_t end, uint32_t distance,
                 std::vector<RunPair>& contacts) {
  for (uint32_t word = begin / 64; word * 64 < end; ++word) {
    uint64_t firsts = runs.marks[word] & moved_up(runs.marks.data(), word, distance) &
                      (runs.starts[word] | moved_up(runs.starts.data(), word, distance));
    if (word == begin / 64) firsts &= ~uint64_t{0} << begin % 64;
    if (word == end / 64) firsts &= ~(~uint64_t{0} << end % 64);
    for (; firsts != 0; firsts &= firsts - 1) {
      const uint32_t cell = word * 64 + __builtin_ctzll(firsts);
      contacts.push_back({run_at(runs, cell), run_at(runs, cell - distance)});
    }
  }
}

template <class D>
HWY_INLINE auto load_doubles(D tag, const double* cells) {
  return hn::LoadU(tag, cells);
}

template <class D>
HWY_INLINE auto load_doubles(D tag, const float* cells) {
  return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<float, D>(), cells));
}

// Adds the columns from `column` on to their sums and counts, two vectors at a time for as long as they last.
// Returns where it stopped. Each sum stays in a register, and takes its rows in order.
template <bool kPlain, class D, class T>
HWY_INLINE size_t add_vectors(D tag, size_t column, const T* first, const BinnedRows& rows, double* sums,
                              double* counts) {
  const size_t lanes = hn::Lanes(tag);
  const Extent extent = rows.extent;
  const auto add = [&](const T* cells, auto& sum, auto& count) HWY_ATTR {
    const auto values = load_doubles(tag, cells);
    if constexpr (kPlain) {
      sum = hn::Add(sum, values);
    } else {
      const auto valid = is_valid(tag, values, rows.fill);
      sum = hn::Add(sum, hn::IfThenElseZero(valid, hn::Mul(values, hn::Set(tag, rows.scale))));
      count = hn::Add(count, hn::IfThenElseZero(valid, hn::Set(tag, 1)));
    }
  };
  const auto known_count = hn::Set(tag, kPlain ? static_cast<double>(extent[0] * extent[1]) : 0);
  for (; column + 2 * lanes <= extent[2]; column += 2 * lanes) {
    auto left_sum = hn::LoadU(tag, sums + column);
    auto left_count = hn::Add(hn::LoadU(tag, counts + column), known_count);
    auto right_sum = hn::LoadU(tag, sums + column + lanes);
    auto right_count = hn::Add(hn::LoadU(tag, counts + column + lanes), known_count);
    for (size_t plane = 0; plane < extent[0]; ++plane) {
      const T* cells = first + plane * rows.plane_stride + column;
      for (size_t row = 0; row < extent[1]; ++row) {
        add(cells + row * rows.row_stride, left_sum, left_count);
        add(cells + row * rows.row_stride + lanes, right_sum, right_count);
      }
    }
    hn::StoreU(left_sum, tag, sums + column);
    hn::StoreU(left_count, tag, counts + column);
    hn::StoreU(right_sum, tag, sums + column + lanes);
    hn::StoreU(right_count, tag, counts + column + lanes);
  }
  return column;
}

template <class T>
HWY_INLINE void add_columns(const T* first, const BinnedRows& rows, double* sums, double* counts) {
  const hn::ScalableTag<double> widest;
  size_t column = rows.plain ? add_vectors<true>(widest, 0, first, rows, sums, counts)
                             : add_vectors<false>(widest, 0, first, rows, sums, counts);
  column = add_vectors<false>(hn::CappedTag<double, 2>(), column, first, rows, sums, counts);
  for (; column < rows.extent[2]; ++column) {
    for (size_t plane = 0; plane < rows.extent[0]; ++plane) {
      for (size_t row = 0; row < rows.extent[1]; ++row) {
        const double value = first[plane * rows.plane_stride + row * rows.row_stride + column];
        if (!std::isfinite(value) || value == rows.fill) continue;
        sums[column] += value * rows.scale;
        counts[column] += 1;
      }
    }
  }
}

// The bins' widths, not the vectors', decide the order of the additions.
constexpr size_t kFoldColumns = 16;
constexpr size_t kStripColumns = 256;

// A wide bin is folded onto a few columns, as if its cells were further rows.
template <class T>
HWY_INLINE void add_wide_bin(const T* first, const BinnedRows& rows, size_t columns, double& sum,
                             double& count) {
  std::array<double, kFoldColumns> sums{};
  std::array<double, kFoldColumns> counts{};
  const size_t rest = columns % kFoldColumns;
  BinnedRows folded = rows;
  folded.extent = {rows.extent[1], columns / kFoldColumns, kFoldColumns};
  folded.plane_stride = rows.row_stride;
  folded.row_stride = kFoldColumns;
  for (size_t plane = 0; plane < rows.extent[0]; ++plane)
    add_columns(first + plane * rows.plane_stride, folded, sums.data(), counts.data());
  if (rest > 0) {
    BinnedRows end = rows;
    end.extent[2] = rest;
    add_columns(first + columns - rest, end, sums.data(), counts.data());
  }
  sum += sum_of(sums.data(), sums.size());
  count += sum_of(counts.data(), counts.size());
}

template <class T>
HWY_INLINE void add_narrow_bins(const T* first, const BinnedRows& rows, double* sums, double* counts) {
  std::array<double, kStripColumns> column_sums;
  std::array<double, kStripColumns> column_counts;
  BinnedRows strip = rows;
  size_t left_in_bin = rows.first_bin_columns;
  for (size_t start = 0; start < rows.extent[2]; start += kStripColumns) {
    const size_t size = strip.extent[2] = std::min(kStripColumns, rows.extent[2] - start);
    std::fill_n(column_sums.begin(), size, 0);
    std::fill_n(column_counts.begin(), size, 0);
    add_columns(first + start, strip, column_sums.data(), column_counts.data());
    for (size_t column = 0; column < size;) {
      const size_t taken = std::min(left_in_bin, size - column);
      *sums += sum_of(&column_sums[column], taken);
      *counts += sum_of(&column_counts[column], taken);
      column += taken;
      left_in_bin -= taken;
      if (left_in_bin > 0) continue;
      left_in_bin = rows.bin_columns;
      ++sums;
      ++counts;
    }
  }
}

template <class T>
void add(const T* first, const BinnedRows& rows, double* sums, double* counts) {
  if (rows.bin_columns == 1) return add_columns(first, rows, sums, counts);
  if (rows.bin_columns < 4 * kFoldColumns) return add_narrow_bins(first, rows, sums, counts);
  for (size_t start = 0, end = rows.first_bin_columns; start < rows.extent[2];
       start = end, end += rows.bin_columns) {
    add_wide_bin(first + start, rows, std::min(end, rows.extent[2]) - start, *sums++, *counts++);
  }
}

// Highway's dispatch tables cannot hold templates.
void mark_floats(std::span<const float> cells, float threshold, float fill, uint64_t* words) {
  mark(cells, threshold, fill, words);
}
void mark_doubles(std::span<const double> cells, double threshold, double fill, uint64_t* words) {
  mark(cells, threshold, fill, words);
}
void add_floats(const float* first, const BinnedRows& rows, double* sums, double* counts) {
  add(first, rows, sums, counts);
}
void add_doubles(const double* first, const BinnedRows& rows, double* sums, double* counts) {
  add(first, rows, sums, counts);
}

}  // namespace tp::analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::analysis {

HWY_EXPORT(mark_floats);
HWY_EXPORT(mark_doubles);
HWY_EXPORT(contacts_of);
HWY_EXPORT(add_floats);
HWY_EXPORT(add_doubles);

void mark_above(std::span<const float> cells, float threshold, float fill, uint64_t* words) {
  HWY_DYNAMIC_DISPATCH(mark_floats)(cells, threshold, fill, words);
}

void mark_above(std::span<const double> cells, double threshold, double fill, uint64_t* words) {
  HWY_DYNAMIC_DISPATCH(mark_doubles)(cells, threshold, fill, words);
}

void find_contacts(const MarkedRuns& runs, uint32_t begin, uint32_t end, uint32_t distance,
                   std::vector<RunPair>& contacts) {
  HWY_DYNAMIC_DISPATCH(contacts_of)(runs, begin, end, distance, contacts);
}

void add_to_bins(const float* first, const BinnedRows& rows, double* sums, double* counts) {
  HWY_DYNAMIC_DISPATCH(add_floats)(first, rows, sums, counts);
}

void add_to_bins(const double* first, const BinnedRows& rows, double* sums, double* counts) {
  HWY_DYNAMIC_DISPATCH(add_doubles)(first, rows, sums, counts);
}

}  // namespace tp::analysis
#endif
