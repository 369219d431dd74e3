#include "common/codec/mask.hpp"

#include "common/codec/tokens.hpp"

namespace tp::codec {
namespace {

// The lowest bit of a context is the cell before, which mostly decides the table.
constexpr std::array kMaskFamilies{kBinaryFamily, kBinaryFamily};
// Where all neighbours of a group of cells agree, one token tells whether any of the group differs from them.
constexpr size_t kMaskGroup = sizeof(uint64_t);
constexpr size_t kCalmContext = 512;
constexpr Contexts kMaskContexts{kCalmContext + 2, kMaskFamilies};

// The other eight bits, for the row at `at`.
void look_around(const Extent& extent, const uint8_t* at, uint8_t* __restrict around) {
  const size_t length = extent[2];
  const uint8_t* north = at - length;
  const uint8_t* back = at - length * std::max<size_t>(extent[0] > 1 ? extent[1] : 0, 2);
  const auto ahead = [&](size_t x) { return north[x + 1] + 2 * back[x + 1]; };
  for (size_t x = 0; x < length; ++x) {
    around[x] = 4 * *(north + x - 1) + 8 * *(back + x - 1) + 16 * *(back + x - length) +
                32 * back[x + length] + 64 * north[x] + 128 * back[x];
  }
  for (size_t x = 0; x + 1 < length; ++x) around[x] += ahead(x);
  if (length > 1) around[length - 1] += ahead(length - 2);
}

bool is_group_of(uint8_t byte, const uint8_t* group) {
  return load<uint64_t>(group) == byte * (UINT64_MAX / 255);
}

bool is_calm(std::span<const uint8_t> around, size_t x, uint8_t last) {
  return x + kMaskGroup <= around.size() && is_group_of(255 * last, &around[x]);
}

}  // namespace

std::vector<uint8_t> write_mask(const Extent& extent, const uint8_t* mask) {
  TokenWriter writer;
  const size_t length = extent[2];
  std::vector<uint8_t> around(length);
  for (const uint8_t* row = mask; row < mask + cells_in(extent); row += length) {
    look_around(extent, row, around.data());
    Symbol* symbols = writer.next();
    for (size_t group = 0; group < length; group += kMaskGroup) {
      if (const uint8_t last = *(row + group - 1); is_calm(around, group, last)) {
        const bool differs = !is_group_of(last, row + group);
        *symbols++ = (kCalmContext + last) * kTokens + (differs ? 1 : 0);
        if (!differs) continue;
      }
      for (size_t x = group; x < std::min(group + kMaskGroup, length); ++x)
        *symbols++ = (2 * around[x] + *(row + x - 1)) * kTokens + row[x];
    }
    writer.advance(symbols - writer.next());
  }
  return writer.finish(kMaskContexts);
}

void read_mask(const Extent& extent, std::span<const uint8_t> stream, uint8_t* mask) {
  TokenReader reader(stream, kMaskContexts);
  const size_t length = extent[2];
  std::vector<uint8_t> around(length);
  uint8_t last = 0;
  for (uint8_t* row = mask; row < mask + cells_in(extent); row += length) {
    look_around(extent, row, around.data());
    for (size_t group = 0; group < length; group += kMaskGroup) {
      if (is_calm(around, group, last) && reader.number(kCalmContext + last) == 0) {
        std::fill_n(row + group, kMaskGroup, last);
        continue;
      }
      for (size_t x = group; x < std::min(group + kMaskGroup, length); ++x)
        row[x] = last = reader.number(2 * around[x] + last);
    }
  }
}

}  // namespace tp::codec
