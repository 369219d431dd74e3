// Numbers of any width, packed from the lowest bit of each byte.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

namespace tp::codec {

// Maps 0, -1, 1, -2... to 0, 1, 2, 3..., modulo 2^32.
constexpr uint32_t fold_sign(uint32_t value) { return value << 1 ^ (0 - (value >> 31)); }
constexpr uint32_t unfold_sign(uint32_t folded) { return folded >> 1 ^ (0 - (folded & 1)); }

class BitWriter {
 public:
  // Takes the low `width` bits, at most 32.
  void put(uint64_t value, unsigned width) {
    held_ |= (value & ((uint64_t{1} << width) - 1)) << count_;
    for (count_ += width; count_ >= 8; count_ -= 8, held_ >>= 8) bytes_.push_back(held_);
  }

  // An Exp-Golomb code, for numbers of about `order` bits and at most 24.
  void put_signed(int32_t value, unsigned order) {
    const uint32_t raised = fold_sign(value) + (1U << order);
    const unsigned width = std::bit_width(raised) - 1;
    put(1U << (width - order), width - order + 1);
    put(raised, width);
  }

  static unsigned signed_width(int32_t value, unsigned order) {
    return 2 * std::bit_width(fold_sign(value) + (1U << order)) - 1 - order;
  }

  // Pads the last byte with zeros.
  std::vector<uint8_t> finish() {
    put(0, 7);
    return std::move(bytes_);
  }

 private:
  std::vector<uint8_t> bytes_;
  uint64_t held_ = 0;
  unsigned count_ = 0;
};

// It cannot fail: zeros follow the input.
class BitReader {
 public:
  explicit BitReader(std::span<const uint8_t> input) : input_(input) {}

  uint32_t get(unsigned width) {
    for (; count_ < width; count_ += 8) {
      if (next_ < input_.size()) held_ |= uint64_t{input_[next_++]} << count_;
    }
    const uint64_t value = held_ & ((uint64_t{1} << width) - 1);
    held_ >>= width;
    count_ -= width;
    return value;
  }

  int32_t get_signed(unsigned order) {
    constexpr unsigned kWidest = 25;
    unsigned width = order;
    while (get(1) == 0 && width < kWidest) ++width;
    return static_cast<int32_t>(unfold_sign(get(width) + (1U << width) - (1U << order)));
  }

  void skip_padding() { get(count_); }

 private:
  std::span<const uint8_t> input_;
  size_t next_ = 0;
  uint64_t held_ = 0;
  unsigned count_ = 0;
};

}  // namespace tp::codec
