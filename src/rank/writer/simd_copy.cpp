// Rows of a block are often a power of two apart, so they fall into the same few cache sets. Each tile is
// therefore transposed into a small padded scratch, and leaves it in long runs.
#include "rank/writer/simd_copy.hpp"

#include <array>
#include <cstring>

#include "common/base/per_thread.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rank/writer/simd_copy.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tp::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A matrix whose rows are `stride` bytes apart.
template <class Byte>
struct Rows {
  Byte* data;
  int64_t stride;
  template <class T>
  [[nodiscard]] Rows from(int64_t row, int64_t column) const {
    return {data + row * stride + column * static_cast<int64_t>(sizeof(T)), stride};
  }
};
using Source = Rows<const std::byte>;
using Target = Rows<std::byte>;

template <class T>
void transpose_cells(Source source, Target target, int64_t rows, int64_t columns) {
  for (int64_t row = 0; row < rows; ++row) {
    for (int64_t column = 0; column < columns; ++column) {
      std::memcpy(target.from<T>(column, row).data, source.from<T>(row, column).data, sizeof(T));
    }
  }
}

// A patch is as wide as 16 bytes, the unit within which vectors interleave, and as tall as a vector.
template <class T>
constexpr int64_t kPatchColumns = 16 / sizeof(T);
constexpr size_t kVectorBytes = HWY_MAX_BYTES >= 32 && !HWY_HAVE_SCALABLE ? 32 : 16;
template <class T>
constexpr int64_t kPatchRows = kVectorBytes / sizeof(T);

#if HWY_TARGET == HWY_SCALAR
template <class T>
void transpose_patch(Source source, Target target) {
  transpose_cells<T>(source, target, kPatchRows<T>, kPatchColumns<T>);
}
#else
template <class T>
HWY_INLINE void transpose_patch(Source source, Target target) {
  const hn::FixedTag<uint8_t, kVectorBytes> bytes;
  const hn::Repartition<T, decltype(bytes)> cells;
  const auto piece = [&](int64_t row) {
    return hn::LoadU(hn::FixedTag<uint8_t, 16>(),
                     reinterpret_cast<const uint8_t*>(source.from<T>(row, 0).data));
  };
  const auto load = [&](int64_t row) {
#if HWY_MAX_BYTES >= 32 && !HWY_HAVE_SCALABLE
    return hn::BitCast(cells, hn::Combine(bytes, piece(row + kPatchColumns<T>), piece(row)));
#else
    return hn::BitCast(cells, piece(row));
#endif
  };
  const auto store_pair = [&](int64_t row, auto a, auto b) {
    auto* first = reinterpret_cast<uint8_t*>(target.from<T>(row, 0).data);
    hn::StoreU(hn::BitCast(bytes, hn::InterleaveLower(cells, a, b)), bytes, first);
    hn::StoreU(hn::BitCast(bytes, hn::InterleaveUpper(cells, a, b)), bytes, first + target.stride);
  };
  if constexpr (sizeof(T) == 8) {
    store_pair(0, load(0), load(1));
  } else {
    const auto a = load(0), b = load(1), c = load(2), d = load(3);  // NOLINT(readability-isolate-declaration)
    store_pair(0, hn::InterleaveLower(cells, a, c), hn::InterleaveLower(cells, b, d));
    store_pair(2, hn::InterleaveUpper(cells, a, c), hn::InterleaveUpper(cells, b, d));
  }
}
#endif

// A strip is at most one patch tall.
template <class T>
HWY_INLINE void transpose_strip(Source source, Target target, int64_t rows, int64_t columns) {
  int64_t done = 0;
  for (; rows == kPatchRows<T> && done + kPatchColumns<T> <= columns; done += kPatchColumns<T>) {
    transpose_patch<T>(source.from<T>(0, done), target.from<T>(done, 0));
  }
  transpose_cells<T>(source.from<T>(0, done), target.from<T>(done, 0), rows, columns - done);
}

// A copy that bypasses the cache, which spares reading the target's old lines first.
HWY_INLINE void stream(std::byte* target, const std::byte* source, size_t size) {
  constexpr size_t kLineBytes = 64;
  constexpr size_t kLookAheadBytes = 2048;  // Past the ghost cells, into the next rows.
  const hn::CappedTag<uint32_t, kLineBytes / 4> lanes;
  const size_t head = std::min(size, -reinterpret_cast<uintptr_t>(target) % kLineBytes);
  const size_t tail = size - (size - head) % kLineBytes;
  if (head > 0) std::memcpy(target, source, head);
  for (size_t done = head; done < tail; done += 4 * hn::Lanes(lanes)) {
    hwy::Prefetch(source + done + kLookAheadBytes);
    hn::Stream(hn::LoadU(lanes, reinterpret_cast<const uint32_t*>(source + done)), lanes,
               reinterpret_cast<uint32_t*>(target + done));
  }
  if (tail < size) std::memcpy(target + tail, source + tail, size - tail);
}

// A few matrices of the array, each cut to a size that suits the scratch.
struct Tile {
  Source source;
  Target target;
  int64_t rows;
  int64_t columns;
  int64_t matrices;
  int64_t source_step;  // Bytes from one matrix to the next.
  int64_t target_step;
  bool streamed;
};

constexpr int64_t kTileSideBytes = 1024;
constexpr int64_t kTileBytes = 256 << 10;

template <class T>
void transpose_tile(const Tile& tile) {
  constexpr int64_t kPaddingBytes = 64;
  struct Memory : std::array<std::byte, kTileBytes + kTileSideBytes / sizeof(T) * kPaddingBytes> {};
  auto& memory = per_thread<Memory>();
  const int64_t run_bytes = tile.rows * sizeof(T);
  const Target scratch{memory.data(), tile.matrices * run_bytes + kPaddingBytes};
  for (int64_t row = 0; row < tile.rows; row += kPatchRows<T>) {
    for (int64_t matrix = 0; matrix < tile.matrices; ++matrix) {
      const Source source{tile.source.data + matrix * tile.source_step, tile.source.stride};
      transpose_strip<T>(source.from<T>(row, 0), scratch.from<T>(0, matrix * tile.rows + row),
                         std::min(kPatchRows<T>, tile.rows - row), tile.columns);
    }
  }
  const int64_t joined = tile.target_step == run_bytes ? tile.matrices : 1;
  for (int64_t line = 0; line < tile.columns; ++line) {
    for (int64_t matrix = 0; matrix < tile.matrices; matrix += joined) {
      std::byte* to = tile.target.from<T>(line, 0).data + matrix * tile.target_step;
      const std::byte* from = scratch.from<T>(line, matrix * tile.rows).data;
      if (tile.streamed) {
        stream(to, from, joined * run_bytes);
      } else {
        std::memcpy(to, from, joined * run_bytes);
      }
    }
  }
}

template <class T>
void transpose_tiles(const ArrayView& array, size_t adjacent_axis, std::byte* target) {
  constexpr int64_t kSide = kTileSideBytes / sizeof(T);
  const size_t outer_axis = 1 - adjacent_axis;
  const Strides packed = c_order_strides(array.extent, array.dtype);
  const auto rows = static_cast<int64_t>(array.extent[2]);
  const auto columns = static_cast<int64_t>(array.extent[adjacent_axis]);
  const auto matrices = static_cast<int64_t>(array.extent[outer_axis]);
  const int64_t batch = kTileBytes / sizeof(T) / std::min(kSide, rows) / std::min(kSide, columns);
  for (int64_t matrix = 0; matrix < matrices; matrix += batch) {
    const Source from{array.data + matrix * array.strides[outer_axis], array.strides[2]};
    const Target to{target + matrix * packed[outer_axis], packed[adjacent_axis]};
    for (int64_t column = 0; column < columns; column += kSide) {
      for (int64_t row = 0; row < rows; row += kSide) {
        transpose_tile<T>({from.from<T>(row, column), to.from<T>(column, row), std::min(kSide, rows - row),
                           std::min(kSide, columns - column), std::min(batch, matrices - matrix),
                           array.strides[outer_axis], packed[outer_axis],
                           array.size_bytes() >= kLeastStreamedBytes});
      }
    }
  }
  hwy::FlushStream();
}

}  // namespace

void stream_array(const ArrayView& array, std::byte* target) {
  const size_t row_bytes = array.extent[2] * size_of(array.dtype);
  for (int64_t plane = 0; plane < static_cast<int64_t>(array.extent[0]); ++plane) {
    for (int64_t row = 0; row < static_cast<int64_t>(array.extent[1]); ++row, target += row_bytes) {
      stream(target, array.data + plane * array.strides[0] + row * array.strides[1], row_bytes);
    }
  }
  hwy::FlushStream();
}

void transpose_array(const ArrayView& array, size_t adjacent_axis, std::byte* target) {
  return size_of(array.dtype) == 4 ? transpose_tiles<uint32_t>(array, adjacent_axis, target)
                                   : transpose_tiles<uint64_t>(array, adjacent_axis, target);
}

}  // namespace tp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp {

HWY_EXPORT(stream_array);
HWY_EXPORT(transpose_array);

void stream_rows(const ArrayView& source, std::byte* target) {
  HWY_DYNAMIC_DISPATCH(stream_array)(source, target);
}

void transpose(const ArrayView& source, size_t adjacent_axis, std::byte* target) {
  HWY_DYNAMIC_DISPATCH(transpose_array)(source, adjacent_axis, target);
}

}  // namespace tp
#endif
