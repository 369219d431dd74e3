// Vector helpers for the rows of a Pass. Highway includes this once for each target, so it has a toggling
// guard.
#if defined(TIDEPOOL_CODEC_PASS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEPOOL_CODEC_PASS_INL
#undef TIDEPOOL_CODEC_PASS_INL
#else
#define TIDEPOOL_CODEC_PASS_INL
#endif

#include "common/codec/lanes-inl.hpp"
#include "common/codec/pyramid.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

using Reals = hn::Vec<Tag<float>>;
constexpr Tag<float> kReals;
constexpr ptrdiff_t kRealLanes = hn::MaxLanes(kReals);

HWY_INLINE Reals reals_at(const float* at) { return hn::LoadU(kReals, at); }
HWY_INLINE Reals reals(float value) { return hn::Set(kReals, value); }
HWY_INLINE void put(Reals values, float* at) { hn::StoreU(values, kReals, at); }

// Zeros in all lanes but the first `count`, so that nothing depends on the width of a vector.
HWY_INLINE Reals only_first(ptrdiff_t count, Reals values) {
  return count >= kRealLanes ? values
                             : hn::IfThenElseZero(hn::FirstN(kReals, std::max<ptrdiff_t>(count, 0)), values);
}

// Also zeros for the masked cells.
HWY_INLINE Reals only_coded(const uint8_t* mask, ptrdiff_t at, ptrdiff_t count, Reals values) {
  if (mask != nullptr) {
    const Tag<int32_t> di;
    const auto masked = hn::PromoteTo(di, hn::LoadU(hn::Rebind<uint8_t, Tag<int32_t>>(), mask + at));
    values = hn::And(values, hn::BitCast(kReals, masked - hn::Set(di, 1)));
  }
  return only_first(count, values);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
