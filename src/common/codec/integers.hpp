// Lossless coding of an array of unsigned integers, tile by tile: a tag, then the residuals' byte planes.
// The array must be a Scratch whose lead covers the strides.
#pragma once

#include "common/codec/plane_stream.hpp"

namespace tp::codec {

// How hard the encoder looks for the best axes to predict along.
struct Search {
  size_t section_cells = 0;  // It chooses anew this often. Whole tiles.
  size_t sample_one_in = 0;
};

// A tag holds the axes in its low bits, and above them the number of planes.
constexpr int kAxisBits = 3;

template <class Code>
void write_integers(std::span<const Code> codes, const Strides& strides, Search search, PlaneWriter& writer) {
  const Lorenzo<Code> predictor = lorenzo<Code>();
  Planes planes;
  unsigned axes = 0;
  for (size_t at = 0; at < codes.size(); at += kTileCells) {
    if (at % search.section_cells == 0) {
      const size_t section = std::min(search.section_cells, codes.size() - at);
      axes =
          predictor.best_axes(&codes[at], section, strides, 2 + section / kWordCells / search.sample_one_in);
    }
    const size_t count = std::min(kTileCells, codes.size() - at);
    const size_t used = predictor.to_planes(&codes[at], count, strides.only(axes), planes);
    writer.put_tag(axes | used << kAxisBits);
    for (size_t plane = 0; plane < used; ++plane)
      writer.put_plane(planes[plane], divide_up(count, kWordCells));
  }
}

// Calls `tile_done(first, count)` while each tile is still in cache. If it `skims`, it only checks the input.
template <class Code, class TileDone>
[[nodiscard]] bool read_integers(PlaneReader& reader, const Strides& strides, std::span<Code> codes,
                                 TileDone tile_done, bool skims = false) {
  const Lorenzo<Code> predictor = lorenzo<Code>();
  Planes planes;
  for (size_t at = 0; at < codes.size(); at += kTileCells) {
    const size_t count = std::min(kTileCells, codes.size() - at);
    uint8_t tag = 0;
    if (!reader.get_tag(tag)) return false;
    const unsigned axes = tag % (1U << kAxisBits);
    const size_t used = tag >> kAxisBits;
    if (axes >> strides.count != 0 || used > sizeof(Code)) return false;
    for (size_t plane = 0; plane < used; ++plane) {
      const size_t words = divide_up(count, kWordCells);
      if (!(skims ? reader.skip_plane(planes[plane], words) : reader.get_plane(planes[plane], words)))
        return false;
    }
    if (skims) continue;
    predictor.from_planes(planes, used, strides.only(axes), count, &codes[at]);
    tile_done(at, count);
  }
  return true;
}

}  // namespace tp::codec
