#include "common/codec/wide_codes.hpp"

#include "common/codec/lorenzo.hpp"
#include "common/codec/wave_weights.hpp"

namespace tp::codec {
namespace {

// Nine cells in ten then differ from their neighbours by at most an eighth of what a middle can tell.
template <class Code>
unsigned shift_for(std::span<const Code> codes, const Extent& extent) {
  constexpr int kUsualBits = 12;
  const Strides strides = Strides::of(extent);
  const size_t first = strides.cells[strides.count - 1];
  std::array<int, 256> widths{};
  for (size_t sample = 0; sample < widths.size(); ++sample) {
    const size_t at = first + (golden_step(sample) * (codes.size() - first) >> 16);
    for (const size_t stride : std::span(strides.cells).first(strides.count)) {
      const Code step = codes[at] - codes[at - stride];
      widths[sample] = std::max<int>(widths[sample], std::bit_width(std::min<Code>(step, 0 - step)));
    }
  }
  const auto usual = widths.begin() + widths.size() * 9 / 10;
  std::ranges::nth_element(widths, usual);
  return std::clamp<int>(*usual - kUsualBits, 0, 8 * sizeof(Code) - 16);
}

// `code_at(cell, guess)` returns the cell's code.
template <class Code, class CodeAt>
void follow_middles(const Middles middles, CodeAt code_at) {
  const unsigned shift = middles.shift % (8 * sizeof(Code));
  const Code half = Code{1} << shift >> 1;
  // Returns the bits from the middle up, given those of a neighbour.
  const auto follow = [=](size_t cell, Code top) {
    const uint16_t middle = middles.codes[cell];
    if (middles.has_marks && middle == kEscapeMark) return top;
    top += static_cast<int16_t>(middle - top);
    // Mostly it was right, and the next cell need not wait to know.
    if (const Code found = (code_at(cell, top << shift) + half) >> shift; (found ^ top) << shift != 0)
        [[unlikely]]
      return found;
    return top;
  };
  Code of_plane = 0;
  for (size_t z = 0, cell = 0; z < middles.extent[0]; ++z) {
    Code of_row = of_plane;
    for (size_t y = 0; y < middles.extent[1]; ++y) {
      Code top = of_row = follow(cell++, of_row);
      if (y == 0) of_plane = top;
      for (size_t x = 1; x < middles.extent[2]; ++x) top = follow(cell++, top);
    }
  }
}

}  // namespace

template <class Code>
unsigned take_middles(std::span<const Code> codes, const Extent& extent, uint16_t* middles) {
  const unsigned shift = shift_for(codes, extent);
  const Code half = Code{1} << shift >> 1;
  std::ranges::transform(codes, middles,
                         [=](Code code) { return static_cast<uint16_t>((code + half) >> shift); });
  return shift;
}

template <class Code>
void take_rests(std::span<const Code> codes, const Middles& middles, Code* rests) {
  if (middles.has_marks) std::fill_n(rests, codes.size(), 0);
  follow_middles<Code>(middles, [=](size_t cell, Code guess) {
    rests[cell] = codes[cell] - guess;
    return codes[cell];
  });
}

template <class Code>
void add_middles(const Middles& middles, std::span<Code> rests) {
  follow_middles<Code>(middles, [=](size_t cell, Code guess) { return rests[cell] += guess; });
}

template unsigned take_middles(std::span<const uint32_t>, const Extent&, uint16_t*);
template unsigned take_middles(std::span<const uint64_t>, const Extent&, uint16_t*);
template void take_rests(std::span<const uint32_t>, const Middles&, uint32_t*);
template void take_rests(std::span<const uint64_t>, const Middles&, uint64_t*);
template void add_middles(const Middles&, std::span<uint32_t>);
template void add_middles(const Middles&, std::span<uint64_t>);

}  // namespace tp::codec
