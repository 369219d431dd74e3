// Vector helpers. Highway includes this once for each target, so it has a toggling guard.
#if defined(TIDEPOOL_CODEC_LANES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEPOOL_CODEC_LANES_INL
#undef TIDEPOOL_CODEC_LANES_INL
#else
#define TIDEPOOL_CODEC_LANES_INL
#endif

#include <hwy/highway.h>

#include "common/codec/cells.hpp"
#include "common/codec/token_tables.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <class Lane>
using Tag = hn::CappedTag<Lane, kVectorBytes / sizeof(Lane)>;

template <class V>
HWY_INLINE auto is_valid(V cells, V fill) {
  return hn::AndNot(hn::Eq(cells, fill), hn::Lt(hn::Abs(cells), hn::Inf(hn::DFromV<V>())));
}

// Stores the low bytes of unsigned lanes.
template <class Narrow, class V>
HWY_INLINE void store_narrowed(V wide, Narrow* to) {
  using D = hn::DFromV<V>;
  const hn::Rebind<Narrow, D> d;
  if constexpr (sizeof(Narrow) == sizeof(hn::TFromV<V>)) {
    hn::Store(wide, d, to);
  } else if constexpr (HWY_TARGET == HWY_AVX3_DL && sizeof(Narrow) == 1 && sizeof(hn::TFromV<V>) == 4) {
    // Highway 1.0.3's TruncateTo picks the wrong bytes in this one case.
    hn::Store(hn::U8FromU32(hn::And(wide, hn::Set(D(), 0xFF))), d, to);
  } else {
    hn::Store(hn::TruncateTo(d, wide), d, to);
  }
}

// The low bytes of as many vectors of unsigned lanes as fill one vector of Narrow.
template <class Narrow, class V>
HWY_INLINE hn::Vec<Tag<Narrow>> narrowed(const V* wide) {
  const Tag<Narrow> d;
  if constexpr (sizeof(Narrow) == sizeof(hn::TFromV<V>)) {
    return *wide;
  } else {
#if HWY_TARGET == HWY_SCALAR
    return hn::TruncateTo(d, *wide);
#else
    using Wider = hwy::MakeWide<Narrow>;
    const V* upper = wide + hn::MaxLanes(Tag<Wider>()) / hn::MaxLanes(hn::DFromV<V>());
    return hn::ConcatEven(d, hn::BitCast(d, narrowed<Wider>(upper)), hn::BitCast(d, narrowed<Wider>(wide)));
#endif
  }
}

template <class Wide, class Narrow>
HWY_INLINE hn::Vec<Tag<Wide>> load_widened(const Narrow* from) {
  const auto narrow = hn::Load(hn::Rebind<Narrow, Tag<Wide>>(), from);
  if constexpr (sizeof(Narrow) == sizeof(Wide)) {
    return narrow;
  } else if constexpr (sizeof(Wide) == 8) {
    return hn::PromoteTo(Tag<Wide>(), hn::PromoteTo(hn::Rebind<uint32_t, Tag<Wide>>(), narrow));
  } else {
    return hn::PromoteTo(Tag<Wide>(), narrow);
  }
}

template <class V>
HWY_INLINE auto lanes_of(V v) {
  std::array<hn::TFromV<V>, hn::MaxLanes(hn::DFromV<V>())> lanes;
  hn::StoreU(v, hn::DFromV<V>(), lanes.data());
  return lanes;
}

template <class V>
HWY_INLINE hn::TFromV<V> or_of_lanes(V v) {
  hn::TFromV<V> all = 0;
  for (const auto lane : lanes_of(v)) all |= lane;
  return all;
}

// Maps 0, -1, 1, -2... to 0, 1, 2, 3...
template <class V>
HWY_INLINE V zigzag(V v) {
  const hn::DFromV<V> d;
  const auto sign = hn::BroadcastSignBit(hn::BitCast(hn::RebindToSigned<decltype(d)>(), v));
  return hn::Xor(hn::Add(v, v), hn::BitCast(d, sign));
}

// The tokens of unsigned lanes, of which the first `count` go to a TokenWriter.
template <class V, class Writer>
HWY_INLINE V tokens_of(V numbers, size_t count, Writer& writer) {
  const hn::DFromV<V> d;
  if (hn::AllTrue(d, hn::AndNot(hn::Set(d, kPlainTokens - 1), numbers) == hn::Zero(d))) return numbers;
  auto lanes = lanes_of(numbers);
  for (size_t i = 0; i < std::min(lanes.size(), count); ++i) lanes[i] = writer.token_of(lanes[i]);
  return hn::LoadU(d, lanes.data());
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
