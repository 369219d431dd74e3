#include "common/codec/wave_chunk.hpp"

#include "common/codec/encode.hpp"
#include "common/codec/escapes.hpp"
#include "common/codec/parameters.hpp"
#include "common/codec/plateau.hpp"
#include "common/codec/quantise.hpp"
#include "common/codec/wave.hpp"
#include "common/codec/wide_codes.hpp"

namespace tp::codec {
namespace {

struct WaveChunkMemory {
  Scratch middles{kMaxChunkCells * sizeof(uint16_t)};
  Scratch rests{kMaxChunkBytes};
  GrowingScratch sheet;
  GrowingScratch marked_sheet;
};

constexpr unsigned kShiftBits = 6;
constexpr unsigned kSizeBits = 24;

// The 16 bits of each code that the wave coding takes.
template <class Code>
std::span<uint16_t> middles_of(size_t cells) {
  const Scratch& array =
      sizeof(Code) == 2 ? Workspace::of_this_thread().codes : per_thread<WaveChunkMemory>().middles;
  return {array.as<uint16_t>(), cells};
}

std::span<uint32_t> runs_of_marks(std::span<const uint16_t> codes) {
  const Workspace& space = Workspace::of_this_thread();
  find_code(codes, kEscapeMark, space.bitmap.as<uint64_t>());
  return find_runs(space.bitmap.as<uint64_t>(), codes.size(), space.runs.as<uint32_t>());
}

template <class T, class Code>
Buffer write_wave_as(const ChunkHeader& header, const Extent& extent, ByteSpan decoded) {
  const WaveShape shape(extent);
  const Workspace& space = Workspace::of_this_thread();
  WaveChunkMemory& memory = per_thread<WaveChunkMemory>();
  const std::span codes(space.codes.as<const Code>(), header.cells);
  const std::span middles = middles_of<Code>(header.cells);
  BitWriter bits;
  if constexpr (std::is_floating_point_v<T>) put_quantiser<T>(header, bits);
  unsigned shift = 0;
  if constexpr (sizeof(Code) > 2) {
    shift = take_middles(codes, extent, middles.data());
    bits.put(shift, kShiftBits);
  }
  const bool wraps = needs_16_bits(middles);

  std::span runs(space.runs.as<uint32_t>(), header.runs);
  size_t escapes = header.escapes;
  const auto take_patterns = [&] {
    escapes = take_escapes(runs, decoded, middles.data(), space.patterns.as<Bits<T>>());
  };
  if (std::is_floating_point_v<T> && runs.empty()) {
    runs = plateau_runs(middles, space.bitmap.as<uint64_t>(), space.runs.as<uint32_t>());
    take_patterns();
  }
  auto* sheet = memory.sheet.as<uint16_t>(shape.sheet_cells());
  shape.to_sheet(middles.data(), sheet);
  uint16_t* marked = nullptr;
  if (escapes > 0) {
    fill_runs(runs, kEscapeMark, middles.data());
    marked = memory.marked_sheet.as<uint16_t>(shape.sheet_cells());
    shape.to_sheet(middles.data(), marked);
  }

  std::span<Code> rests(memory.rests.as<Code>(), header.cells);
  if constexpr (sizeof(Code) > 2)
    take_rests(codes, {middles.data(), extent, shift, escapes > 0}, rests.data());
  // A cell whose code happens to be the mark becomes an escape.
  if (escapes > 0 && wraps) {
    runs = runs_of_marks(middles);
    take_patterns();
  }
  Buffer rest_chunk;
  if constexpr (sizeof(Code) > 2) rest_chunk = encode_patterns(sizeof(Code), std::as_bytes(rests));
  const Buffer patterns =
      escapes == 0 ? Buffer()
                   : encode_patterns(sizeof(T), {space.patterns.as<std::byte>(), escapes * sizeof(T)});

  const ByteSpan words = std::as_bytes(write_wave(shape, sheet, marked, wraps, bits));
  const std::vector<uint8_t> parameters = bits.finish();
  BitWriter sizes;
  sizes.put(words.size(), kSizeBits);
  sizes.put(rest_chunk.size(), kSizeBits);
  std::vector<uint8_t> body = sizes.finish();
  body.reserve(body.size() + parameters.size() + rest_chunk.size() + words.size());
  for (const ByteSpan piece : {words, rest_chunk.span(), std::as_bytes(std::span(parameters))})
    body.insert(body.end(), cells_of<uint8_t>(piece), cells_of<uint8_t>(piece) + piece.size());
  return write_frame({Method::kWave,
                      header.cells,
                      hash_of_values(decoded),
                      static_cast<uint32_t>(escapes),
                      body,
                      {},
                      patterns.span()});
}

struct WaveBody {
  BitReader bits;
  std::span<const uint8_t> words;
  std::span<const uint8_t> rests;
};

// Leaves the codes in the workspace, and returns the runs of escapes.
template <class Code>
std::optional<std::span<uint32_t>> read_wave_codes(const Extent& extent, bool has_escapes, WaveBody& body) {
  const WaveShape shape(extent);
  const std::span codes(Workspace::of_this_thread().codes.as<Code>(), cells_in(extent));
  const std::span middles = middles_of<Code>(codes.size());
  const unsigned shift = sizeof(Code) > 2 ? body.bits.get(kShiftBits) : 0;
  auto* sheet = per_thread<WaveChunkMemory>().sheet.as<uint16_t>(shape.sheet_cells());
  read_wave(shape, has_escapes, body.bits, body.words, sheet);
  shape.from_sheet(sheet, middles.data());
  if constexpr (sizeof(Code) > 2) {
    // The rests have format 1, so frames do not nest. Decoding them takes the workspace's codes.
    const std::span rests(per_thread<WaveChunkMemory>().rests.as<Code>(), codes.size());
    if (body.rests.empty() || body.rests[0] != kFormatVersion ||
        !decode_chunk(sizeof(Code) == 4 ? Dtype::kUint32 : Dtype::kUint64, {1, 1, codes.size()},
                      std::as_bytes(body.rests), std::as_writable_bytes(rests)))
      return std::nullopt;
    std::ranges::copy(rests, codes.begin());
    add_middles({middles.data(), extent, shift, has_escapes}, codes);
  }
  return has_escapes ? runs_of_marks(middles) : std::span<uint32_t>();
}

template <std::integral T>
bool read_wave_as(const Extent& extent, const Frame& frame, WaveBody& body, std::span<std::byte> values) {
  if (!read_wave_codes<IntegerCode<T>>(extent, false, body)) return false;
  store_integers<T>({Workspace::of_this_thread().codes.as<IntegerCode<T>>(), frame.cells}, values.data());
  return true;
}

template <std::floating_point T>
bool read_wave_as(const Extent& extent, const Frame& frame, WaveBody& body, std::span<std::byte> values) {
  const Quantiser<T> quantiser = get_quantiser<T>(body.bits);
  return with_code<T>(quantiser.method, [&]<class Code>(Code /*zero*/) {
    const auto runs = read_wave_codes<Code>(extent, frame.escapes > 0, body);
    return runs && values_of_arrays<Code>(quantiser, *runs, frame.escapes, values);
  });
}

}  // namespace

Buffer write_wave_chunk(Dtype dtype, const Extent& extent, const ChunkHeader& header, ByteSpan decoded) {
  return with_scalar(dtype, [&]<class T>(T /*zero*/) {
    return with_code<T>(header.method, [&]<class Code>(Code /*zero*/) {
      return write_wave_as<T, Code>(header, extent, decoded);
    });
  });
}

bool read_wave_chunk(Dtype dtype, const Extent& extent, const Frame& frame, std::span<std::byte> values) {
  BitReader sizes(frame.body);
  const size_t words = sizes.get(kSizeBits);
  const size_t rests = sizes.get(kSizeBits);
  const std::span pieces = frame.body.subspan(2 * kSizeBits / 8);
  if (words + rests > pieces.size()) return false;
  WaveBody body{BitReader(pieces.subspan(words + rests)), pieces.first(words), pieces.subspan(words, rests)};
  return with_scalar(dtype,
                     [&]<class T>(T /*zero*/) { return read_wave_as<T>(extent, frame, body, values); });
}

}  // namespace tp::codec
