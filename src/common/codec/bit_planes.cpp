// Eight cells are an 8x8 matrix of bits. Transposed, their unused bit planes are the high bytes of a 64-bit
// integer, which overlapping stores drop with no branch.
#include "common/codec/bit_planes.hpp"

#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/bit_planes.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

using D = Tag<uint64_t>;
constexpr size_t kOctets = kGroupCells / 8;

template <int kDistance>
HWY_INLINE hn::Vec<D> swap_bits(hn::Vec<D> v, uint64_t lower) {
  const auto changed = hn::And(hn::Xor(v, hn::ShiftRight<kDistance>(v)), hn::Set(D(), lower));
  return hn::Xor3(v, changed, hn::ShiftLeft<kDistance>(changed));
}

// Its own inverse.
HWY_INLINE void transpose(Plane& plane, size_t word) {
  const D d;
  auto* octets = reinterpret_cast<uint64_t*>(&plane[word * kWordCells]);
#pragma GCC unroll 4
  for (size_t i = 0; i < kWordCells / 8; i += hn::Lanes(d)) {
    auto v = swap_bits<7>(hn::Load(d, octets + i), 0x00AA00AA00AA00AA);
    v = swap_bits<14>(v, 0x0000CCCC0000CCCC);
    hn::Store(swap_bits<28>(v, 0x00000000F0F0F0F0), d, octets + i);
  }
}

// Returns the group's width.
HWY_INLINE size_t pack_group(const uint8_t* group, uint8_t*& out) {
  // Loaded one by one, since g++ 12 sends a copy of the whole array through the stack.
  const std::array<uint64_t, kOctets> octets{load<uint64_t>(group), load<uint64_t>(group + 8),
                                             load<uint64_t>(group + 16), load<uint64_t>(group + 24)};
  const uint64_t used = octets[0] | octets[1] | octets[2] | octets[3];
  const size_t width = (63U - std::countl_zero(used | 1)) / 8 + static_cast<size_t>(used != 0);
#pragma GCC unroll 4
  for (size_t i = 0; i < kOctets; ++i) store(out + i * width, octets[i]);
  out += kOctets * width;
  return width;
}

uint8_t* pack_plane(Plane& plane, size_t words, uint8_t* widths) {
  // Transposing a little ahead keeps the vector units busy while the integer units pack.
  constexpr size_t kAhead = 8;
  for (size_t word = 0; word < std::min(kAhead, words); ++word) transpose(plane, word);
  uint8_t* out = widths + words;
  for (size_t word = 0; word < words; ++word) {
    if (word + kAhead < words) transpose(plane, word + kAhead);
    const size_t first = pack_group(&plane[word * kWordCells], out);
    const size_t second = pack_group(&plane[word * kWordCells + kGroupCells], out);
    widths[word] = first | second << 4;
  }
  return out;
}

HWY_INLINE void unpack_group(const uint8_t*& in, size_t width, uint8_t* group) {
  const uint64_t kept = ~(~uint64_t{0} << 4 * width << 4 * width);
#pragma GCC unroll 4
  for (size_t i = 0; i < kOctets; ++i) store(group + 8 * i, load<uint64_t>(in + i * width) & kept);
  in += kOctets * width;
}

// Reads up to 8 bytes past the packed groups.
void unpack_plane(const uint8_t* widths, const uint8_t* in, size_t words, Plane& plane) {
  for (size_t word = 0; word < words; ++word) {
    const size_t both = widths[word];
    unpack_group(in, both & 15, &plane[word * kWordCells]);
    unpack_group(in, both >> 4, &plane[word * kWordCells + kGroupCells]);
  }
  for (size_t word = 0; word < words; ++word) transpose(plane, word);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(pack_plane);
HWY_EXPORT(unpack_plane);

void BitPlaneWriter::put_plane(Plane& plane, size_t words) {
  next_ = HWY_DYNAMIC_DISPATCH(pack_plane)(plane, words, next_);
}

bool BitPlaneReader::get_tag(uint8_t& tag) {
  if (rest_.empty()) return false;
  tag = rest_.front();
  rest_ = rest_.subspan(1);
  return true;
}

bool BitPlaneReader::skip_plane(Plane& /*plane*/, size_t words) {
  if (rest_.size() < words || !are_widths(rest_.first(words))) return false;
  size_t size = 0;
  for (const size_t both : rest_.first(words)) size += (both & 15) + (both >> 4);
  size = words + size * (kGroupCells / 8);
  if (rest_.size() < size) return false;
  rest_ = rest_.subspan(size);
  return true;
}

bool BitPlaneReader::get_plane(Plane& plane, size_t words) {
  const uint8_t* widths = rest_.data();
  if (!skip_plane(plane, words)) return false;
  const uint8_t* packed = widths + words;
  std::array<uint8_t, kTileCells + 8> padded;
  if (rest_.size() < 8) {
    std::fill_n(std::copy(packed, rest_.data(), padded.begin()), 8, 0);
    packed = padded.data();
  }
  HWY_DYNAMIC_DISPATCH(unpack_plane)(widths, packed, words, plane);
  return true;
}

}  // namespace tp::codec
#endif
