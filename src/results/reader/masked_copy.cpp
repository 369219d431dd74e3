#include "results/reader/masked_copy.hpp"

#include <bit>
#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/reader/masked_copy.cpp"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tp::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kStretchCells = 64;
constexpr size_t kFewCells = 4;  // So few are quicker one by one.

// It may write as many cells as a stretch has.
template <class T>
void pack_stretch(uint64_t bits, ByteSpan cells, T* packed) {
  if (hwy::PopCount(bits) <= kFewCells || cells.size() < kStretchCells * sizeof(T)) {
    for (; bits != 0; bits &= bits - 1)
      std::memcpy(packed++, &cells[std::countr_zero(bits) * sizeof(T)], sizeof(T));
    return;
  }
  const hn::CappedTag<T, 16> tag;
  const size_t lanes = hn::Lanes(tag);
  for (size_t done = 0; done < kStretchCells; done += lanes) {
    const uint64_t some = bits >> done & ((uint64_t{1} << lanes) - 1);
    const auto values = hn::LoadU(tag, reinterpret_cast<const T*>(cells.data()) + done);
    const auto wanted = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&some));
    hn::StoreU(hn::Compress(values, wanted), tag, packed);
    packed += hwy::PopCount(some);
  }
}

// Cells go through a scratch, since other threads write those beside them in `selected`.
template <class T>
void pack_stretches(std::span<const CellMask::Stretch> stretches, ByteSpan source, std::byte* selected) {
  std::array<T, 8 * kStretchCells> scratch{};
  for (auto next = stretches.begin(); next != stretches.end();) {
    const uint64_t rank = next->rank;
    size_t count = 0;
    while (next != stretches.end() && next->rank == rank + count && count + kStretchCells <= scratch.size()) {
      pack_stretch(next->bits, source.subspan(next->position * sizeof(T)), &scratch[count]);
      count += hwy::PopCount((next++)->bits);
    }
    std::memcpy(selected + rank * sizeof(T), scratch.data(), count * sizeof(T));
  }
}

}  // namespace

void pack_masked(std::span<const CellMask::Stretch> stretches, size_t cell_bytes, ByteSpan source,
                 std::byte* selected) {
  return cell_bytes == 4 ? pack_stretches<uint32_t>(stretches, source, selected)
                         : pack_stretches<uint64_t>(stretches, source, selected);
}

}  // namespace tp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp {

HWY_EXPORT(pack_masked);

void copy_masked(std::span<const CellMask::Stretch> stretches, size_t cell_bytes, ByteSpan source,
                 std::byte* selected) {
  HWY_DYNAMIC_DISPATCH(pack_masked)(stretches, cell_bytes, source, selected);
}

}  // namespace tp
#endif
