// Finds a selection's cells in the boxes of a field, and copies them out. Thread-safe.
#pragma once

#include "results/reader/list_buckets.hpp"

namespace tp {

class Picker {
 public:
  // `cells` must outlive it. It is fastest for boxes with about the lengths `usual`.
  Picker(const Selection& cells, const Point& usual, size_t threads = 1);

  // As Selection::fits(), without reading the lists again.
  [[nodiscard]] bool fits(const Box& domain) const;
  // How many of the selected cells lie in the box, with any repeats.
  [[nodiscard]] uint64_t count_in(const Box& box) const;
  [[nodiscard]] bool meets(const Box& box) const;
  // Copies those of `source`, a C-order array of `box`, to their places in `selected`.
  void gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const;

 private:
  [[nodiscard]] bool is_sliced(size_t axis) const;
  [[nodiscard]] uint64_t count_in(const Box& box, uint64_t enough_of_a_list) const;

  const Selection& cells_;
  std::vector<ListBuckets> lists_;
};

}  // namespace tp
