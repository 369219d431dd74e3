// The entropy coder of the modelled codings: rANS over tokens, each in a context that has one of the fixed
// tables. A stream also carries plain bits, for parameters and for the low bits of large numbers.
#pragma once

#include "common/codec/bit_stream.hpp"
#include "common/codec/cells.hpp"
#include "common/codec/codec.hpp"
#include "common/codec/token_tables.hpp"

namespace tp::codec {

// context * kTokens + token.
using Symbol = uint16_t;
constexpr size_t kMaxContexts = 514;
constexpr size_t kMaxStreamSymbols = kMaxChunkCells + kMaxChunkCells / 8;  // A mask has some for its groups.

struct Contexts {
  size_t count = 0;
  // The contexts take these in turn. A table is described by how it differs from the last of its turn.
  std::span<const Family> families;
};

// Tokens take the states in turn, so that the processor can work on several at once.
constexpr size_t kStates = 8;
constexpr size_t kStateBytes = 5;
constexpr uint64_t kLeastState = uint64_t{1} << 24;
constexpr size_t kLeastStreamBytes = sizeof(uint16_t) + kStates * kStateBytes;

// A thread can use one at a time.
class TokenWriter {
 public:
  TokenWriter();

  BitWriter& bits() { return bits_; }

  // Writes the low bits of a large number, so call it in the order of the symbols.
  uint32_t token_of(uint32_t number) {
    if (number < kPlainTokens) return number;
    const unsigned low_bits = std::bit_width(number) - 2;
    bits_.put(number, low_bits);
    return kPlainTokens + 2 * (low_bits - low_bits_of(kPlainTokens)) + (number >> low_bits & 1);
  }

  // Where the next symbols go. A vector may be stored past the last.
  [[nodiscard]] Symbol* next() const { return next_; }
  // Takes `count` symbols from there, but for those whose byte in `skipped`, if given, is 1.
  void advance(size_t count, const uint8_t* skipped = nullptr);

  std::vector<uint8_t> finish(const Contexts& contexts);

 private:
  BitWriter bits_;
  Symbol* next_;
};

// It cannot fail: any kLeastStreamBytes or more give any number of tokens, each in bounded time.
class TokenReader {
 public:
  TokenReader(std::span<const uint8_t> stream, const Contexts& contexts);

  BitReader& bits() { return bits_; }

  [[gnu::always_inline]] uint32_t number(size_t context) {
    const TokenTable& table = *tables_[context];
    uint64_t& held = states_[turn_++ % kStates];
    const uint32_t slot = held % kSlots;
    size_t token = table.hints[slot >> TokenTable::kHintShift];
    while (table.starts[token + 1] <= slot) ++token;
    const uint32_t start = table.starts[token];
    const uint64_t state = (table.starts[token + 1] - start) * (held >> kSlotBits) + (slot - start);
    // No branch, which would often be guessed wrong.
    const uint64_t refills = (state - kLeastState) >> 63;
    held = state << 16 * refills | (load<uint16_t>(word_) & (0 - refills));
    if (word_ > stream_ + 1) [[likely]]
      word_ -= 2 * refills;
    if (token < kPlainTokens) [[likely]]
      return token;
    return least_number_of(token) + bits_.get(low_bits_of(token));
  }

 private:
  BitReader bits_;
  std::array<uint64_t, kStates> states_{};
  uint16_t turn_ = 0;
  const uint8_t* stream_;
  const uint8_t* word_;  // Words are read from the end of the stream, and bits from its start.
  std::array<const TokenTable*, kMaxContexts> tables_{};
};

}  // namespace tp::codec
