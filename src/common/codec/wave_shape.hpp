// The wave coding works on 32 rows at once, so it needs an axis with many rows, which a thin chunk may have
// in another place, or not at all. This gives every chunk such a shape. The extent alone decides it.
#pragma once

#include "common/base/box.hpp"
#include "common/codec/cells.hpp"

namespace tp::codec {

// Each row has a lane. A group of lanes takes one step at a time, each lane two cells behind the one above.
constexpr size_t kGroupLanes = 32;
constexpr size_t kLaneLag = 2;

// A smaller chunk does not pay for a coder's state in each lane.
constexpr size_t kLeastWaveCells = 8192;

// A *sheet* holds a chunk's codes lane by lane: row y of each plane in turn, and then padding.
class WaveShape {
 public:
  // The chunk has at least kLeastWaveCells.
  explicit WaveShape(const Extent& given);

  size_t planes = 0;
  size_t rows = 0;
  size_t columns = 0;
  // The rows are pieces of one long axis, and so are not each other's neighbours.
  bool is_folded = false;

  [[nodiscard]] size_t groups() const { return divide_up(rows, kGroupLanes); }
  [[nodiscard]] size_t lane_cells() const { return planes * columns; }
  // A group goes on a little after its last cell, to leave zeros for the next group to see.
  [[nodiscard]] size_t group_steps() const {
    return round_up(lane_cells() + kLaneLag * kGroupLanes + 2, kGroupLanes);
  }

  // From one lane of a sheet to the next. An odd number of cache lines spreads the lanes over the cache's
  // sets.
  [[nodiscard]] size_t pitch() const { return (group_steps() / kGroupLanes | 1) * kGroupLanes; }
  [[nodiscard]] size_t sheet_cells() const { return groups() * kGroupLanes * pitch(); }

  void to_sheet(const uint16_t* codes, uint16_t* sheet) const;
  void from_sheet(const uint16_t* sheet, uint16_t* codes) const;

 private:
  // Calls `visit(first in the chunk, first in the sheet, cells)` for each row. Folding can leave rows short.
  template <class Visit>
  void each_row(Visit visit) const;

  std::array<size_t, 3> strides_{};  // In the chunk, of planes, rows and columns.
  size_t folded_length_ = 0;
};

}  // namespace tp::codec
