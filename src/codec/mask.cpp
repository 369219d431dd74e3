#include "codec/mask.hpp"

#include "codec/tokens.hpp"

namespace tp::codec {
namespace {

// The lowest bit of a context is the cell before, which mostly decides the table.
constexpr std::array kMaskFamilies{kBinaryFamily, kBinaryFamily};
constexpr Contexts kMaskContexts{512, kMaskFamilies};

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
}

}  // namespace

std::vector<uint8_t> write_mask(const Extent& extent, const uint8_t* mask) {
  TokenWriter writer;
  const size_t length = extent[2];
  std::vector<uint8_t> around(length);
  for (const uint8_t* row = mask; row < mask + cells_in(extent); row += length) {
    look_around(extent, row, around.data());
    Symbol* symbols = writer.next();
    for (size_t x = 0; x < length; ++x) symbols[x] = (2 * around[x] + *(row + x - 1)) * kTokens + row[x];
    writer.advance(length);
  }
  return writer.finish(kMaskContexts);
}

void read_mask(const Extent& extent, std::span<const uint8_t> stream, uint8_t* mask) {
  TokenReader reader(stream, kMaskContexts);
  const size_t length = extent[2];
  std::vector<uint8_t> around(length);
  uint32_t last = 0;
  for (uint8_t* row = mask; row < mask + cells_in(extent); row += length) {
    look_around(extent, row, around.data());
    uint8_t* cell = row;
    for (const uint8_t others : around) *cell++ = last = reader.number(2 * others + last);
  }
}

}  // namespace tp::codec
