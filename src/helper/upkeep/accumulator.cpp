#include "helper/upkeep/accumulator.hpp"

#include <bit>
#include <cmath>

#include "common/codec/cells.hpp"
#include "common/format/no_data.hpp"

namespace tp::upkeep {
namespace {

// So many values go through all the loops together, while they are in the nearest cache.
constexpr size_t kStretch = 512;
// A sum of squares then overflows only if its variance does.
constexpr double kSquareScale = 1.0 / std::bit_ceil(kMaxWindowSteps);

template <class T>
class AccumulatorOf final : public Accumulator {
  using Limits = std::numeric_limits<T>;
  using Real = std::conditional_t<Limits::is_integer, double, T>;

 public:
  AccumulatorOf(const WindowInput& input, size_t values)
      : input_(input), size_(values), misses_((values + kStretch - 1) / kStretch) {
    const auto wants = [&](Statistic statistic) {
      return std::ranges::count(input.statistics, statistic) > 0;
    };
    if (wants(Statistic::kMean) || wants(Statistic::kVariance)) means_.resize(values);
    if (wants(Statistic::kVariance)) squares_.resize(values);
    if (wants(input.is_reversed ? Statistic::kMax : Statistic::kMin)) minima_.resize(values, Limits::max());
    if (wants(input.is_reversed ? Statistic::kMin : Statistic::kMax))
      maxima_.resize(values, Limits::lowest());
    for (const long double mark : exact_marks_of(input.field)) marks_.push_back(static_cast<T>(mark));
  }

  void add(ByteSpan cells, const std::vector<bool>& holes) override {
    const T* const values = reinterpret_cast<const T*>(cells.data());
    ++steps_;
    for (size_t first = 0; first < size_; first += kStretch) {
      const size_t end = std::min(first + kStretch, size_);
      std::vector<uint32_t>& misses = misses_[first / kStretch];
      if (misses.empty() && holes.empty() && are_usual({values + first, values + end})) {
        update(values, first, end, steps_);
        continue;
      }
      for (size_t at = first; at < end; ++at) {
        if (!has_data(values, at) || (!holes.empty() && holes[at / components_of(input_.field.dtype)])) {
          misses.resize(kStretch);
          ++misses[at - first];
          continue;
        }
        lowest_ = std::min(lowest_, values[at]);
        highest_ = std::max(highest_, values[at]);
        update(values, at, at + 1, count_at(at));
      }
    }
    if (input_.field.is_static) minima_.assign(values, values + size_);
  }

  [[nodiscard]] Magnitudes magnitudes() const override {
    Magnitudes sizes{static_cast<double>(lowest_), static_cast<double>(highest_)};
    for (size_t at = 0; at < squares_.size(); ++at) {
      if (count_at(at) > 0) sizes.variance = std::max(sizes.variance, variance_at(at));
    }
    return sizes;
  }

  [[nodiscard]] Buffer result(Statistic statistic) const override {
    constexpr Real kNoReal = std::numeric_limits<Real>::quiet_NaN();
    if (statistic == Statistic::kMean) return collect(kNoReal, [&](size_t at) { return means_[at]; });
    if (statistic == Statistic::kVariance)
      return collect(kNoReal, [&](size_t at) { return variance_at(at); });
    const std::vector<T>& extremes = (statistic == Statistic::kMin) != input_.is_reversed ? minima_ : maxima_;
    const T none = Limits::is_integer && !marks_.empty() ? marks_.front() : Limits::quiet_NaN();
    return collect(none, [&](size_t at) { return extremes[at]; });
  }

 private:
  // The two parts of a complex value stand or fall together.
  [[nodiscard]] bool has_data(const T* values, size_t at) const {
    const T other = values[is_complex(input_.field.dtype) ? at ^ 1U : at];
    return std::isfinite(values[at]) && std::isfinite(other) &&
           (values[at] != other || std::ranges::count(marks_, other) == 0);
  }

  // All are valid, and within the range so far.
  [[nodiscard]] bool are_usual(std::span<const T> values) const {
    uint32_t passed = 0;
    for (const T value : values)
      passed += static_cast<uint32_t>(value >= lowest_) & static_cast<uint32_t>(value <= highest_);
    return passed == values.size() && std::ranges::none_of(marks_, [&](T mark) {
             return mark >= lowest_ && mark <= highest_ && std::ranges::count(values, mark) > 0;
           });
  }

  // Welford's method. Dividing before the subtraction keeps the largest values from overflowing a mean.
  [[gnu::always_inline]] void update(const T* values, size_t first, size_t end, uint32_t count) {
    const double weight = 1.0 / count;
    double* const means = means_.data();
    if (double* const squares = squares_.data(); !squares_.empty()) {
      for (size_t at = first; at < end; ++at) {
        const auto value = static_cast<double>(values[at]);
        const double before = means[at];
        const double after = means[at] = before + (value * weight - before * weight);
        squares[at] += (value - before) * kSquareScale * (value - after);
      }
    } else if (!means_.empty()) {
      for (size_t at = first; at < end; ++at)
        means[at] += static_cast<double>(values[at]) * weight - means[at] * weight;
    }
    if (T* const minima = minima_.data(); !minima_.empty()) {
      for (size_t at = first; at < end; ++at) minima[at] = values[at] < minima[at] ? values[at] : minima[at];
    }
    if (T* const maxima = maxima_.data(); !maxima_.empty()) {
      for (size_t at = first; at < end; ++at) maxima[at] = values[at] > maxima[at] ? values[at] : maxima[at];
    }
  }

  [[nodiscard]] uint32_t count_at(size_t at) const {
    const std::vector<uint32_t>& misses = misses_[at / kStretch];
    return steps_ - (misses.empty() ? 0 : misses[at % kStretch]);
  }

  [[nodiscard]] double variance_at(size_t at) const {
    return std::max(0.0, squares_[at]) / count_at(at) / kSquareScale;
  }

  template <class Out>
  [[nodiscard]] Buffer collect(Out none, const auto& value_at) const {
    const FreshBuffer cells(size_ * sizeof(Out));
    for (size_t at = 0; at < size_; ++at) {
      const bool has_value = count_at(at) > 0 || input_.field.is_static;
      codec::store<Out>(cells.bytes.data() + at * sizeof(Out),
                        has_value ? static_cast<Out>(value_at(at)) : none);
    }
    return cells.buffer;
  }

  const WindowInput& input_;
  size_t size_;
  std::vector<T> marks_;
  uint32_t steps_ = 0;
  // For each stretch, how many steps each value has been passed over in. Empty while none has.
  std::vector<std::vector<uint32_t>> misses_;
  T lowest_ = 0;
  T highest_ = 0;
  std::vector<double> means_;
  std::vector<double> squares_;  // Of the distances from the mean, summed.
  std::vector<T> minima_;
  std::vector<T> maxima_;
};

}  // namespace

std::unique_ptr<Accumulator> Accumulator::make(const WindowInput& input, uint64_t cells) {
  return with_scalar(input.field.dtype, [&]<class T>(T /*zero*/) -> std::unique_ptr<Accumulator> {
    return std::make_unique<AccumulatorOf<T>>(input, cells * components_of(input.field.dtype));
  });
}

}  // namespace tp::upkeep
