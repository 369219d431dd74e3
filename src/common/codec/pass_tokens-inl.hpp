// A residual's context is its expected size: a fitted sum of the sizes in earlier rows, planes and passes.
// Highway includes this once for each target, so it has a toggling guard.
#if defined(TIDEPOOL_CODEC_PASS_TOKENS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEPOOL_CODEC_PASS_TOKENS_INL
#undef TIDEPOOL_CODEC_PASS_TOKENS_INL
#else
#define TIDEPOOL_CODEC_PASS_TOKENS_INL
#endif

#include "common/codec/pass-inl.hpp"
#include "common/codec/pass.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

constexpr size_t kSigns = 7;
using SignWeights = std::array<float, kSigns>;
constexpr Tag<int32_t> kWhole;

// What tells of the size of a residual.
class Signs {
 public:
  explicit Signs(const Pass& pass) : pass_(pass) {
    // An axis without margins has one cell, and then a row of the history stands in for that of the
    // residuals.
    const auto reach = [&](size_t axis, int cells) {
      return std::min(cells, pass.grid.margins[axis]) * pass.grid.strides[axis];
    };
    plane_ = reach(0, 1);
    row_ = reach(1, 1);
    const auto earlier = [&](ptrdiff_t back, const float* otherwise) {
      return back > 0 ? pass.residuals - back : otherwise;
    };
    north_ = earlier(row_, pass.history);
    far_north_ = earlier(reach(1, 2), pass.history);
    back_ = earlier(plane_, far_north_);
    far_back_ = earlier(reach(0, 2), north_);
    beside_ = plane_ > 0 ? row_ : 2;
  }

  [[nodiscard]] HWY_INLINE std::array<Reals, kSigns> at(ptrdiff_t at) const {
    const float* history = pass_.history + at;
    const Reals mean =
        (reals_at(pass_.evens + at) + reals_at(pass_.evens + at + pass_.across())) * reals(0.5F);
    return {
        reals(0.25F),
        around(north_ + at),
        around(back_ + at),
        size(back_ + at - beside_) + size(back_ + at + beside_) + size(far_north_ + at) +
            size(far_back_ + at),
        reals_at(history) + reals_at(history + pass_.across()),
        reals_at(history - 1) + reals_at(history + 1) + reals_at(history + row_) + reals_at(history + plane_),
        hn::Abs(reals_at(pass_.guesses + at) - mean)};
  }

  // In half octaves, from the bits of the float. It is in range whatever the float is.
  [[nodiscard]] HWY_INLINE auto level(ptrdiff_t cell, const SignWeights& weights) const {
    constexpr float kLeast = 0x1p-6F;
    const auto signs = at(cell);
    Reals sum = reals(kLeast);
#pragma GCC unroll 8
    for (size_t k = 0; k < kSigns; ++k) sum += signs[k] * reals(weights[k]);
    const auto level = hn::ShiftRight<22>(hn::BitCast(kWhole, hn::Abs(sum))) -
                       hn::Set(kWhole, std::bit_cast<int32_t>(kLeast) >> 22);
    return hn::Min(hn::Max(level, hn::Zero(kWhole)), hn::Set(kWhole, kPassLevels - 1));
  }

 private:
  static HWY_INLINE Reals size(const float* at) { return hn::Abs(reals_at(at)); }
  static HWY_INLINE Reals around(const float* at) {
    return (size(at) + size(at)) + (size(at - 1) + size(at + 1));
  }

  Pass pass_;
  ptrdiff_t plane_;
  ptrdiff_t row_;
  ptrdiff_t beside_;
  const float* north_;
  const float* far_north_;
  const float* back_;
  const float* far_back_;
};

inline void sample_signs(const Pass& pass, const Signs& signs, ptrdiff_t at, const Fit fit) {
  for (size_t i = 0; i < kRunCells; i += kRealLanes) {
    put(hn::Abs(reals_at(pass.residuals + at + i)), fit.target() + i);
    const auto features = signs.at(at + i);
#pragma GCC unroll 8
    for (size_t k = 0; k < kSigns; ++k) put(features[k], fit.feature(k) + i);
  }
}

inline SignWeights choose_weights(const Pass& pass, Channel channel) {
  SignWeights weights{0.08F, 0.06F, 0.04F, 0.02F, 0.07F, 0.015F, 0.05F};
  if (pass.cells() < kLeastFittedPass) return weights;
  const Signs signs(pass);
  const auto fitted = channel.fitted(
      pass, kSigns, kSigns, [&](ptrdiff_t at, const Fit& fit) { sample_signs(pass, signs, at, fit); });
  // A share of the fixed weights stays, for the signs that the samples missed.
  for (size_t k = 0; k < kSigns; ++k) weights[k] = weights[k] * 0.25F + std::max(fitted[k], 0.0F);
  return weights;
}

HWY_INLINE void write_residual_row(const float* residuals, const uint8_t* mask, const int32_t* contexts,
                                   size_t length, TokenWriter& writer) {
  const hn::Rebind<Symbol, Tag<int32_t>> symbols;
  for (size_t x = 0; x < length; x += kRealLanes) {
    const auto whole = hn::BitCast(Tag<uint32_t>(), hn::ConvertTo(kWhole, reals_at(residuals + x)));
    const auto tokens = hn::BitCast(kWhole, tokens_of(zigzag(whole), length - x, writer));
    hn::StoreU(hn::DemoteTo(symbols, hn::LoadU(kWhole, contexts + x) * hn::Set(kWhole, kTokens) + tokens),
               symbols, writer.next() + x);
  }
  writer.advance(length, mask);
}

HWY_INLINE void read_residual_row(float* residuals, const uint8_t* mask, const int32_t* contexts,
                                  size_t length, TokenReader& reader) {
  for (size_t x = 0; x < length; ++x) {
    if (mask == nullptr || mask[x] == 0)
      residuals[x] = static_cast<int32_t>(unfold_sign(reader.number(contexts[x])));
  }
}

// Writes or reads them.
inline void code_residuals(const Pass pass, size_t group, Channel channel) {
  const SignWeights weights = choose_weights(pass, channel);
  const Signs signs(pass);
  const size_t length = pass.odd_extent[2];
  std::vector<int32_t> contexts(round_up(length, kRealLanes));
  for (size_t z = 0; z < pass.odd_extent[0]; ++z) {
    for (size_t y = 0; y < pass.odd_extent[1]; ++y) {
      const ptrdiff_t row = pass.grid.at(z, y);
      for (size_t x = 0; x < length; x += kRealLanes)
        hn::StoreU(signs.level(row + x, weights) + hn::Set(kWhole, group * kPassLevels), kWhole,
                   &contexts[x]);
      const uint8_t* mask = pass.mask == nullptr ? nullptr : pass.mask + row;
      if (channel.writer != nullptr) {
        write_residual_row(pass.residuals + row, mask, contexts.data(), length, *channel.writer);
      } else {
        read_residual_row(pass.residuals + row, mask, contexts.data(), length, *channel.reader);
      }
    }
  }
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
