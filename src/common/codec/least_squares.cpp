#include "common/codec/least_squares.hpp"

#include <cmath>

#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/least_squares.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

constexpr size_t kStride = Fit::kColumnStride;

// Bits go with the logarithm of an error, so a sample counts by the inverse of its squared error, which is
// steadied by those of its neighbours. Column 0 is the target, and the one before is 0 for absent samples.
void weigh_samples(const float* columns, size_t samples, std::span<const float> weights, float noise,
                   float* squares, float* importance) {
  const Tag<float> d;
  for (size_t i = 0; i < samples; i += hn::Lanes(d)) {
    auto error = hn::Load(d, columns + i);
    for (size_t k = 0; k < weights.size(); ++k) {
      error = hn::Sub(error, hn::Mul(hn::Set(d, weights[k]), hn::Load(d, columns + (k + 1) * kStride + i)));
    }
    hn::Store(hn::Mul(hn::Mul(error, error), hn::Load(d, columns - kStride + i)), d, squares + i);
  }
  std::fill_n(squares + samples, 2, 0.0F);
  for (size_t i = 0; i < samples; i += hn::Lanes(d)) {
    const float* at = squares + i;
    const auto around = hn::Add(hn::Add(hn::LoadU(d, at - 2), hn::LoadU(d, at - 1)),
                                hn::Add(hn::LoadU(d, at + 1), hn::LoadU(d, at + 2)));
    const auto square =
        hn::Add(hn::Mul(hn::Load(d, at), hn::Set(d, 0.12F)), hn::Mul(around, hn::Set(d, 0.22F)));
    hn::Store(hn::Div(hn::Load(d, columns - kStride + i), hn::Add(square, hn::Set(d, noise))), d,
              importance + i);
  }
}

// The products of kSide columns with kSide others, which is as many as the registers hold.
constexpr size_t kSide = HWY_TARGET <= HWY_AVX3 ? 4 : 3;
using LaneSums = std::array<std::array<float, kRunCells>, kSide * kSide>;

HWY_INLINE void multiply_columns(const float* left, const float* right, const float* importance,
                                 size_t samples, LaneSums& lanes) {
  const Tag<float> d;
  for (size_t lane = 0; lane < kRunCells; lane += hn::Lanes(d)) {
    std::array<hn::Vec<Tag<float>>, kSide * kSide> sums;
#pragma GCC unroll 16
    for (auto& sum : sums) sum = hn::Zero(d);
    for (size_t i = lane; i < samples; i += kRunCells) {
#pragma GCC unroll 4
      for (size_t a = 0; a < kSide; ++a) {
        const auto weighted = hn::Mul(hn::Load(d, left + a * kStride + i), hn::Load(d, importance + i));
#pragma GCC unroll 4
        for (size_t b = 0; b < kSide; ++b) {
          auto& sum = sums[a * kSide + b];
          sum = hn::Add(sum, hn::Mul(weighted, hn::Load(d, right + b * kStride + i)));
        }
      }
    }
#pragma GCC unroll 16
    for (size_t k = 0; k < sums.size(); ++k) hn::StoreU(sums[k], d, &lanes[k][lane]);
  }
}

HWY_INLINE double sum_in_order(const std::array<float, kRunCells>& lanes) {
  const hn::CappedTag<float, 4> d;
  std::array<float, 4> four;
  for (size_t i = 0; i < four.size(); i += hn::Lanes(d)) {
    hn::StoreU(hn::Add(hn::Add(hn::LoadU(d, &lanes[i]), hn::LoadU(d, &lanes[i + 4])),
                       hn::Add(hn::LoadU(d, &lanes[i + 8]), hn::LoadU(d, &lanes[i + 12]))),
               d, &four[i]);
  }
  return (double{four[0]} + four[1]) + (double{four[2]} + four[3]);
}

// The normal equations. Row and column 0 are the target's.
class Equations {
 public:
  Equations(const float* columns, size_t size, const float* importance, size_t samples)
      : size_(size), stride_(round_up(size, hn::Lanes(d))), cells_(size * stride_) {
    constexpr size_t kBatch = 1024;  // Stays in cache, and keeps the rounding of the sums small.
    LaneSums lanes;
    for (size_t first = 0; first < samples; first += kBatch) {
      for (size_t i = 0; i < size; i += kSide) {
        for (size_t j = i; j < size; j += kSide) {
          multiply_columns(columns + i * kStride + first, columns + j * kStride + first, importance + first,
                           std::min(kBatch, samples - first), lanes);
          for (size_t a = i; a < std::min(i + kSide, size); ++a) {
            for (size_t b = std::max(a, j); b < std::min(j + kSide, size); ++b)
              row(b)[a] = row(a)[b] += sum_in_order(lanes[(a - i) * kSide + b - j]);
          }
        }
      }
    }
  }

  // Some features help only together, so it starts from all of them and drops the least useful. Then it
  // rounds the weights one by one, and those that are still free make up for it.
  std::vector<float> solve(size_t most, double least_gain, double unit) {
    constexpr double kLargest = 64;
    invert();
    while (!free_.empty()) {
      size_t weakest = free_[0];
      double lowest = INFINITY;
      for (const size_t k : free_) {
        const double gain = row(k)[0] * row(k)[0] / -row(k)[k];
        weakest = gain < lowest ? k : weakest;
        lowest = std::min(lowest, gain);
      }
      if (free_.size() <= most && lowest > least_gain) break;
      settle(weakest, 0);
    }
    std::vector<float> weights(size_ - 1);
    while (!free_.empty()) {
      const size_t k = free_.back();
      if (std::abs(row(k)[0]) < kLargest) weights[k - 1] = std::rint(row(k)[0] * unit) / unit;
      settle(k, weights[k - 1]);
    }
    return weights;
  }

 private:
  static constexpr Tag<double> d{};

  double* row(size_t k) { return &cells_[k * stride_]; }

  static HWY_INLINE void subtract(double factor, const double* from, size_t count, double* to) {
    for (size_t k = 0; k < count; k += hn::Lanes(d))
      hn::StoreU(hn::Sub(hn::LoadU(d, to + k), hn::Mul(hn::Set(d, factor), hn::LoadU(d, from + k))), d,
                 to + k);
  }

  // The sweep operator. It leaves the weights in column 0, and the negated inverse in the other columns.
  void invert() {
    constexpr double kRounding = 3e-7;  // Of the products.
    for (size_t k = 1; k < size_; ++k) row(k)[k] = row(k)[k] * (1 + kRounding) + 1;
    for (size_t k = 1; k < size_; ++k) {
      if (!(row(k)[k] > 1)) continue;  // The others tell all that this feature does.
      const double inverse = 1 / row(k)[k];
      for (size_t i = 1; i < size_; ++i) {
        if (i == k) continue;
        const double factor = row(k)[i] * inverse;
        subtract(factor, row(k), size_, row(i));
        row(i)[k] = factor;
      }
      for (double& cell : std::span(row(k), size_)) cell *= inverse;
      row(k)[k] = -inverse;
      free_.push_back(k);
    }
  }

  void settle(size_t k, double weight) {
    std::erase(free_, k);
    row(k)[0] -= weight;
    const double inverse = 1 / row(k)[k];
    for (const size_t i : free_) subtract(row(k)[i] * inverse, row(k), free_.back() + 1, row(i));
  }

  size_t size_;
  size_t stride_;
  std::vector<double> cells_;
  std::vector<size_t> free_;  // The features whose weights are not settled, in rising order.
};

// `columns` follows those of the squared errors, the importance and the presence.
std::vector<float> fit_weights(float* columns, size_t features, size_t samples, const Fit::Goal& goal) {
  float* importance = columns - 2 * kStride;
  // A weight must gain more than chance would, and more than it costs to send.
  const double least_gain = 1.5 + 6 * static_cast<double>(samples) / static_cast<double>(goal.population);
  // The first round only finds the errors that weigh the samples, for which a few features do.
  std::vector<float> weights;
  for (const size_t size : {std::min<size_t>(1 + features, 12), 1 + features}) {
    weigh_samples(columns, samples, weights, goal.noise, columns - 3 * kStride, importance);
    weights = Equations(columns, size, importance, samples)
                  .solve(goal.most_weights, least_gain, 1 << goal.fraction_bits);
  }
  return weights;
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(fit_weights);

namespace {

constexpr size_t kColumnsBefore = 3;
constexpr size_t kColumnsAfter = 3;  // Their products are taken too, and dropped.

struct FitMemory {
  Scratch columns{(kColumnsBefore + 1 + Fit::kMaxFeatures + kColumnsAfter) * Fit::kColumnStride *
                  sizeof(float)};
};

}  // namespace

Fit::Fit(size_t features)
    : columns_(per_thread<FitMemory>().columns.as<float>() + kColumnsBefore * kColumnStride),
      features_(features) {}

std::vector<int32_t> Fit::solve(const Goal& goal) {
  for (size_t k = 0; k < features_ + 2; ++k)
    std::fill_n(target() - kColumnStride + k * kColumnStride, kRunCells, 0.0F);
  std::vector<int32_t> fixed(features_);
  std::ranges::transform(
      HWY_DYNAMIC_DISPATCH(fit_weights)(columns_, features_, round_up(count_, kRunCells), goal),
      fixed.begin(), [&](float weight) { return static_cast<int32_t>(weight * (1 << goal.fraction_bits)); });
  return fixed;
}

}  // namespace tp::codec
#endif
