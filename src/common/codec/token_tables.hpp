// The fixed distributions that tokens are coded by. They are part of the format, so they are computed with
// IEEE arithmetic and square roots alone.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace tp::codec {

// A number under kPlainTokens is its own token. The token of a larger one tells its top two bits.
constexpr uint32_t kPlainTokens = 32;
constexpr uint32_t kTokens = 86;
constexpr unsigned low_bits_of(uint32_t token) { return (token - kPlainTokens) / 2 + 4; }
constexpr uint64_t least_number_of(uint32_t token) {
  return token < kPlainTokens ? token : uint64_t{2 + token % 2} << low_bits_of(token);
}

constexpr unsigned kSlotBits = 16;
constexpr uint32_t kSlots = 1U << kSlotBits;

// Residuals follow Student's t, rounded to integers. In families 0 to 8 its centre is that many sixteenths
// below zero. The last family has only tokens 0 and 1.
using Family = uint8_t;
constexpr Family kBinaryFamily = 9;

struct Shape {
  static constexpr int kScales = 128;  // Four to an octave.
  static constexpr int kTails = 4;     // From heavy to light.
  int scale = 0;
  int tail = 0;
  bool operator==(const Shape&) const = default;
};

struct TokenTable {
  static constexpr unsigned kHintShift = 8;
  std::array<uint8_t, (kSlots >> kHintShift)> hints;  // The token of every 256th slot.
  std::array<uint32_t, kTokens + 1> starts;           // Each token's first slot.
  std::array<uint16_t, kTokens> costs;                // In kCostOfBit.
};
constexpr uint64_t kCostOfBit = 2048;

// The share of Student's t between 0 and x.
double student_share(double x, int tail);
// Of a token that has that many of kSlots.
uint16_t cost_of_slots(uint32_t slots);

// There is no lock for fork() to copy, and nothing for exit() to destroy under another thread.
template <class T, class Make>
const T& made_once(std::atomic<const T*>& entry, Make make) {
  const T* known = entry.load();
  if (known != nullptr) return *known;
  auto made = std::make_unique<const T>(make());
  return entry.compare_exchange_strong(known, made.get()) ? *made.release() : *known;
}

// Made at first use, and kept. Thread-safe.
const TokenTable& token_table(Family family, Shape shape);

}  // namespace tp::codec
