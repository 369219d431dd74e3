// The parts of the encoder that recoding needs too.
#pragma once

#include "common/codec/bit_planes.hpp"
#include "common/codec/chunk_format.hpp"
#include "common/codec/entropy.hpp"
#include "common/codec/escapes.hpp"
#include "common/codec/integers.hpp"
#include "common/codec/quantise.hpp"

namespace tp::codec {

// The mode of a chunk's integer arrays.
inline CodecMode mode_for(CodecMode wanted, const Extent& extent) {
  constexpr size_t kLeastSmallCells = 2048;  // Below this, zstd's frames and tables cost more than they save.
  return cells_in(extent) < kLeastSmallCells ? CodecMode::kFast : std::min(wanted, CodecMode::kSmall);
}

// Makes a chunk of the header and the workspace's three arrays. It stays in the workspace.
template <class Code, class Pattern>
ByteSpan write_arrays(const ChunkHeader& header, const Extent& extent) {
  constexpr Search kFastSearch{.section_cells = 16 * kTileCells, .sample_one_in = 64};
  constexpr Search kSmallSearch{.section_cells = 4 * kTileCells, .sample_one_in = 16};
  const Workspace& space = Workspace::of_this_thread();
  auto* output = space.output.as<uint8_t>();
  store(output, header);
  const auto write = [&](PlaneWriter&& writer, Search search) {
    write_integers<Code>({space.codes.as<Code>(), header.cells}, Strides::of(extent), search, writer);
    write_integers<uint32_t>({space.runs.as<uint32_t>(), header.runs}, kRunStrides, search, writer);
    write_integers<Pattern>({space.patterns.as<Pattern>(), header.escapes}, kPatternStrides, search, writer);
    return writer.finish();
  };
  uint8_t* body = output + sizeof(ChunkHeader);
  uint8_t* end = header.mode == CodecMode::kSmall ? write(EntropyWriter({body, kMaxBodyBytes}), kSmallSearch)
                                                  : write(BitPlaneWriter(body), kFastSearch);
  return std::as_bytes(std::span(output, end));
}

// Decodes the workspace's codes and patterns. False if the runs do not fit.
template <class Code, class T>
bool values_of_arrays(const Quantiser<T>& quantiser, std::span<const uint32_t> runs, size_t escapes,
                      std::span<std::byte> values) {
  const Workspace& space = Workspace::of_this_thread();
  dequantise(quantiser, space.codes.as<Code>(), values);
  return restore_escapes<Bits<T>>(runs, {space.patterns.as<Bits<T>>(), escapes}, values);
}

// The escapes of a modelled chunk, as a chunk of one row of unsigned integers.
Buffer encode_patterns(size_t pattern_bytes, ByteSpan patterns);

}  // namespace tp::codec
