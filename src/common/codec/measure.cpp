#include "common/codec/measure.hpp"

#include <numeric>
#include <tuple>

#include "common/codec/bin_counter.hpp"
#include "common/codec/bins.hpp"
#include "common/codec/log_counter.hpp"
#include "common/codec/log_histogram.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/measure.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

// Counts the true lanes of masks without leaving the vector unit.
template <class T>
class LaneCount {
 public:
  HWY_INLINE LaneCount() : counts_(hn::Zero(D())) {}
  HWY_INLINE void add(hn::Mask<Tag<T>> mask) {
    counts_ = hn::Sub(counts_, hn::BitCast(D(), hn::VecFromMask(Tag<T>(), mask)));
  }
  [[nodiscard]] HWY_INLINE size_t total() const { return hn::GetLane(hn::SumOfLanes(D(), counts_)); }

 private:
  using D = Tag<Bits<T>>;
  hn::Vec<D> counts_;
};

template <class T>
HWY_INLINE Survey<T> survey_of(size_t valid, hn::Vec<Tag<T>> low, hn::Vec<Tag<T>> high,
                               hn::Vec<Tag<T>> used) {
  const Tag<T> d;
  return {valid, hn::GetLane(hn::MinOfLanes(d, low)), hn::GetLane(hn::MaxOfLanes(d, high)),
          or_of_lanes(hn::BitCast(Tag<Bits<T>>(), used))};
}

// Does nothing and returns false if there may be an invalid cell. `count` is whole words.
template <class T>
bool survey_if_valid(const T* cells, size_t count, T fill, Survey<T>& found) {
  const Tag<T> d;
  auto low = hn::Inf(d);
  auto high = hn::Neg(low);
  auto used = hn::Zero(d);
  auto sum = hn::Zero(d);  // Not finite if any cell is not.
  for (size_t i = 0; i < count; i += 4 * hn::Lanes(d)) {
    const auto a = hn::LoadU(d, cells + i);
    const auto b = hn::LoadU(d, cells + i + hn::Lanes(d));
    const auto c = hn::LoadU(d, cells + i + 2 * hn::Lanes(d));
    const auto e = hn::LoadU(d, cells + i + 3 * hn::Lanes(d));
    low = hn::Min(low, hn::Min(hn::Min(a, b), hn::Min(c, e)));
    high = hn::Max(high, hn::Max(hn::Max(a, b), hn::Max(c, e)));
    used = hn::Or3(used, hn::Or3(a, b, c), e);
    sum = hn::Add(sum, hn::Add(hn::Add(a, b), hn::Add(c, e)));
  }
  const Survey<T> part = survey_of<T>(count, low, high, used);
  if (!hn::AllTrue(d, hn::IsFinite(sum)) || (part.min <= fill && fill <= part.max)) return false;
  found.add(part);
  return true;
}

// `count` is whole words.
template <class T>
Survey<T> survey_words(const T* cells, size_t count, T fill) {
  const Tag<T> d;
  const auto fills = hn::Set(d, fill);
  auto low = hn::Inf(d);
  auto high = hn::Neg(low);
  auto used = hn::Zero(d);
  LaneCount<T> valid_cells;
  for (size_t i = 0; i < count; i += 2 * hn::Lanes(d)) {
    const auto a = hn::LoadU(d, cells + i);
    const auto b = hn::LoadU(d, cells + i + hn::Lanes(d));
    const auto a_valid = is_valid(a, fills);
    const auto b_valid = is_valid(b, fills);
    const auto above = hn::Inf(d);
    const auto below = hn::Neg(above);
    low = hn::Min(low, hn::Min(hn::IfThenElse(a_valid, a, above), hn::IfThenElse(b_valid, b, above)));
    high = hn::Max(high, hn::Max(hn::IfThenElse(a_valid, a, below), hn::IfThenElse(b_valid, b, below)));
    used = hn::Or3(used, hn::IfThenElseZero(a_valid, a), hn::IfThenElseZero(b_valid, b));
    valid_cells.add(a_valid);
    valid_cells.add(b_valid);
  }
  return survey_of<T>(valid_cells.total(), low, high, used);
}

template <class T>
Survey<T> survey(ByteSpan values, T fill) {
  using Limits = std::numeric_limits<T>;
  Survey<T> found{.min = Limits::infinity(), .max = -Limits::infinity()};
  const size_t whole = values.size() / sizeof(T) / kWordCells * kWordCells;
  bool hopeful = true;  // A tile without invalid cells is usually followed by another.
  for (size_t at = 0; at < whole; at += kTileCells) {
    const T* cells = cells_of<T>(values) + at;
    const size_t count = std::min(kTileCells, whole - at);
    if (hopeful && survey_if_valid(cells, count, fill, found)) continue;
    const Survey<T> part = survey_words(cells, count, fill);
    hopeful = part.valid == count && !(part.min <= fill && fill <= part.max);
    found.add(part);
  }
  found.add(survey_words(last_word(values, Limits::quiet_NaN()).data(), kWordCells, fill));
  if (found.valid == 0) return {};
  found.min += 0;  // Whether -0 or +0 won depends on the vector width; this makes it +0.
  found.max += 0;
  return found;
}

// Sums and bins a chunk tile by tile. Sums are of the distance from a pivot inside the range, so an offset
// costs no accuracy. Invalid cells and padding are replaced by the pivot, and taken off its bin at the end.
template <class T>
class Tally {
 public:
  Tally(T fill, const Survey<T>& found) : fill_(fill), found_(found), pivot_(found.nearest_zero()) {
    // Bin numbers must suit kRounder, and the bin width and its inverse must be normal numbers.
    const T magnitude = std::max(found.largest_magnitude(), std::numeric_limits<T>::min());
    const int least =
        std::max(std::ilogb(magnitude) - (kMantissaBits<T> - 2), std::numeric_limits<T>::min_exponent - 1);
    stats_.histogram = histogram_over({found.min, found.max}, least);
    bin_width_ = std::ldexp(T{1}, stats_.histogram.exponent);
  }

  void add(ByteSpan tile, bool all_valid) {
    const size_t count = tile.size() / sizeof(T);
    const size_t padded = round_up(count, kSliceCells);
    const T* cells = cells_of<T>(tile);
    if (padded != count) {
      std::memcpy(cleaned_.data(), tile.data(), tile.size());
      std::fill(cleaned_.begin() + count, cleaned_.begin() + padded, pivot_);
      cells = cleaned_.data();
    }
    if (!all_valid) {
      clean(cells, padded);
      cells = cleaned_.data();
    }
    if (bin_width_ > 1 && found_.min < 0) {
      sum_and_bin<true>(cells, padded);
    } else {
      sum_and_bin<false>(cells, padded);
    }
    count_bins(bins_.data(), padded, counts_);
    binned_ += padded;
  }

  Stats finish(size_t cells) {
    stats_.count = found_.valid;
    stats_.fill_count = cells - stats_.count - stats_.nan_count - stats_.inf_count;
    Histogram histogram = std::exchange(stats_.histogram, {});
    if (found_.valid == 0) return stats_;

    for (size_t i = 0; i < histogram.counts.size(); ++i) {
      const auto& row = counts_.rows[i];
      histogram.counts[i] = std::accumulate(row.begin(), row.end(), uint64_t{0});
    }
    histogram.counts[bin_of(pivot_, histogram.exponent) - histogram.first_bin] -= binned_ - found_.valid;
    stats_.histogram = std::move(histogram);

    const double unit = bin_width_;
    const double sum = std::accumulate(sums_.begin(), sums_.end(), 0.0);
    const double squares = std::accumulate(squares_.begin(), squares_.end(), 0.0);
    const double offset = sum / static_cast<double>(found_.valid);
    stats_.min = found_.min;
    stats_.max = found_.max;
    stats_.mean = std::clamp(pivot_ + offset * unit, stats_.min, stats_.max);
    stats_.squared_deviations = std::max(squares - sum * offset, 0.0) * unit * unit;
    return std::move(stats_);
  }

 private:
  // The same number of partial sums on every target, so that all round alike.
  static constexpr size_t kSums = 16;
  static constexpr size_t kSumLanes = hn::MaxLanes(Tag<double>());

  void clean(const T* cells, size_t count) {
    const Tag<T> d;
    const auto fills = hn::Set(d, fill_);
    const auto pivot = hn::Set(d, pivot_);
    LaneCount<T> nans;
    LaneCount<T> finite;
#pragma GCC unroll 2
    for (size_t i = 0; i < count; i += hn::Lanes(d)) {
      const auto v = hn::LoadU(d, cells + i);
      nans.add(hn::IsNaN(v));
      finite.add(hn::Lt(hn::Abs(v), hn::Inf(d)));
      hn::Store(hn::IfThenElse(is_valid(v, fills), v, pivot), d, &cleaned_[i]);
    }
    stats_.nan_count += nans.total();
    stats_.inf_count += count - finite.total() - nans.total();
  }

  // From the pivot, in bin widths, so that no square overflows. With float32 the products are exact, so a
  // target that fuses the multiply-add rounds like one that does not.
  static HWY_INLINE auto distance(const T* cells, double pivot, double per_bin) {
    const Tag<double> d;
    if constexpr (std::is_same_v<T, double>) {
      return hn::Mul(hn::Sub(hn::LoadU(d, cells), hn::Set(d, pivot)), hn::Set(d, per_bin));
    } else {
      const auto v = hn::PromoteTo(d, hn::LoadU(hn::Rebind<T, Tag<double>>(), cells));
      return hn::MulAdd(v, hn::Set(d, per_bin), hn::Set(d, -pivot * per_bin));
    }
  }

  template <bool kMayUnderflow>
  static HWY_INLINE auto bin(const T* cells, T per_bin) {
    const Tag<T> d;
    const auto v = hn::LoadU(d, cells);
    auto scaled = hn::Mul(v, hn::Set(d, per_bin));
    // Keeps a tiny negative cell below zero.
    if constexpr (kMayUnderflow) scaled = hn::Min(scaled, hn::Max(v, hn::Set(d, -1)));
    return hn::Floor(scaled);
  }

  // Fills the lower half of each lane: byte k is the bin of a cell of vector k, counted from `first_bin`.
  // One exact multiply-add subtracts, converts and shifts.
  template <bool kMayUnderflow>
  static HWY_INLINE auto bin_bytes(const T* cells, T per_bin, T first_bin) {
    const Tag<T> d;
    auto bytes = hn::Zero(d);
#pragma GCC unroll 4
    for (size_t k = 0; k < sizeof(T) / 2; ++k) {
      const auto place = static_cast<T>(1U << 8 * k);
      bytes = hn::Or(bytes, hn::MulAdd(bin<kMayUnderflow>(cells + k * hn::Lanes(d), per_bin),
                                       hn::Set(d, place), hn::Set(d, kRounder<T> - first_bin * place)));
    }
    return hn::BitCast(Tag<Bits<T>>(), bytes);
  }

  // Bins as many vectors as there are bytes in a lane. The order of the bin numbers does not matter.
  template <bool kMayUnderflow>
  static HWY_INLINE void bin_vectors(const T* cells, T per_bin, T first_bin, uint8_t* bins) {
    constexpr int kHalfBits = 4 * sizeof(T);
    const Tag<Bits<T>> d;
    const auto lower = bin_bytes<kMayUnderflow>(cells, per_bin, first_bin);
    const auto upper = bin_bytes<kMayUnderflow>(cells + sizeof(T) / 2 * hn::Lanes(d), per_bin, first_bin);
    const auto bytes =
        hn::OrAnd(hn::ShiftLeft<kHalfBits>(upper), lower, hn::Set(d, ~Bits<T>{0} >> kHalfBits));
    hn::Store(bytes, d, reinterpret_cast<Bits<T>*>(bins));
  }

  template <bool kMayUnderflow>
  void sum_and_bin(const T* cells, size_t count) {
    const Tag<double> d;
    const T per_bin = 1 / bin_width_;
    const auto first_bin = static_cast<T>(stats_.histogram.first_bin);
    const double pivot = pivot_;
    std::array<hn::Vec<Tag<double>>, kSums / kSumLanes> sums;
    sums.fill(hn::Zero(d));
    auto squares = sums;
    for (size_t i = 0; i < count; i += kWordCells) {
#pragma GCC unroll 64
      for (size_t k = 0; k < kWordCells / kSumLanes; ++k) {
        const auto v = distance(cells + i + k * kSumLanes, pivot, per_bin);
        sums[k % sums.size()] = hn::Add(sums[k % sums.size()], v);
        squares[k % sums.size()] = hn::Add(squares[k % sums.size()], hn::Mul(v, v));
      }
#pragma GCC unroll 2
      for (size_t k = 0; k < kWordCells; k += sizeof(T) * hn::MaxLanes(Tag<T>())) {
        bin_vectors<kMayUnderflow>(cells + i + k, per_bin, first_bin, &bins_[i + k]);
      }
    }
#pragma GCC unroll 16
    for (size_t k = 0; k < sums.size(); ++k) {
      const size_t at = k * kSumLanes;
      hn::StoreU(hn::Add(hn::LoadU(d, &sums_[at]), sums[k]), d, &sums_[at]);
      hn::StoreU(hn::Add(hn::LoadU(d, &squares_[at]), squares[k]), d, &squares_[at]);
    }
  }

  alignas(kVectorBytes) std::array<T, kTileCells> cleaned_;
  alignas(kVectorBytes) std::array<uint8_t, kTileCells> bins_;
  BinCounts counts_;
  std::array<double, kSums> sums_{};
  std::array<double, kSums> squares_{};
  size_t binned_ = 0;
  Stats stats_;
  T fill_;
  Survey<T> found_;
  T pivot_;
  T bin_width_;
};

template <class T>
Stats measure(ByteSpan values, T fill, const Survey<T>& found) {
  constexpr size_t kTileBytes = kTileCells * sizeof(T);
  const size_t cells = values.size() / sizeof(T);
  Tally<T> tally(fill, found);
  for (size_t at = 0; at < values.size(); at += kTileBytes) {
    tally.add(values.subspan(at, std::min(kTileBytes, values.size() - at)), found.valid == cells);
  }
  return tally.finish(cells);
}

auto surveys() { return std::tuple(&survey<float>, &survey<double>); }
auto measures() { return std::tuple(&measure<float>, &measure<double>); }

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(surveys);
HWY_EXPORT(measures);

template <class T>
Survey<T> survey(ByteSpan values, T fill) {
  return std::get<decltype(&survey<T>)>(HWY_DYNAMIC_DISPATCH(surveys)())(values, fill);
}

template <class T>
Stats measure(ByteSpan values, T fill, const Survey<T>& found) {
  Stats stats = std::get<decltype(&measure<T>)>(HWY_DYNAMIC_DISPATCH(measures)())(values, fill, found);
  if (is_skewed(stats)) stats.log_histogram = count_log_bins(values, fill, {stats.min, stats.max});
  return stats;
}

template Survey<float> survey(ByteSpan, float);
template Survey<double> survey(ByteSpan, double);
template Stats measure(ByteSpan, float, const Survey<float>&);
template Stats measure(ByteSpan, double, const Survey<double>&);

}  // namespace tp::codec
#endif
