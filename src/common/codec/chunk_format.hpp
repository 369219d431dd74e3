// What the encoder and the decoder share: the chunk header (docs/codec-format.md) and the working memory.
#pragma once

#include <bit>

#include "common/base/per_thread.hpp"
#include "common/codec/plane_stream.hpp"
#include "common/codec/quantiser.hpp"
#include "common/codec/scratch.hpp"

namespace tp::codec {

static_assert(std::endian::native == std::endian::little, "the format is little-endian");

// A chunk has the version that brought its method.
constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kModelledVersion = 2;
constexpr uint8_t kWaveVersion = 3;

// A chunk without codes has only the version and the method.
constexpr size_t kRawHeaderBytes = 2;

struct ChunkHeader {
  uint8_t version = kFormatVersion;
  Method method = Method::kRaw;
  CodecMode mode = CodecMode::kFast;
  uint8_t shift = 0;
  uint32_t runs = 0;
  uint64_t step_bits = 0;
  uint64_t base = 0;
  uint32_t escapes = 0;
  uint32_t cells = 0;
};
static_assert(std::has_unique_object_representations_v<ChunkHeader> && sizeof(ChunkHeader) == 32);

// Runs alternate in kind, so the likeliest guess at one is two back.
constexpr Strides kRunStrides{{2}, 1};
constexpr Strides kPatternStrides{{1}, 1};

// The predictor has no 8-bit codes.
template <class T>
using IntegerCode = std::conditional_t<sizeof(T) <= 2, uint16_t, Bits<T>>;

template <class T>
void store_integers(std::span<const IntegerCode<T>> codes, std::byte* cells) {
  for (size_t i = 0; i < codes.size(); ++i) store(cells + i * sizeof(T), static_cast<T>(codes[i]));
}

// Calls `use` with a zero of the type of the codes that `method` gives cells of type T.
template <class T, class Use>
auto with_code(Method method, Use use) {
  if constexpr (std::is_integral_v<T>) {
    return use(IntegerCode<T>{});
  } else {
    return method == Method::kNarrowGrid ? use(uint16_t{}) : use(Bits<T>{});
  }
}

template <class T>
Quantiser<T> quantiser_of(const ChunkHeader& header) {
  return {.method = header.method,
          .shift = header.shift,
          .step = std::bit_cast<T>(static_cast<Bits<T>>(header.step_bits)),
          .base = static_cast<Bits<T>>(header.base)};
}

// Encoding or decoding a chunk that has a ChunkHeader leaves its three arrays here.
struct Workspace {
  Scratch codes{kMaxChunkBytes, kMaxChunkBytes};  // The strides add up to less than the chunk.
  Scratch bitmap{kMaxChunkCells / 8};
  Scratch runs{(kMaxChunkCells + 1) * sizeof(uint32_t)};
  Scratch patterns{kMaxChunkBytes};
  Scratch output{sizeof(ChunkHeader) + kMaxBodyBytes};
  Scratch levels{kMaxChunkCells * sizeof(double)};
  Scratch planes{kMaxChunkBytes};
  Scratch decoded{kMaxChunkBytes};

  static Workspace& of_this_thread() { return per_thread<Workspace>(); }
};

// Safe from overflow.
inline bool is_chunk(Dtype dtype, const Extent& extent, size_t bytes) {
  return std::ranges::all_of(extent,
                             [](uint64_t length) { return length >= 1 && length <= kMaxChunkCells; }) &&
         cells_in(extent) <= kMaxChunkCells && cells_in(extent) * counted_size(dtype) <= kMaxChunkBytes &&
         cells_in(extent) * size_of(dtype) == bytes;
}

}  // namespace tp::codec
