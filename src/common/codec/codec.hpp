// The error-bounded codec. It works on one chunk (common/format/chunks.hpp) at a time, small enough to stay
// in cache. All functions are thread-safe and deterministic, and need no alignment.
#pragma once

#include "common/codec/stats.hpp"

namespace tp {

constexpr size_t kMaxChunkBytes = size_t{1} << 20;
constexpr size_t kMaxChunkCells = kMaxChunkBytes / sizeof(float);

// What a cell counts as in the limits on chunks and blocks. Work and working memory go with the number of
// cells, so narrow ones get no more to a chunk than float32 does.
constexpr size_t counted_size(Dtype dtype) { return std::max(size_of(dtype), sizeof(float)); }

// On real fields kSmall has 1.7 times kFast's ratio at half its speed, kWave 2.2 times at a quarter, and
// kBest 2.4 times at a twentieth, for readers too. They are off because a record that waits for its link is
// shrunk as far as kWave anyway. Choose one where room in the store counts for more than CPU:
// journal/codec.md, journal/wave-coding.md, journal/interpolation-coding.md.
enum class CodecMode : uint8_t { kFast = 0, kSmall = 1, kBest = 2, kWave = 3 };
inline constexpr std::array kCodecModeNames{"fast", "small", "best", "wave"};

struct CodecSettings {
  Dtype dtype = Dtype::kFloat32;
  CodecMode mode = CodecMode::kFast;
  // |decoded - v| <= error for every valid cell, exactly; times |v| if `pointwise`. Zero is lossless,
  // as integers always are. Each component keeps the bound by itself.
  double error = 0;
  bool pointwise = false;
  std::optional<double> fill_value;  // Compared after rounding to dtype. An integer type must hold it.
};

struct EncodedChunk {
  Buffer bytes;  // Self-describing given dtype and extent. Holds no more memory than it uses.
  Stats stats;
};

// `values` is a C-order array of `extent`: at least one cell, at most kMaxChunkBytes as counted_size() has
// it. NaN, Inf and the fill value come back bit for bit.
EncodedChunk encode_chunk(const CodecSettings& settings, const Extent& extent, ByteSpan values);

// The lattice coding is a little shorter than the wave coding, and several times as slow to write and to
// read.
enum class TightCoding : uint8_t { kWave, kLattice };

// The same decoded bits in fewer bytes: in that coding, or `small` where that is shorter. A chunk too small
// for the wave coding gets the lattice. Returns `encoded` itself if it can do no better, or cannot decode it.
Buffer shrink_chunk(Dtype dtype, const Extent& extent, const Buffer& encoded,
                    TightCoding coding = TightCoding::kWave);

// No encoding of `raw_bytes` is longer than this.
constexpr size_t max_encoded_size(size_t raw_bytes) { return raw_bytes + 64; }

// Fills `values`, which has the size of the array. Safe on any bytes: returns kCorrupt if it cannot decode.
Result<> decode_chunk(Dtype dtype, const Extent& extent, ByteSpan encoded, std::span<std::byte> values);

// Succeeds if decode_chunk() would give values, which it does not compute. A chunk of format 2 or 3 carries a
// hash of its values, which only decode_chunk() can check.
Result<> check_chunk(Dtype dtype, const Extent& extent, ByteSpan encoded);

}  // namespace tp
