// One list of a selection, or all its paired ones, sorted so that a box meets only the entries near it.
#pragma once

#include "common/base/buffer.hpp"
#include "results/reader/selection.hpp"

namespace tp {

// Positions in a box's array and among the selected cells, or distances there.
struct CellMove {
  uint64_t from = 0;
  uint64_t to = 0;
};

class ListBuckets {
 public:
  // `cells` must outlive it. It is fastest for boxes with about the lengths `usual`.
  ListBuckets(const Selection& cells, std::vector<size_t> axes, const Point& usual, size_t threads);

  [[nodiscard]] size_t first_axis() const { return axes_[0]; }
  [[nodiscard]] bool lies_below(const Point& ends) const;
  // It may stop counting at `enough`.
  [[nodiscard]] uint64_t count_in(const Box& box, uint64_t enough) const;
  // `pitch` is the distance between two entries among the selected cells.
  [[nodiscard]] std::vector<CellMove> moves_in(const Box& box, uint64_t pitch) const;

 private:
  // As many entries as one thread sorts in its cache, in a grid of buckets around them.
  struct Batch {
    uint64_t first_entry = 0;
    // For each entry its number in the batch, and above that its place in its bucket, if that fits.
    std::span<uint64_t> words;
    bool has_places = false;
    Point lowest{};
    Point highest{};
    Point shifts{};                // A bucket's lengths are powers of two.
    std::vector<uint32_t> starts;  // Of each bucket in `words`, and then the end.

    [[nodiscard]] uint64_t first_bucket(size_t axis) const { return lowest[axis] >> shifts[axis]; }
    [[nodiscard]] uint64_t further_buckets(size_t axis) const {
      return (highest[axis] >> shifts[axis]) - first_bucket(axis);
    }
  };

  void lay_grid(Batch& batch, const Point& usual) const;
  void sort(Batch& batch) const;
  void add_moves(const Batch& batch, const Box& box, uint64_t pitch, std::vector<CellMove>& moves) const;

  const Selection& cells_;
  std::vector<size_t> axes_;
  FreshBuffer memory_;
  std::vector<Batch> batches_;
};

}  // namespace tp
