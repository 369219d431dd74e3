// The units that the codec's loops work in, and the memory that they work on.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>

#include "common/base/buffer.hpp"

namespace tp::codec {

constexpr size_t kGroupCells = 32;   // Share one bit width.
constexpr size_t kWordCells = 64;    // Share one word of a bitmap. Vector loops take this many at a time.
constexpr size_t kTileCells = 4096;  // Pass through several loops while they stay in the first-level cache.
constexpr size_t kVectorBytes = 64;

constexpr size_t divide_up(size_t count, size_t unit) { return (count + unit - 1) / unit; }
constexpr size_t round_up(size_t count, size_t unit) { return divide_up(count, unit) * unit; }

// A share of 2^16 for each sample. Steps of the golden ratio do not fall in with an array's rows.
constexpr size_t golden_step(size_t sample) { return sample * 40503 & 0xFFFF; }

// `bytes` need not be aligned, so cells must be reached through memcpy or unaligned vector loads.
template <class T>
const T* cells_of(ByteSpan bytes) {
  return reinterpret_cast<const T*>(bytes.data());
}

template <class T>
T load(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

// The cells after the last whole word, followed by `padding`.
template <class T>
std::array<T, kWordCells> last_word(ByteSpan values, T padding) {
  std::array<T, kWordCells> word;
  word.fill(padding);
  const ByteSpan rest = values.last(values.size() % sizeof word);
  std::memcpy(word.data(), rest.data(), rest.size());
  return word;
}

}  // namespace tp::codec
