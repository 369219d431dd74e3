// What the encoder and the decoder share: the chunk header (docs/codec.md) and the working memory.
#pragma once

#include <bit>

#include "base/per_thread.hpp"
#include "codec/plane_stream.hpp"
#include "codec/quantiser.hpp"
#include "codec/scratch.hpp"

namespace tp::codec {

static_assert(std::endian::native == std::endian::little, "the format is little-endian");

constexpr uint8_t kFormatVersion = 1;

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

struct Workspace {
  Scratch codes{kMaxChunkBytes, kMaxChunkBytes};  // The strides add up to less than the chunk.
  Scratch bitmap{kMaxChunkCells / 8};
  Scratch runs{(kMaxChunkCells + 1) * sizeof(uint32_t)};
  Scratch patterns{kMaxChunkBytes};
  Scratch output{sizeof(ChunkHeader) + kMaxBodyBytes};
  Scratch levels{kMaxChunkCells * sizeof(double)};
  Scratch planes{kMaxChunkBytes};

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
