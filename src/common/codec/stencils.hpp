// The lattice coding's predictors. A cell near an edge lacks some neighbours, so the array is cut into zones
// by the distance from each edge, and each zone has its own weights.
#pragma once

#include "common/base/box.hpp"
#include "common/codec/bit_stream.hpp"

namespace tp::codec {

constexpr int kWeightBits = 10;  // After the binary point.
// How far a stencil reaches along an axis.
constexpr int kReachBack = 3;
constexpr int kReachAhead = 2;

struct Tap {
  int32_t offset = 0;  // In cells, and negative.
  uint32_t weight = 0;
};

// The sum of weight times code, modulo 2^32, is the prediction. The weights add up to one.
struct Stencil {
  std::vector<Tap> taps;                    // In earlier rows.
  std::array<uint32_t, kReachBack> left{};  // The weights of the cells before it in its row, nearest first.
};

// The zones of one axis: single cells, but for the one from `begin` to `end`.
struct Zones {
  Zones(size_t cells, size_t ahead)
      : length(cells),
        begin(std::min<size_t>(kReachBack, cells - 1)),
        end(std::max(begin + 1, cells - std::min(cells, ahead))) {}

  [[nodiscard]] size_t count() const { return begin + 1 + length - end; }
  [[nodiscard]] size_t of(size_t cell) const {
    return cell < end ? std::min(cell, begin) : begin + 1 + cell - end;
  }
  [[nodiscard]] size_t first(size_t zone) const { return zone <= begin ? zone : end + zone - begin - 1; }

  size_t length;
  size_t begin;
  size_t end;
};

class Stencils {
 public:
  // Fits them to the cells whose byte in `mask`, if given, is 0, and describes them in `bits`.
  Stencils(const Extent& extent, const uint32_t* codes, const uint8_t* mask, BitWriter& bits);
  Stencils(const Extent& extent, BitReader& bits);

  [[nodiscard]] const Zones& columns() const { return zones_[2]; }
  // One for each zone of columns().
  [[nodiscard]] const Stencil* of_row(size_t z, size_t y) const {
    return &stencils_[(zones_[0].of(z) * zones_[1].count() + zones_[1].of(y)) * zones_[2].count()];
  }

 private:
  template <class Corrections>
  Stencils(Corrections corrections, const Extent& extent);

  std::array<Zones, 3> zones_;
  std::vector<Stencil> stencils_;
};

}  // namespace tp::codec
