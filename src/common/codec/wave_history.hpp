// What the wave coding remembers of the last two planes, arranged by time so that a step loads each neighbour
// of all its cells at once. A thread can use one WaveHistory at a time.
#pragma once

#include "common/codec/wave_weights.hpp"

namespace tp::codec {

struct WaveModel {
  WaveWeights weights;
  bool has_escapes = false;
  bool wraps = false;  // Some codes need all 16 bits.
};

class WaveHistory {
 public:
  WaveHistory(const WaveShape& shape, bool has_escapes);

  // Each time has a row of sections, with zeros between them. The first two hold each code and the one before
  // it, for the even lanes and for the odd ones.
  static constexpr size_t kErrors = 2;
  static constexpr size_t kMarks = 3;

  struct Moment {
    // The rows of this time and of the same cell in the two planes before, among those of the times around.
    // The rows before the first time, and those of planes that the chunk lacks, are zeros.
    std::array<uint16_t* const*, 3> planes;
    size_t section;
    // For each lane, the zone that each kind of row has at its cell, in four bits each, and the factor that
    // moves its own to the top.
    const uint16_t* zones;
    const uint16_t* zone_pickers;
  };

  [[nodiscard]] Moment at(size_t time) const {
    return {{rows_ + time, planes_[0] + time * moves_[0], planes_[1] + time * moves_[1]},
            section_,
            zones_[time % 2] - time / 2,
            zone_pickers_};
  }

  [[nodiscard]] size_t times() const { return times_; }
  // Room for the codes of kGroupLanes times.
  [[nodiscard]] uint16_t* squares() const { return squares_; }

 private:
  void set_zones(const WaveShape& shape);

  size_t times_;
  size_t section_;
  uint16_t** rows_;
  std::array<uint16_t**, 2> planes_{};
  std::array<size_t, 2> moves_{};
  std::array<uint16_t*, 2> zones_{};
  uint16_t* zone_pickers_ = nullptr;
  uint16_t* squares_;
};

}  // namespace tp::codec
