#include "codec/measure.hpp"

#include <numeric>
#include <tuple>

#include "codec/bin_counter.hpp"
#include "codec/bins.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/measure.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

template <class V>
HWY_INLINE auto is_valid(V cells, V fill) {
  return hn::AndNot(hn::Eq(cells, fill), hn::Lt(hn::Abs(cells), hn::Inf(hn::DFromV<V>())));
}

// `count` is whole words.
template <class T>
void survey_words(const T* cells, size_t count, T fill, Survey<T>& found) {
  const Tag<T> d;
  const hn::RebindToUnsigned<Tag<T>> du;
  const auto fills = hn::Set(d, fill);
  auto low = hn::Set(d, found.min);
  auto high = hn::Set(d, found.max);
  auto used = hn::Zero(d);
  size_t valid_cells = 0;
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
    valid_cells += hn::CountTrue(d, a_valid) + hn::CountTrue(d, b_valid);
  }
  found.valid += valid_cells;
  found.min = hn::GetLane(hn::MinOfLanes(d, low));
  found.max = hn::GetLane(hn::MaxOfLanes(d, high));
  found.used_bits |= or_of_lanes(hn::BitCast(du, used));
}

template <class T>
Survey<T> survey(ByteSpan values, T fill) {
  using Limits = std::numeric_limits<T>;
  Survey<T> found{.min = Limits::infinity(), .max = -Limits::infinity()};
  survey_words(cells_of<T>(values), values.size() / sizeof(T) / kWordCells * kWordCells, fill, found);
  survey_words(last_word(values, Limits::quiet_NaN()).data(), kWordCells, fill, found);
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
    sum_and_bin(cells, padded);
    count_bins(bins_.data(), padded, counts_);
    binned_ += padded;
  }

  Stats finish(size_t cells) {
    stats_.count = found_.valid;
    stats_.fill_count = cells - stats_.count - stats_.nan_count - stats_.inf_count;
    Histogram histogram = std::exchange(stats_.histogram, {});
    if (found_.valid == 0) return stats_;

    for (size_t i = 0; i < histogram.counts.size(); ++i) {
      const auto& row = counts_.rows[(histogram.first_bin + i) % kMaxHistogramBins];
      histogram.counts[i] = std::accumulate(row.begin(), row.end(), uint64_t{0});
    }
    histogram.counts[bin_of(pivot_, histogram.exponent) - histogram.first_bin] -= binned_ - found_.valid;
    stats_.histogram = std::move(histogram);

    const double unit = kSumInBins ? bin_width_ : 1;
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
  // Squares of float64 values could overflow, so they are summed in units of the bin width.
  static constexpr bool kSumInBins = std::is_same_v<T, double>;
  // The same number of partial sums on every target, so that all round alike.
  static constexpr size_t kSums = 16;
  static constexpr size_t kSumLanes = hn::MaxLanes(Tag<double>());

  void clean(const T* cells, size_t count) {
    const Tag<T> d;
    const auto fills = hn::Set(d, fill_);
    const auto pivot = hn::Set(d, pivot_);
    size_t nans = 0;
    size_t infs = 0;
    for (size_t i = 0; i < count; i += hn::Lanes(d)) {
      const auto v = hn::LoadU(d, cells + i);
      nans += hn::CountTrue(d, hn::IsNaN(v));
      infs += hn::CountTrue(d, hn::Eq(hn::Abs(v), hn::Inf(d)));
      hn::Store(hn::IfThenElse(is_valid(v, fills), v, pivot), d, &cleaned_[i]);
    }
    stats_.nan_count += nans;
    stats_.inf_count += infs;
  }

  static HWY_INLINE auto distance(const T* cells, double pivot, double per_bin) {
    const Tag<double> d;
    if constexpr (kSumInBins) {
      return hn::Mul(hn::Sub(hn::LoadU(d, cells), hn::Set(d, pivot)), hn::Set(d, per_bin));
    } else {
      return hn::Sub(hn::PromoteTo(d, hn::LoadU(hn::Rebind<T, Tag<double>>(), cells)), hn::Set(d, pivot));
    }
  }

  // Rounds to the nearest edge, then steps down if that lies above the cell. Exact even for denormals.
  static HWY_INLINE void bin(const T* cells, T width, T per_bin, uint8_t* bins) {
    const Tag<T> d;
    const hn::RebindToUnsigned<Tag<T>> du;

    const auto rounder = hn::Set(d, kRounder<T>);
    const auto v = hn::LoadU(d, cells);
    const auto nearest = hn::MulAdd(v, hn::Set(d, per_bin), rounder);  // The same whether fused or not.
    const auto above = hn::Gt(hn::Mul(hn::Sub(nearest, rounder), hn::Set(d, width)), v);
    const auto floor = hn::IfThenElse(above, hn::Sub(nearest, hn::Set(d, 1)), nearest);
    store_narrowed(hn::BitCast(du, floor), bins);
  }

  void sum_and_bin(const T* cells, size_t count) {
    const Tag<double> d;
    const T width = bin_width_;
    const T per_bin = 1 / width;
    const double pivot = pivot_;
    std::array<hn::Vec<Tag<double>>, kSums / kSumLanes> sums;
    sums.fill(hn::Zero(d));
    auto squares = sums;
    for (size_t i = 0; i < count; i += kSums) {
#pragma GCC unroll 16
      for (size_t k = 0; k < sums.size(); ++k) {
        const auto v = distance(cells + i + k * kSumLanes, pivot, per_bin);
        sums[k] = hn::Add(sums[k], v);
        squares[k] = hn::Add(squares[k], hn::Mul(v, v));
      }
#pragma GCC unroll 16
      for (size_t k = 0; k < kSums; k += hn::MaxLanes(Tag<T>()))
        bin(cells + i + k, width, per_bin, &bins_[i + k]);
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
  return std::get<decltype(&measure<T>)>(HWY_DYNAMIC_DISPATCH(measures)())(values, fill, found);
}

template Survey<float> survey(ByteSpan, float);
template Survey<double> survey(ByteSpan, double);
template Stats measure(ByteSpan, float, const Survey<float>&);
template Stats measure(ByteSpan, double, const Survey<double>&);

}  // namespace tp::codec
#endif
