// A bit for each cell along some neighbouring axes, in C order. The set ones make one axis of a selection.
#pragma once

#include <span>
#include <vector>

#include "common/base/box.hpp"

namespace tp {

class CellMask {
 public:
  // Up to 64 cells that follow one another along the mask's last axis.
  struct Stretch {
    uint64_t bits = 0;      // Not zero.
    uint64_t position = 0;  // Of its first cell, in a box's C-order array.
    uint64_t rank = 0;      // How many set bits precede it in the mask.
  };

  // `bits` must outlive it, unchanged. The lowest of a byte comes first.
  CellMask(size_t first_axis, std::span<const uint64_t> lengths, const uint8_t* bits);

  [[nodiscard]] size_t first_axis() const { return first_axis_; }
  [[nodiscard]] size_t last_axis() const { return last_axis_; }
  [[nodiscard]] bool covers(size_t axis) const { return axis >= first_axis_ && axis <= last_axis_; }
  [[nodiscard]] uint64_t count() const { return ranks_.back(); }

  [[nodiscard]] bool meets(const Box& box) const;
  [[nodiscard]] uint64_t count_in(const Box& box) const;
  [[nodiscard]] std::vector<Stretch> stretches_in(const Box& box) const;

 private:
  // Calls `visit(bits, position, place in the mask)` while that returns true. False if it was stopped.
  template <class Visit>
  bool for_each_in(const Box& box, Visit visit) const;
  [[nodiscard]] inline uint64_t bits_between(uint64_t place, uint64_t end) const;  // The first 64 at most.
  [[nodiscard]] uint64_t count_between(uint64_t place, uint64_t end) const;

  size_t first_axis_;
  size_t last_axis_;
  const uint8_t* bits_;
  Box domain_;  // Its own axes come last.
  uint64_t size_ = 0;
  std::vector<uint64_t> ranks_;  // Of evenly spaced places, and then the total.
};

}  // namespace tp
