// Long arrays of plain structs inside a partial result: their bytes, in one zstd frame with a checksum.
#pragma once

#include <bit>
#include <type_traits>
#include <vector>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp::analysis {

static_assert(std::endian::native == std::endian::little, "partial results hold little-endian structs");

// zstd's levels. kLeast is little more than a copy with a checksum, for bytes that would hardly shrink.
enum class Effort : int16_t { kLeast = -2000, kUsual = 1 };

std::string compress(ByteSpan bytes, Effort effort = Effort::kUsual);
// kCorrupt if the frame does not say, or holds more than `max_bytes`.
Result<size_t> decompressed_size(std::string_view frame, size_t max_bytes);
Result<> decompress(std::string_view frame, std::span<std::byte> bytes);

template <class T>
requires std::has_unique_object_representations_v<T> std::string pack_array(const std::vector<T>& items) {
  return compress(std::as_bytes(std::span(items)));
}

template <class T>
Result<std::vector<T>> unpack_array(std::string_view frame, size_t max_bytes) {
  const Result<size_t> size = decompressed_size(frame, max_bytes);
  if (!size) return fail(size.error());
  std::vector<T> items(*size / sizeof(T));
  return decompress(frame, std::as_writable_bytes(std::span(items))).map([&] { return std::move(items); });
}

}  // namespace tp::analysis
