// Widths are hard to predict, so nothing here branches on them: the whole plane is held at each of the three
// densities, and a group's width picks the one to copy from or to.
#include "common/codec/group_sort.hpp"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/group_sort.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

using D = Tag<uint16_t>;
using GroupTag = hn::CappedTag<uint8_t, kGroupCells>;

// By width: the bytes of a group, and the base-2 logarithm of the cells in a byte.
constexpr std::array<uint8_t, kStreams> kGroupBytes{0, 8, 8, 16, 16, 32, 32, 32, 32};
constexpr std::array<uint8_t, kStreams> kDensity{2, 2, 2, 1, 1, 0, 0, 0, 0};

HWY_INLINE void copy_group(const uint8_t* from, uint8_t* to) {
  const GroupTag d;
  for (size_t i = 0; i < kGroupCells; i += hn::Lanes(d)) hn::StoreU(hn::LoadU(d, from + i), d, to + i);
}

// Makes `count` bytes, each from a pair, by moving the second's bits down into the gaps of the first.
template <int kShift>
HWY_INLINE void fold(const Plane& loose, size_t count, Plane& dense) {
  for (size_t i = 0; i < count; i += hn::Lanes(D())) {
    const auto pairs = hn::Load(D(), reinterpret_cast<const uint16_t*>(loose.data()) + i);
    store_narrowed(hn::Or(pairs, hn::ShiftRight<kShift>(pairs)), &dense[i]);
  }
}

// The inverse, ORed into `loose`.
template <int kShift>
HWY_INLINE void unfold(const Plane& dense, size_t count, uint16_t kept, Plane& loose) {
  for (size_t i = 0; i < count; i += hn::Lanes(D())) {
    const auto bytes = load_widened<uint16_t>(&dense[i]);
    const auto rest = hn::Load(D(), reinterpret_cast<const uint16_t*>(loose.data()) + i);
    const auto pairs = hn::OrAnd(rest, hn::Or(bytes, hn::ShiftLeft<kShift>(bytes)), hn::Set(D(), kept));
    hn::Store(pairs, D(), reinterpret_cast<uint16_t*>(loose.data()) + i);
  }
}

HWY_INLINE size_t width_of(const uint8_t* group) {
  uint64_t bits = load<uint64_t>(group) | load<uint64_t>(group + 8) | load<uint64_t>(group + 16) |
                  load<uint64_t>(group + 24);
  bits |= bits >> 32;
  bits |= bits >> 16;
  return std::bit_width(static_cast<uint32_t>((bits | bits >> 8) & 0xFF) * 2 + 1) - 1;
}

void sort_groups(const Plane& plane, size_t words, std::array<uint8_t*, kStreams>& streams) {
  Plane pairs;
  Plane quads;
  fold<4>(plane, words * kWordCells / 2, pairs);
  fold<6>(pairs, words * kWordCells / 4, quads);
  const std::array<const uint8_t*, 3> by_density{plane.data(), pairs.data(), quads.data()};
  std::array<uint8_t, kGroupCells> nowhere;
  uint8_t* widths = std::exchange(streams[0], nowhere.data());
  const auto sort = [&](size_t cell) HWY_ATTR {
    const size_t width = width_of(&plane[cell]);
    uint8_t* to = streams[width];
    streams[width] = to + kGroupBytes[width];
    copy_group(by_density[kDensity[width]] + (cell >> kDensity[width]), to);
    return width;
  };
  for (size_t word = 0; word < words; ++word) {
    const size_t first = sort(word * kWordCells);
    widths[word] = first | sort(word * kWordCells + kGroupCells) << 4;
  }
  streams[0] = widths + words;
}

// Leaves zeros after the group's own bytes, for later groups to overwrite.
HWY_INLINE void copy_masked(const uint8_t* from, size_t bytes, uint8_t* to) {
  static constexpr std::array<uint64_t, 8> kOnesThenZeros{~0ULL, ~0ULL, ~0ULL, ~0ULL};
  const uint8_t* mask = reinterpret_cast<const uint8_t*>(kOnesThenZeros.data()) + kGroupCells - bytes;
  const GroupTag d;
  for (size_t i = 0; i < kGroupCells; i += hn::Lanes(d)) {
    hn::StoreU(hn::And(hn::LoadU(d, from + i), hn::LoadU(d, mask + i)), d, to + i);
  }
}

void gather_groups(std::array<const uint8_t*, kStreams>& streams, size_t words, Plane& plane) {
  const size_t cells = words * kWordCells;
  Plane pairs;
  Plane quads;
  const std::array<uint8_t*, 3> by_density{plane.data(), pairs.data(), quads.data()};
  for (size_t density = 0; density < 3; ++density)
    std::memset(by_density[density], 0, round_up(cells >> density, kVectorBytes));
  const uint8_t* widths = streams[0];
  const auto gather = [&](size_t width, size_t cell) HWY_ATTR {
    const uint8_t* from = streams[width];
    streams[width] = from + kGroupBytes[width];
    copy_masked(from, kGroupBytes[width], by_density[kDensity[width]] + (cell >> kDensity[width]));
  };
  for (size_t word = 0; word < words; ++word) {
    const size_t both = widths[word];
    gather(both & 15, word * kWordCells);
    gather(both >> 4, word * kWordCells + kGroupCells);
  }
  streams[0] += words;
  unfold<6>(quads, cells / 4, 0x3333, pairs);
  unfold<4>(pairs, cells / 2, 0x0F0F, plane);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(sort_groups);
HWY_EXPORT(gather_groups);

void sort_groups(const Plane& plane, size_t words, std::array<uint8_t*, kStreams>& streams) {
  HWY_DYNAMIC_DISPATCH(sort_groups)(plane, words, streams);
}

void gather_groups(std::array<const uint8_t*, kStreams>& streams, size_t words, Plane& plane) {
  HWY_DYNAMIC_DISPATCH(gather_groups)(streams, words, plane);
}

}  // namespace tp::codec
#endif
