#include "common/codec/components.hpp"
#include "common/codec/encode.hpp"
#include "common/codec/modelled.hpp"
#include "common/codec/wave_chunk.hpp"
#include "common/codec/wave_shape.hpp"

namespace tp {
namespace codec {
namespace {

// A frame, the coder's states and the quantiser take most of this.
constexpr size_t kLeastLatticeBytes = 80;

Buffer shrink_components(Dtype dtype, const Extent& extent, const Buffer& encoded, TightCoding coding) {
  Buffers parts;
  for (const ByteSpan part : split_components(dtype, encoded.span().subspan(kRawHeaderBytes)))
    parts.push_back(shrink_chunk(scalar_of(dtype), extent, Buffer::borrow(part), coding));
  const Buffer joined = parts.empty() ? encoded : join_components(parts);
  return joined.size() < encoded.size() ? joined : encoded;
}

Buffer shrink_codes(Dtype dtype, const Extent& extent, Buffer shortest, TightCoding coding) {
  const std::span decoded(Workspace::of_this_thread().decoded.as<std::byte>(),
                          cells_in(extent) * size_of(dtype));
  if (!decode_chunk(dtype, extent, shortest.span(), decoded)) return shortest;
  auto header = load<ChunkHeader>(shortest.span().data());
  if (header.method == Method::kIntegers) header.runs = header.escapes = 0;  // The decoder ignores them.
  if (const CodecMode small = mode_for(CodecMode::kSmall, extent);
      std::exchange(header.mode, small) != small) {
    const ByteSpan recoded = with_scalar(dtype, [&]<class T>(T /*zero*/) {
      return with_code<T>(header.method, [&]<class Code>(Code /*zero*/) {
        return write_arrays<Code, Bits<T>>(header, extent);
      });
    });
    if (recoded.size() < shortest.size()) shortest = Buffer::copy_of(recoded);
  }
  if (shortest.size() < kLeastLatticeBytes) return shortest;
  const bool fits_wave = header.cells >= kLeastWaveCells;
  Buffer tight;
  if (coding == TightCoding::kLattice || !fits_wave)
    tight = write_lattice_chunk(dtype, extent, header, decoded);
  // Also for codes that are too wide for the lattice.
  if (tight.empty() && fits_wave) tight = write_wave_chunk(dtype, extent, header, decoded);
  return !tight.empty() && tight.size() < shortest.size() ? tight : shortest;
}

// What `fast` left raw may yet shrink with no loss.
Buffer shrink_raw(Dtype dtype, const Extent& extent, const Buffer& encoded, TightCoding coding) {
  const ByteSpan values = encoded.span().subspan(kRawHeaderBytes);
  if (!is_chunk(dtype, extent, values.size())) return encoded;
  const Buffer small = encode_chunk({.dtype = dtype, .mode = CodecMode::kSmall}, extent, values).bytes;
  return small.size() < encoded.size() ? shrink_chunk(dtype, extent, small, coding) : encoded;
}

}  // namespace
}  // namespace codec

Buffer shrink_chunk(Dtype dtype, const Extent& extent, const Buffer& encoded, TightCoding coding) {
  using codec::Method;
  const auto* bytes = codec::cells_of<uint8_t>(encoded.span());
  if (encoded.size() < codec::kRawHeaderBytes || bytes[0] != codec::kFormatVersion) return encoded;
  const Method method{bytes[1]};
  if (method == Method::kRaw) return codec::shrink_raw(dtype, extent, encoded, coding);
  if (method == Method::kUniform) return encoded;
  const codec::DefaultFloatMode float_mode;
  return method == Method::kComponents && components_of(dtype) > 1
             ? codec::shrink_components(dtype, extent, encoded, coding)
             : codec::shrink_codes(dtype, extent, encoded, coding);
}

}  // namespace tp
