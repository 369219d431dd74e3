// Finds a selection's cells in the boxes of a field, and copies them out. Thread-safe.
#pragma once

#include "results/reader/selection.hpp"

namespace tp {

class Picker {
 public:
  // `cells` must outlive it. It is fastest for boxes with about the lengths `usual`.
  Picker(const Selection& cells, const Point& usual);

  // How many of the selected cells lie in the box, with any repeats.
  [[nodiscard]] uint64_t count_in(const Box& box) const;
  [[nodiscard]] bool meets(const Box& box) const;
  // Copies those of `source`, a C-order array of `box`, to their places in `selected`.
  void gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const;

 private:
  // The entries of one list, or of all the paired ones, sorted into a grid of buckets.
  class Buckets {
   public:
    Buckets(const Selection& cells, std::vector<size_t> listed_axes, const Point& usual);
    // Calls `visit(entry, its position in the box's array)` for those in the box, while that returns true.
    template <class Visit>
    void for_each_in(const Selection& cells, const Box& box, Visit visit) const;

    std::vector<size_t> axes;

   private:
    Point shifts_{};  // A bucket's lengths are powers of two.
    Point counts_ = kOnes;
    std::vector<uint64_t> starts_;  // Of each bucket in `entries_`, and then the end.
    std::vector<uint64_t> entries_;
  };

  [[nodiscard]] bool is_sliced(size_t axis) const;
  [[nodiscard]] uint64_t count_in(const Box& box, uint64_t enough_of_a_list) const;

  const Selection& cells_;
  std::vector<Buckets> lists_;
};

}  // namespace tp
