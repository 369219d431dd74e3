#include "common/codec/wave_history.hpp"

#include "common/base/per_thread.hpp"
#include "common/codec/scratch.hpp"

namespace tp::codec {
namespace {

struct WaveHistoryMemory {
  GrowingScratch ring;
  GrowingScratch rows;
  GrowingScratch zones;
  GrowingScratch squares;
};

}  // namespace

WaveHistory::WaveHistory(const WaveShape& shape, bool has_escapes)
    : times_(shape.group_steps() + (shape.groups() - 1) * kGroupLanes * kLaneLag),
      section_((shape.groups() + 1) * kGroupLanes) {
  constexpr size_t kReach = 8;  // In time, of the neighbours in one plane.
  WaveHistoryMemory& memory = per_thread<WaveHistoryMemory>();
  squares_ = memory.squares.as<uint16_t>(shape.groups() * kGroupLanes * kGroupLanes);

  const size_t kept = std::min<size_t>(shape.planes - 1, 2) * shape.columns + kReach;
  const size_t row = section_ * (has_escapes ? kMarks + 1 : kMarks);
  auto* const zeros = memory.ring.as<uint16_t>((kept + 1) * row);
  std::fill_n(zeros, (kept + 1) * row, 0);
  const size_t before = kept + kReach;
  uint16_t** const first = memory.rows.as<uint16_t*>(before + times_);
  rows_ = std::fill_n(first, before, zeros);
  for (size_t time = 0, slot = 1; time < times_; ++time, slot = slot == kept ? 1 : slot + 1)
    rows_[time] = zeros + slot * row;
  for (size_t back = 1; back <= 2; ++back) {
    moves_[back - 1] = back < shape.planes ? 1 : 0;
    planes_[back - 1] = back < shape.planes ? rows_ - back * shape.columns : first + kReach;
  }
  set_zones(shape);
}

// The next lane is two cells back, so the cells are laid out backward, and the odd ones apart.
void WaveHistory::set_zones(const WaveShape& shape) {
  const size_t lanes = shape.groups() * kGroupLanes;
  const size_t latest = shape.group_steps() / 2;
  const size_t each = latest + kGroupLanes;
  zone_pickers_ = per_thread<WaveHistoryMemory>().zones.as<uint16_t>(lanes + 2 * each);
  std::fill_n(zone_pickers_, lanes + 2 * each, 0);
  for (size_t y = 0; y < shape.rows; ++y)
    zone_pickers_[y] = 0x1000 >> 4 * (shape.is_folded ? kNoEdge : edge_of(y, shape.rows));
  zones_ = {zone_pickers_ + lanes + latest, zone_pickers_ + lanes + each + latest};
  for (size_t z = 0; z < shape.planes; ++z) {
    const auto set = [&](size_t first, size_t end) {
      uint16_t zones = 0;
      for (const Edge row : {kNoEdge, kFirst, kSecond, kLast})
        zones |= zone_of(edge_of(z, shape.planes), row, edge_of(first, shape.columns)) << 4 * row;
      for (size_t cell = z * shape.columns + first; cell < z * shape.columns + end; ++cell)
        *(zones_[cell % 2] - cell / 2) = zones;
    };
    set(0, 1);
    set(1, 2);
    set(2, shape.columns - 1);
    set(shape.columns - 1, shape.columns);
  }
}

}  // namespace tp::codec
