// The distributions that the wave coding's tokens and marks are coded by. A chunk picks one for each context,
// from a fixed set that is part of the format.
#pragma once

#include "common/codec/bit_stream.hpp"
#include "common/codec/cells.hpp"

namespace tp::codec {

constexpr int kWaveSlotBits = 14;
constexpr uint16_t kWaveSlots = 1U << kWaveSlotBits;

// A context is a *level*: half an octave of the mean error nearby. The lowest levels are split in four, by
// the prediction's distance from an integer. In the others a number loses its low bits, as plain bits.
constexpr size_t kWaveContexts = 64;
constexpr uint16_t kIdleContext =
    63;  // Of a lane with no number. No level is this high, and token 0 has all slots.
constexpr uint16_t kSplitLevels = 11;
constexpr uint16_t kSplitContexts = 4 * kSplitLevels;

// What is left is a token, with more plain bits if it is large. The last token stands for any number.
constexpr size_t kWaveTokens = 16;
using TokenBytes = std::array<uint8_t, kWaveTokens>;
inline constexpr TokenBytes kLeastOfToken{0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 16, 24, 32, 64, 0};
inline constexpr TokenBytes kPlainBitsOfToken{0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 3, 3, 5, 8, 16};
constexpr uint16_t kLeastOfLastToken = 320;

// Whether a cell is an escape is its *mark*, whose context is the marks of nine neighbours.
constexpr size_t kMarkContexts = 512;

struct WaveCounts {
  std::array<std::array<uint32_t, kWaveTokens>, kWaveContexts> tokens{};
  std::array<uint32_t, 2 * kMarkContexts> marks{};  // Of coded cells by context, and then of escapes.
};

struct alignas(kVectorBytes) WaveTables {
  // Where each token's slots end, which is where the next one's start. The two orders suit different
  // instruction sets.
  std::array<std::array<uint16_t, kWaveTokens>, kWaveContexts> by_context{};
  std::array<std::array<uint16_t, kWaveContexts>, kWaveTokens> by_token{};
  // The first slot of an escape's mark.
  std::array<uint16_t, kMarkContexts> escapes{};
};

WaveTables choose_wave_tables(const WaveCounts& counts, bool has_escapes, BitWriter& bits);
WaveTables read_wave_tables(bool has_escapes, BitReader& bits);

}  // namespace tp::codec
