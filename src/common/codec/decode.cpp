#include "common/codec/bit_planes.hpp"
#include "common/codec/chunk_format.hpp"
#include "common/codec/components.hpp"
#include "common/codec/entropy.hpp"
#include "common/codec/escapes.hpp"
#include "common/codec/integers.hpp"
#include "common/codec/modelled.hpp"
#include "common/codec/quantise.hpp"

namespace tp {
namespace codec {
namespace {

template <class T, class Code>
bool decode_as(const ChunkHeader& header, const Extent& extent, PlaneReader& reader,
               std::span<std::byte> values, bool skims) {
  if (header.shift > kMantissaBits<T>) return false;
  const Quantiser<T> quantiser = quantiser_of<T>(header);
  const Workspace& space = Workspace::of_this_thread();
  const std::span codes(space.codes.as<Code>(), header.cells);
  const std::span runs(space.runs.as<uint32_t>(), header.runs);
  const std::span patterns(space.patterns.as<Bits<T>>(), header.escapes);
  const auto to_values = [&](size_t first, size_t count) {
    dequantise(quantiser, &codes[first], values.subspan(first * sizeof(T), count * sizeof(T)));
  };
  const auto leave = [](size_t /*first*/, size_t /*count*/) {};
  return read_integers(reader, Strides::of(extent), codes, to_values, skims) &&
         read_integers(reader, kRunStrides, runs, leave) &&
         read_integers(reader, kPatternStrides, patterns, leave) && reader.at_end() &&
         restore_escapes<Bits<T>>(runs, patterns, values);
}

template <std::integral T>
bool decode_with(const ChunkHeader& header, const Extent& extent, PlaneReader& reader,
                 std::span<std::byte> values, bool skims) {
  const std::span codes(Workspace::of_this_thread().codes.as<IntegerCode<T>>(), header.cells);
  const auto to_values = [codes, cells = values.data()](size_t first, size_t count) {
    store_integers<T>(codes.subspan(first, count), cells + first * sizeof(T));
  };
  return header.method == Method::kIntegers &&
         read_integers(reader, Strides::of(extent), codes, to_values, skims) && reader.at_end();
}

template <std::floating_point T>
bool decode_with(const ChunkHeader& header, const Extent& extent, PlaneReader& reader,
                 std::span<std::byte> values, bool skims) {
  if (header.method > Method::kMantissa) return false;
  return with_code<T>(header.method, [&]<class Code>(Code /*zero*/) {
    return decode_as<T, Code>(header, extent, reader, values, skims);
  });
}

// Fills `values` with copies of `bytes`.
void repeat(std::span<const uint8_t> bytes, std::span<std::byte> values) {
  std::memcpy(values.data(), bytes.data(), bytes.size());
  for (size_t done = bytes.size(); done < values.size(); done *= 2) {
    std::memcpy(&values[done], values.data(), std::min(done, values.size() - done));
  }
}

bool decode(Dtype dtype, const Extent& extent, std::span<const uint8_t> encoded, std::span<std::byte> values,
            bool skims) {
  if (encoded[0] != kFormatVersion) return read_modelled(dtype, extent, encoded, values, skims);
  const auto verbatim = encoded.subspan(kRawHeaderBytes);
  if (const Method method{encoded[1]}; method == Method::kRaw || method == Method::kUniform) {
    if (verbatim.size() != (method == Method::kRaw ? values.size() : size_of(dtype))) return false;
    if (!skims) repeat(verbatim, values);
    return true;
  }
  if (components_of(dtype) > 1) {
    return Method{encoded[1]} == Method::kComponents &&
           decode_components(dtype, extent, std::as_bytes(verbatim), values, skims);
  }
  if (encoded.size() < sizeof(ChunkHeader)) return false;
  const auto header = load<ChunkHeader>(encoded.data());
  if (header.mode > CodecMode::kSmall || header.cells != cells_in(extent) || header.escapes > header.cells ||
      header.runs > header.cells + 1) {
    return false;
  }
  const auto read = [&](PlaneReader&& reader) {
    return with_scalar(
        dtype, [&]<class T>(T /*zero*/) { return decode_with<T>(header, extent, reader, values, skims); });
  };
  const auto body = encoded.subspan(sizeof header);
  return header.mode == CodecMode::kSmall ? read(EntropyReader(body)) : read(BitPlaneReader(body));
}

Result<> read_chunk(Dtype dtype, const Extent& extent, ByteSpan encoded, std::span<std::byte> values,
                    bool skims) {
  if (!is_chunk(dtype, extent, values.size())) {
    return fail(Code::kCorrupt, "{}x{}x{} {} cells are not a chunk of {} bytes", extent[0], extent[1],
                extent[2], name_of(dtype), values.size());
  }
  const std::span bytes(cells_of<uint8_t>(encoded), encoded.size());
  if (bytes.size() < kRawHeaderBytes) return fail(Code::kCorrupt, "an encoded chunk is cut short");
  if (bytes[0] < kFormatVersion || bytes[0] > kWaveVersion) {
    return fail(Code::kCorrupt, "a chunk has codec format {}, and this build reads formats up to {}",
                bytes[0], kWaveVersion);
  }
  const DefaultFloatMode float_mode;
  if (!decode(dtype, extent, bytes, values, skims))
    return fail(Code::kCorrupt, "an encoded chunk is damaged");
  return {};
}

}  // namespace
}  // namespace codec

Result<> decode_chunk(Dtype dtype, const Extent& extent, ByteSpan encoded, std::span<std::byte> values) {
  return codec::read_chunk(dtype, extent, encoded, values, false);
}

Result<> check_chunk(Dtype dtype, const Extent& extent, ByteSpan encoded) {
  auto* scratch = codec::Workspace::of_this_thread().decoded.as<std::byte>();  // For the escapes.
  const size_t size = std::min<uint64_t>(cells_in(extent) * size_of(dtype), kMaxChunkBytes);
  return codec::read_chunk(dtype, extent, encoded, {scratch, size}, true);
}

}  // namespace tp
