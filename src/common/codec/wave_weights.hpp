// The wave coding's predictor: Lorenzo's, with corrections that are fitted to the chunk. A cell at an edge
// lacks some neighbours, so each kind of edge is a *zone* with weights of its own.
#pragma once

#include "common/codec/bit_stream.hpp"
#include "common/codec/wave_shape.hpp"

namespace tp::codec {

// Where a neighbour is, from the cell.
struct Neighbour {
  int z = 0;
  int y = 0;
  int x = 0;
};

// The predictor takes each of these cells, and the one to its left.
inline constexpr std::array<Neighbour, 12> kWavePairs{{{0, 0, -1},
                                                       {0, -1, 1},
                                                       {0, -1, -1},
                                                       {-1, 0, 1},
                                                       {-1, 0, -1},
                                                       {-1, -1, 1},
                                                       {-1, -1, -1},
                                                       {0, -2, 0},
                                                       {-2, 0, 0},
                                                       {-1, 1, 0},
                                                       {-2, -1, 0},
                                                       {-1, -2, 0}}};
constexpr int kWaveWeightBits = 10;  // After the binary point.

enum Edge : uint8_t { kNoEdge, kFirst, kSecond, kLast };
constexpr Edge edge_of(size_t index, size_t length) {
  return index == 0 ? kFirst : index == 1 ? kSecond : index == length - 1 ? kLast : kNoEdge;
}

// Zone 0 stands for no cell. Zones 2 and 3 are the first planes, 4 to 6 the edges among the rows, and 7 to 9
// those among the columns. Where two edges meet, Lorenzo's weights stay.
constexpr uint8_t kMiddleZone = 1;
constexpr uint8_t kFirstColumnZone = 7;
constexpr uint8_t kCornerZone = 10;
constexpr uint8_t kFirstColumnCornerZone = 11;
constexpr size_t kWaveZones = 16;

// The last plane is no edge, since no neighbour is in a later one.
constexpr uint8_t zone_of(Edge plane, Edge row, Edge column) {
  if (plane == kLast) plane = kNoEdge;
  if ((plane != kNoEdge ? 1 : 0) + (row != kNoEdge ? 1 : 0) + (column != kNoEdge ? 1 : 0) > 1)
    return column == kFirst ? kFirstColumnCornerZone : kCornerZone;
  return row != kNoEdge ? 3 + row : column != kNoEdge ? 6 + column : kMiddleZone + plane;
}

// For each pair and zone, two 16-bit weights: that of the left cell is the upper.
struct alignas(kVectorBytes) WaveWeights : std::array<std::array<uint32_t, kWaveZones>, kWavePairs.size()> {};

// In the sheet `marked`, if given, an escape has kEscapeMark. In `codes` it has the code before it.
constexpr uint16_t kEscapeMark = UINT16_MAX;
WaveWeights fit_wave_weights(const WaveShape& shape, const uint16_t* codes, const uint16_t* marked,
                             BitWriter& bits);
WaveWeights read_wave_weights(const WaveShape& shape, BitReader& bits);

}  // namespace tp::codec
