#include "common/codec/token_tables.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace tp::codec {
namespace {

using SlotCounts = std::array<uint32_t, kTokens>;

// 4, 5, 6, 7, 8, 10, 12...
double quarter_octaves(int steps) { return std::ldexp(4 + steps % 4, steps / 4); }

SlotCounts student_slots(Family family, Shape shape) {
  const double scale = quarter_octaves(shape.scale) / 256;
  const auto below = [&](int64_t residual) {
    return student_share((static_cast<double>(residual) - 0.5 + family / 16.0) / scale, shape.tail);
  };
  // The share of the residuals that fold to less than the token's numbers.
  const auto before = [&](uint32_t token) {
    const auto number = static_cast<int64_t>(least_number_of(token));
    return below((number + 1) / 2) - below(-(number / 2));
  };
  SlotCounts slots{};
  double reached = 0;
  for (uint32_t token = 0; token < kTokens; ++token) {
    const double next = before(token + 1);
    slots[token] = 1 + static_cast<uint32_t>(std::max(next - reached, 0.0) * (kSlots - kTokens));
    reached = next;
  }
  return slots;
}

SlotCounts binary_slots(Shape shape) {
  constexpr int kHalf = Shape::kScales / 2;
  const bool ones_are_rare = shape.scale < kHalf;
  const int steps = ones_are_rare ? shape.scale : Shape::kScales - shape.scale;
  const auto rare = static_cast<uint32_t>(std::ceil(quarter_octaves(steps) / 8));
  return ones_are_rare ? SlotCounts{kSlots - rare, rare} : SlotCounts{rare, kSlots - rare};
}

TokenTable make_table(Family family, Shape shape) {
  SlotCounts slots = family == kBinaryFamily ? binary_slots(shape) : student_slots(family, shape);
  *std::ranges::max_element(slots) += kSlots - std::reduce(slots.begin(), slots.end());
  TokenTable table{};
  std::inclusive_scan(slots.begin(), slots.end(), table.starts.begin() + 1);
  std::ranges::transform(slots, table.costs.begin(), cost_of_slots);
  uint8_t token = 0;
  for (uint32_t hint = 0; hint < table.hints.size(); ++hint) {
    while (table.starts[token + 1] <= hint << TokenTable::kHintShift) ++token;
    table.hints[hint] = token;
  }
  return table;
}

}  // namespace

// It is algebraic if the degrees of freedom are even.
double student_share(double x, int tail) {
  constexpr std::array<int, Shape::kTails> kFreedoms{2, 4, 8, 32};
  const int freedom = kFreedoms[tail];
  const double sine = x / std::sqrt(freedom + x * x);
  double sum = 0;
  double term = 0.5;
  for (int j = 1; j <= freedom / 2; ++j) {
    sum += term;
    term = term * (1 - sine * sine) * (2 * j - 1) / (2 * j);
  }
  return sine * sum;
}

// Each squaring gives one more bit of the logarithm.
uint16_t cost_of_slots(uint32_t slots) {
  if (slots == 0) return UINT16_MAX;
  uint64_t logarithm = std::bit_width(slots) - 1;
  uint64_t mantissa = uint64_t{slots} << (30 - logarithm);
  for (uint64_t unit = 1; unit < kCostOfBit; unit *= 2) {
    mantissa = mantissa * mantissa >> 30;
    logarithm = 2 * logarithm + (mantissa >> 31);
    mantissa >>= mantissa >> 31;
  }
  return kSlotBits * kCostOfBit - logarithm;
}

const TokenTable& token_table(Family family, Shape shape) {
  static std::array<std::atomic<const TokenTable*>, (kBinaryFamily + 1) * Shape::kScales * Shape::kTails> all;
  return made_once(all[(family * Shape::kScales + shape.scale) * Shape::kTails + shape.tail],
                   [&] { return make_table(family, shape); });
}

}  // namespace tp::codec
