// Blocks of 512 bytes whose statistics take tens of kilobytes.
#pragma once

#include <numeric>

#include "common/format/chunks.hpp"
#include "common/format/record.hpp"

namespace tp::testing {

inline Declaration with_many_components(uint32_t blocks) {
  const FieldSpec field{.name = "f",
                        .shape = {1, 1, 2 * uint64_t{blocks}},
                        .dtype = with_components(Dtype::kFloat32, kMaxComponents),
                        .blocks = blocks};
  return normalize({{"sim", "0", RunUid{7}}, 0, 1, {field}}).value();
}

inline Record record_of_two_cells(const Declaration& declaration, Slot slot) {
  std::array<float, 2 * kMaxComponents> values{};
  std::iota(values.begin(), values.end(), static_cast<float>(slot));
  const ByteSpan raw = std::as_bytes(std::span(values));
  const Box box{{0, 0, 2 * uint64_t{slot}}, {1, 1, 2}};
  const EncodedChunk encoded = encode_chunk(codec_settings(declaration.fields[0], 0), box.extent, raw);
  const StoredChunk chunk{static_cast<uint32_t>(encoded.bytes.size()), checksum(encoded.bytes.span())};
  return {declaration.id,
          {.slot = slot, .digest = digest_of(raw), .box = box, .stats = encoded.stats, .chunks = {chunk}},
          {encoded.bytes}};
}

}  // namespace tp::testing
