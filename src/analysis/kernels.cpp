#include "analysis/kernels.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analysis/kernels.cpp"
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
    word |= uint64_t{bits[0]} << i;
  }
  return word;
}

template <class T>
void mark(std::span<const T> cells, T threshold, T fill, uint64_t* words) {
  size_t i = 0;
  for (; i + 64 <= cells.size(); i += 64) {
    words[i / 64] = mark_word(hn::CappedTag<T, 8>(), cells.data() + i, 64, threshold, fill);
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

// Goes from cell `i` for as long as whole vectors remain, and returns where it stopped.
template <class D, class T>
HWY_INLINE size_t add_vectors(D tag, size_t i, std::span<const T> cells, double fill, double scale,
                              double* sums, double* counts) {
  for (; i + hn::Lanes(tag) <= cells.size(); i += hn::Lanes(tag)) {
    const auto values = load_doubles(tag, cells.data() + i);
    const auto valid = is_valid(tag, values, fill);
    const auto scaled = hn::IfThenElseZero(valid, hn::Mul(values, hn::Set(tag, scale)));
    hn::StoreU(hn::Add(hn::LoadU(tag, sums + i), scaled), tag, sums + i);
    hn::StoreU(hn::Add(hn::LoadU(tag, counts + i), hn::IfThenElseZero(valid, hn::Set(tag, 1))), tag,
               counts + i);
  }
  return i;
}

template <class T>
void add(std::span<const T> cells, T fill, double scale, double* sums, double* counts) {
  const size_t done = add_vectors(hn::ScalableTag<double>(), 0, cells, fill, scale, sums, counts);
  add_vectors(hn::CappedTag<double, 1>(), done, cells, fill, scale, sums, counts);
}

// Highway's dispatch tables cannot hold templates.
void mark_floats(std::span<const float> cells, float threshold, float fill, uint64_t* words) {
  mark(cells, threshold, fill, words);
}
void mark_doubles(std::span<const double> cells, double threshold, double fill, uint64_t* words) {
  mark(cells, threshold, fill, words);
}
void add_floats(std::span<const float> cells, float fill, double scale, double* sums, double* counts) {
  add(cells, fill, scale, sums, counts);
}
void add_doubles(std::span<const double> cells, double fill, double scale, double* sums, double* counts) {
  add(cells, fill, scale, sums, counts);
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

void add_valid(std::span<const float> cells, float fill, double scale, double* sums, double* counts) {
  HWY_DYNAMIC_DISPATCH(add_floats)(cells, fill, scale, sums, counts);
}

void add_valid(std::span<const double> cells, double fill, double scale, double* sums, double* counts) {
  HWY_DYNAMIC_DISPATCH(add_doubles)(cells, fill, scale, sums, counts);
}

}  // namespace tp::analysis
#endif
