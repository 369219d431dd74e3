#include "common/codec/encode.hpp"

#include "common/codec/components.hpp"
#include "common/codec/escapes.hpp"
#include "common/codec/levels.hpp"
#include "common/codec/modelled.hpp"
#include "common/codec/wave_chunk.hpp"
#include "common/codec/wave_shape.hpp"

namespace tp {
namespace codec {
namespace {

struct Attempt {
  ByteSpan bytes;  // In the thread's workspace.
  size_t escapes = 0;
};

// Fills the workspace's arrays.
template <class T, class Code>
ChunkHeader make_arrays(const Quantiser<T>& quantiser, CodecMode mode, const Extent& extent,
                        ByteSpan values) {
  const Workspace& space = Workspace::of_this_thread();
  const std::span codes(space.codes.as<Code>(), cells_in(extent));
  quantise(quantiser, values, codes.data(), space.bitmap.as<uint64_t>());
  const auto runs = find_runs(space.bitmap.as<uint64_t>(), codes.size(), space.runs.as<uint32_t>());
  auto* taken = space.patterns.as<Bits<T>>();
  const std::span patterns(taken, take_escapes(runs, values, codes.data(), taken));

  return {.method = quantiser.method,
          .mode = mode,
          .shift = quantiser.shift,
          .runs = static_cast<uint32_t>(runs.size()),
          .step_bits = std::bit_cast<Bits<T>>(quantiser.step),
          .base = quantiser.base,
          .escapes = static_cast<uint32_t>(patterns.size()),
          .cells = static_cast<uint32_t>(codes.size())};
}

template <class T>
Attempt encode_with(const Quantiser<T>& quantiser, CodecMode mode, const Extent& extent, ByteSpan values) {
  return with_code<T>(quantiser.method, [&]<class Code>(Code /*zero*/) {
    const ChunkHeader header = make_arrays<T, Code>(quantiser, mode, extent, values);
    return Attempt{write_arrays<Code, Bits<T>>(header, extent), header.escapes};
  });
}

Buffer verbatim(Method method, ByteSpan bytes) {
  const FreshBuffer chunk(kRawHeaderBytes + bytes.size());
  const ChunkHeader header{.method = method};
  std::memcpy(chunk.bytes.data(), &header, kRawHeaderBytes);
  std::memcpy(&chunk.bytes[kRawHeaderBytes], bytes.data(), bytes.size());
  return chunk.buffer;
}

// Copies out the encoding, or the raw values if they are no longer.
Buffer keep(ByteSpan encoded, ByteSpan values) {
  return encoded.size() < kRawHeaderBytes + values.size() ? Buffer::copy_of(encoded)
                                                          : verbatim(Method::kRaw, values);
}

bool is_uniform(ByteSpan values, size_t cell_bytes) {
  return std::memcmp(values.data(), values.data() + cell_bytes, values.size() - cell_bytes) == 0;
}

// Land, or fluid still at rest.
template <class T>
EncodedChunk encode_uniform(ByteSpan cell, size_t copies, T fill) {
  Stats stats = measure(cell, fill, survey(cell, fill));
  for (uint64_t* count : {&stats.count, &stats.nan_count, &stats.inf_count, &stats.fill_count})
    *count *= copies;
  for (uint64_t& count : stats.histogram.counts) count *= copies;
  return {verbatim(Method::kUniform, cell), std::move(stats)};
}

// `interpolated` may be empty. If it is well ahead of `small`, the lattice seldom beats it.
Buffer best_of(Dtype dtype, const Extent& extent, const Buffer& small, const Buffer& interpolated) {
  if (!interpolated.empty() && interpolated.size() < small.size() / 4 * 3) return interpolated;
  const Buffer shrunk = shrink_chunk(dtype, extent, small, TightCoding::kLattice);
  return !interpolated.empty() && interpolated.size() < shrunk.size() ? interpolated : shrunk;
}

// A bound near the spacing of the floats sends many valid cells to the escapes; lossless may then do better.
template <class T>
bool has_many_valid_escapes(size_t escapes, const Extent& extent, const Survey<T>& found) {
  return escapes - (cells_in(extent) - found.valid) > found.valid / 8;
}

// Most chunks need no other coding on their way to the wave coding. Empty for the others.
template <class T>
Buffer straight_to_wave(const CodecSettings& settings, const Quantiser<T>& quantiser, const Survey<T>& found,
                        const Extent& extent, ByteSpan values) {
  if (quantiser.method != Method::kNarrowGrid || cells_in(extent) < kLeastWaveCells) return {};
  const ChunkHeader header = make_arrays<T, uint16_t>(quantiser, CodecMode::kFast, extent, values);
  if (has_many_valid_escapes(header.escapes, extent, found)) return {};
  const Workspace& space = Workspace::of_this_thread();
  const std::span decoded(space.decoded.as<std::byte>(), values.size());
  values_of_arrays<uint16_t>(quantiser, {space.runs.as<uint32_t>(), header.runs}, header.escapes, decoded);
  const Buffer wave = write_wave_chunk(settings.dtype, extent, header, decoded);
  // In a chunk that is all but constant, the coders' states outweigh the cells.
  constexpr size_t kMostlyStates = 512;
  if (wave.size() > kMostlyStates) return wave.size() < values.size() ? wave : Buffer();
  const ByteSpan small = encode_with(quantiser, CodecMode::kSmall, extent, values).bytes;
  return small.size() < wave.size() ? Buffer::copy_of(small) : wave;
}

template <class T>
EncodedChunk encode_floats(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  const T fill = fill_as<T>(settings.fill_value);
  if (is_uniform(values, sizeof(T))) {
    return encode_uniform(values.first(sizeof(T)), cells_in(extent), fill);
  }
  const Survey<T> found = survey(values, fill);
  EncodedChunk chunk{.stats = measure(values, fill, found)};
  const CodecMode mode = mode_for(settings.mode, extent);
  const Quantiser<T> quantiser = choose_quantiser(settings, fill, found);
  if (settings.mode == CodecMode::kWave) {
    chunk.bytes = straight_to_wave(settings, quantiser, found, extent, values);
    if (!chunk.bytes.empty()) return chunk;
  }
  const Attempt first = encode_with(quantiser, mode, extent, values);
  chunk.bytes = keep(first.bytes, values);
  Buffer interpolated;
  if (settings.mode == CodecMode::kBest && quantiser.method != Method::kMantissa)
    interpolated =
        write_interpolated_chunk(quantiser, found, extent, load<ChunkHeader>(first.bytes.data()), values);

  if (has_many_valid_escapes(first.escapes, extent, found)) {
    const Attempt exact = encode_with(lossless_quantiser(fill, found), mode, extent, values);
    if (exact.bytes.size() < chunk.bytes.size()) chunk.bytes = keep(exact.bytes, values);
  }
  if (settings.mode == CodecMode::kBest)
    chunk.bytes = best_of(settings.dtype, extent, chunk.bytes, interpolated);
  if (settings.mode == CodecMode::kWave) chunk.bytes = shrink_chunk(settings.dtype, extent, chunk.bytes);
  return chunk;
}

Stats measure_levels(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  const std::span levels(Workspace::of_this_thread().levels.as<double>(), cells_in(extent));
  const size_t filled = find_levels(settings.dtype, settings.fill_value, values, levels);
  const auto none = fill_as<double>(std::nullopt);
  Stats stats = measure(std::as_bytes(levels), none, survey(std::as_bytes(levels), none));
  stats.nan_count -= filled;
  stats.fill_count = filled;
  return stats;
}

template <class T>
Buffer encode_integers(CodecMode mode, const Extent& extent, ByteSpan values) {
  if (is_uniform(values, sizeof(T))) return verbatim(Method::kUniform, values.first(sizeof(T)));
  using Code = IntegerCode<T>;
  const std::span codes(Workspace::of_this_thread().codes.as<Code>(), cells_in(extent));
  const T* cells = cells_of<T>(values);
  // NOLINTNEXTLINE(bugprone-signed-char-misuse,cert-str34-c): extending the sign keeps -1 next to 0.
  for (size_t i = 0; i < codes.size(); ++i) codes[i] = static_cast<Code>(load<T>(cells + i));
  const ChunkHeader header{
      .method = Method::kIntegers, .mode = mode, .cells = static_cast<uint32_t>(codes.size())};
  return keep(write_arrays<Code, Bits<T>>(header, extent), values);
}

// Each part was measured by itself. But a complex value with the fill value in only one part is data.
template <class T>
void count_half_filled(const CodecSettings& settings, ByteSpan values, Stats& stats) {
  const T fill = fill_as<T>(settings.fill_value);
  const T* const parts = cells_of<T>(values);
  for (size_t component = 0; component < stats.components(); ++component) {
    size_t count = 0;
    for (size_t at = component; at < values.size() / sizeof(T); at += stats.components())
      count += load<T>(parts + at) == fill && load<T>(parts + (at ^ 1U)) != fill ? 1 : 0;
    if (count == 0) continue;
    const Stats valid =
        encode_uniform(std::as_bytes(std::span(&fill, 1)), count, fill_as<T>(std::nullopt)).stats;
    for (Stats* figures : {&stats, &stats.parts[component]}) {
      std::vector<Stats> own_parts = std::exchange(figures->parts, {});
      figures->fill_count -= count;
      figures->merge(valid);
      figures->parts = std::move(own_parts);
    }
  }
}

// Not inlined, so that no arithmetic moves out from under the caller's DefaultFloatMode.
[[gnu::noinline]] EncodedChunk encode(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  if (components_of(settings.dtype) > 1) {
    EncodedChunk chunk = encode_components(settings, extent, values);
    if (chunk.bytes.size() > kRawHeaderBytes + values.size()) chunk.bytes = verbatim(Method::kRaw, values);
    chunk.stats.parts.push_back(measure_levels(settings, extent, values));
    if (is_complex(settings.dtype) && chunk.stats.fill_count > 0)
      (scalar_of(settings.dtype) == Dtype::kFloat32
           ? count_half_filled<float>
           : count_half_filled<double>)(settings, values, chunk.stats);
    return chunk;
  }
  return with_scalar(settings.dtype, [&]<class T>(T /*zero*/) -> EncodedChunk {
    if constexpr (std::is_integral_v<T>) {
      const Buffer bytes = encode_integers<T>(mode_for(settings.mode, extent), extent, values);
      const TightCoding coding =
          settings.mode == CodecMode::kBest ? TightCoding::kLattice : TightCoding::kWave;
      return {settings.mode > CodecMode::kSmall ? shrink_chunk(settings.dtype, extent, bytes, coding) : bytes,
              measure_levels(settings, extent, values)};
    } else {
      return encode_floats<T>(settings, extent, values);
    }
  });
}

}  // namespace

Buffer encode_patterns(size_t pattern_bytes, ByteSpan patterns) {
  const Extent extent{1, 1, patterns.size() / pattern_bytes};
  return (pattern_bytes == 4
              ? encode_integers<uint32_t>
              : encode_integers<uint64_t>)(mode_for(CodecMode::kSmall, extent), extent, patterns);
}

}  // namespace codec

EncodedChunk encode_chunk(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  invariant(codec::is_chunk(settings.dtype, extent, values.size()),
            "the values are not a chunk of that extent");
  const codec::DefaultFloatMode float_mode;
  return codec::encode(settings, extent, values);
}

}  // namespace tp
