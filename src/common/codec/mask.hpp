// Codes which cells are escapes, a byte of 0 or 1 for each, from nine earlier neighbours. The array is taken
// as flat, and must have zeros before it for a plane, a row and a cell.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "common/base/box.hpp"

namespace tp::codec {

std::vector<uint8_t> write_mask(const Extent& extent, const uint8_t* mask);
void read_mask(const Extent& extent, std::span<const uint8_t> stream, uint8_t* mask);

// Calls `take(first, count)` for each run of ones.
template <class Take>
void for_masked_runs(std::span<const uint8_t> mask, Take take) {
  const std::string_view cells(reinterpret_cast<const char*>(mask.data()), mask.size());
  for (size_t first = cells.find('\1'); first < cells.size();) {
    const size_t end = std::min(cells.find('\0', first), cells.size());
    take(first, end - first);
    first = cells.find('\1', end);
  }
}

// Makes each masked cell repeat the one before it. `cells` is a Scratch.
template <class T>
void repeat_into_masked(std::span<const uint8_t> mask, T* cells) {
  for_masked_runs(
      mask, [=](size_t first, size_t count) { std::fill_n(cells + first, count, *(cells + first - 1)); });
}

}  // namespace tp::codec
