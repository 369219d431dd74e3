// The open faces on one side of one plane. Finding those that a face meets takes time in proportion to its
// own size and theirs, however many others there are and however they lie.
#pragma once

#include <functional>
#include <map>

#include "common/analysis/features/region.hpp"

namespace tp::analysis {

struct Face {
  FaceShape shape;
  std::vector<FaceRun> runs;
};

class Sheet {
 public:
  // Faces must not overlap.
  void add(Face face);
  // Calls `meet` for each face that overlaps `shape`, and for a few near it. Drops those that it leaves with
  // no unmet cells.
  void visit_near(const FaceShape& shape, const std::function<void(Face&)>& meet);

  [[nodiscard]] bool empty() const { return shelves_.empty(); }
  void for_each(const auto& visit) { for_each_in(shelves_, visit); }
  void for_each(const auto& visit) const { for_each_in(shelves_, visit); }

 private:
  using Pair = std::pair<uint32_t, uint32_t>;
  // Faces of about one size, by their band of rows and their first column. A band is as high as they may be.
  using Shelf = std::multimap<Pair, Face>;

  static void for_each_in(auto& shelves, const auto& visit) {
    for (auto& [size, shelf] : shelves) {
      for (auto& [place, face] : shelf) visit(face);
    }
  }

  std::map<Pair, Shelf> shelves_;  // By their faces' rows and columns, rounded up to powers of two.
};

}  // namespace tp::analysis
