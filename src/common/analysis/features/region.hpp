// Regions, and the faces through which they may go on into cells that have not been seen yet.
#pragma once

#include <numeric>
#include <vector>

#include "common/analysis/binned_sum.hpp"
#include "common/codec/codec.hpp"

namespace tp::analysis {

// Merging is commutative and associative, bit for bit.
struct Region {
  uint64_t cells = 0;
  std::array<uint32_t, 3> first{UINT32_MAX, UINT32_MAX, UINT32_MAX};  // The bounding box, inclusive.
  std::array<uint32_t, 3> last{};
  std::array<uint64_t, 3> index_sums{};
  BinnedSum value_sum;

  void merge(const Region& other) {
    cells += other.cells;
    for (size_t axis = 0; axis < 3; ++axis) {
      first[axis] = std::min(first[axis], other.first[axis]);
      last[axis] = std::max(last[axis], other.last[axis]);
      index_sums[axis] += other.index_sums[axis];
    }
    value_sum.merge(other.value_sum);
  }
  auto operator<=>(const Region&) const = default;
};

constexpr uint32_t kMaxFaceCells = 1U << 18;
static_assert(kMaxChunkBytes / sizeof(float) <= kMaxFaceCells);

// Cells first to last of a face, counted in C order, which lie in one row and belong to one region.
struct FaceRun {
  uint64_t first : 18;
  uint64_t last : 18;
  uint64_t region : 28;
};

// One side of a chunk. Its rows and columns are the other two axes, in order.
struct FaceShape {
  uint32_t axis = 0;
  uint32_t plane = 0;  // It lies between the cells plane - 1 and plane of that axis.
  uint32_t upper = 0;  // One if the chunk's cells are below it, zero if they are above.
  uint32_t row = 0;
  uint32_t column = 0;
  uint32_t rows = 0;
  uint32_t columns = 0;
  uint32_t unmet_cells = 0;  // Those that no face from the other side has been laid against.
  uint32_t run_count = 0;
};

// The regions of a part of the field, and its faces that are still open.
struct Patch {
  std::vector<Region> regions;
  std::vector<FaceShape> faces;
  std::vector<FaceRun> runs;  // Of the first face, ascending, then of the second, and so on.
};

// Union-find. A set's root is its lowest member.
class DisjointSets {
 public:
  void reset(size_t size) {
    parents_.clear();
    grow(size);
  }
  void grow(size_t size) {
    const size_t before = parents_.size();
    parents_.resize(size);
    std::iota(parents_.begin() + static_cast<ptrdiff_t>(before), parents_.end(), before);
  }
  uint32_t find(uint32_t member) {
    while (parents_[member] != member) {
      parents_[member] = parents_[parents_[member]];
      member = parents_[member];
    }
    return member;
  }
  void join(uint32_t a, uint32_t b) {
    a = find(a);
    b = find(b);
    parents_[std::max(a, b)] = std::min(a, b);
  }

 private:
  std::vector<uint32_t> parents_;
};

}  // namespace tp::analysis
