#include "common/codec/entropy.hpp"

#define ZSTD_STATIC_LINKING_ONLY  // Names the literal mode. Only stable functions are called.
#include <zstd.h>
#include <zstd_errors.h>

#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"

namespace tp::codec {
namespace {

class Streams {
 public:
  static Streams& of_this_thread() { return per_thread<Streams>(); }

  [[nodiscard]] uint8_t* start(size_t stream) const { return memory_.as<uint8_t>() + stream * kSpacing; }

  size_t compress(std::span<const uint8_t> stream, std::span<uint8_t> output) {
    if (!compressor_) {
      compressor_.reset(allocate_or_throw(ZSTD_createCCtx));
      // Residuals hold few matches. Look for them hastily, and leave the work to the Huffman coder.
      ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, -5);
      ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
      ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_minMatch, 7);
    }
    for (;; make_memory_or_throw()) {
      const size_t size =
          ZSTD_compress2(compressor_.get(), output.data(), output.size(), stream.data(), stream.size());
      if (ZSTD_isError(size) == 0) return size;
      invariant(ZSTD_getErrorCode(size) == ZSTD_error_memory_allocation, "zstd failed to compress");
    }
  }

  // Returns the size or a zstd error.
  size_t decompress(std::span<const uint8_t> frame, size_t stream) {
    if (!decompressor_) decompressor_.reset(allocate_or_throw(ZSTD_createDCtx));
    return ZSTD_decompressDCtx(decompressor_.get(), start(stream), kMaxBodyBytes, frame.data(), frame.size());
  }

 private:
  // A plane may run past a stream's end before that is noticed. The odd part staggers the cache sets.
  static constexpr size_t kSpacing = kMaxBodyBytes + kTileCells + 7 * kVectorBytes;

  Scratch memory_{kStreams * kSpacing};
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor_{nullptr, &ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decompressor_{nullptr, &ZSTD_freeDCtx};
};

// A bit for each stream that is not empty. Their zstd frames follow.
using Present = uint16_t;

}  // namespace

EntropyWriter::EntropyWriter(std::span<uint8_t> output) : output_(output) {
  for (size_t stream = 0; stream < kStreams; ++stream)
    next_[stream] = Streams::of_this_thread().start(stream);
}

void EntropyWriter::put_plane(Plane& plane, size_t words) { sort_groups(plane, words, next_); }

uint8_t* EntropyWriter::finish() {
  Streams& streams = Streams::of_this_thread();
  Present present = 0;
  size_t size = sizeof present;
  for (size_t stream = 0; stream < kStreams; ++stream) {
    if (next_[stream] == streams.start(stream)) continue;
    present |= 1U << stream;
    size += streams.compress({streams.start(stream), next_[stream]}, output_.subspan(size));
  }
  store(output_.data(), present);
  return output_.data() + size;
}

EntropyReader::EntropyReader(std::span<const uint8_t> input) : intact_(decompress(input)) {}

bool EntropyReader::decompress(std::span<const uint8_t> input) {
  if (input.size() < sizeof(Present)) return false;
  const unsigned present = load<Present>(input.data());
  input = input.subspan(sizeof(Present));
  Streams& streams = Streams::of_this_thread();
  for (size_t stream = 0; stream < kStreams; ++stream) {
    next_[stream] = end_[stream] = streams.start(stream);
    if ((present >> stream & 1) == 0) continue;
    const size_t frame = ZSTD_findFrameCompressedSize(input.data(), input.size());
    if (ZSTD_isError(frame) != 0) return false;
    const size_t size = streams.decompress(input.first(frame), stream);
    if (ZSTD_isError(size) != 0) return false;
    end_[stream] += size;
    input = input.subspan(frame);
  }
  return input.empty() && present >> kStreams == 0;
}

bool EntropyReader::get_tag(uint8_t& tag) {
  if (!intact_ || next_[0] == end_[0]) return false;
  tag = *next_[0]++;
  return true;
}

bool EntropyReader::get_plane(Plane& plane, size_t words) {
  if (!intact_ || next_[0] + words > end_[0] || !are_widths({next_[0], words})) return false;
  gather_groups(next_, words, plane);
  return std::ranges::equal(next_, end_, std::less_equal());
}

}  // namespace tp::codec
