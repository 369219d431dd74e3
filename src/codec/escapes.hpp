// Escapes are the cells that are stored bit for bit. They come in runs, such as land in an ocean model.
#pragma once

#include <bit>

#include "codec/cells.hpp"

namespace tp::codec {

template <class Pattern>
struct Escapes {
  std::span<uint32_t> runs;     // Lengths by turns of a run of coded cells and a run of escapes.
  std::span<Pattern> patterns;  // The escaped cells.
};

// Turns a bitmap of `cells` bits into runs, leaving out coded cells at the end. `runs` has room for cells
// + 1.
inline std::span<uint32_t> find_runs(const uint64_t* bitmap, size_t cells, uint32_t* runs) {
  size_t count = 0;
  size_t start = 0;
  uint64_t previous = 0;
  for (size_t word = 0; word < divide_up(cells, kWordCells); ++word) {
    const uint64_t bits = bitmap[word];
    for (uint64_t edges = bits ^ (bits << 1 | previous); edges != 0; edges &= edges - 1) {
      const size_t edge = word * kWordCells + std::countr_zero(edges);
      runs[count++] = edge - start;
      start = edge;
    }
    previous = bits >> 63;
  }
  if (count % 2 == 1) runs[count++] = cells - start;
  return {runs, count};
}

// Copies the escapes to `patterns`. Each one's code repeats the code before it, which predicts well.
template <class Pattern, class Code>
std::span<Pattern> take_escapes(std::span<const uint32_t> runs, ByteSpan values, Code* codes,
                                Pattern* patterns) {
  size_t cell = 0;
  size_t taken = 0;
  for (size_t run = 0; run < runs.size(); run += 2) {
    cell += runs[run];
    const size_t length = runs[run + 1];
    std::memcpy(patterns + taken, &values[cell * sizeof(Pattern)], length * sizeof(Pattern));
    std::fill_n(codes + cell, length, cell == 0 ? Code{0} : codes[cell - 1]);
    cell += length;
    taken += length;
  }
  return {patterns, taken};
}

// False if the runs do not fit the values and the patterns.
template <class Pattern>
[[nodiscard]] bool restore_escapes(Escapes<Pattern> escapes, std::span<std::byte> values) {
  for (size_t run = 0; run + 1 < escapes.runs.size(); run += 2) {
    const size_t gap = escapes.runs[run] * sizeof(Pattern);
    const size_t length = escapes.runs[run + 1];
    if (length > escapes.patterns.size() || gap + length * sizeof(Pattern) > values.size()) return false;
    std::memcpy(values.data() + gap, escapes.patterns.data(), length * sizeof(Pattern));
    values = values.subspan(gap + length * sizeof(Pattern));
    escapes.patterns = escapes.patterns.subspan(length);
  }
  return escapes.runs.size() % 2 == 0 && escapes.patterns.empty();
}

}  // namespace tp::codec
