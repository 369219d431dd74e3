// Joins patches, in any order, where their faces meet. A face is dropped once all of it has been met, and a
// region goes into the census once no face leads to it, so only the border of what has been seen is held.
// The same class joins the chunks of a share, and then the shares of a field.
#pragma once

#include <deque>
#include <map>

#include "common/analysis/features/seams.hpp"
#include "common/analysis/features/sheet.hpp"

namespace tp::analysis {

class Stitcher {
 public:
  // Patches must not overlap, and each must be well_formed().
  void add(const Patch& patch);
  // Joins the regions that have been found to touch, and moves the whole ones to the census.
  void settle();
  // A face that no region touches only lets the one opposite go early. Beside a hole, that never comes.
  void give_up_blank_faces();
  // Joins the faces at the two ends of each axis, and takes every region as whole: the rest borders on holes.
  void close(const Extent& shape);

  [[nodiscard]] Census& census() { return census_; }
  [[nodiscard]] size_t held_bytes() const;
  // Requires settle().
  [[nodiscard]] Patch open_patch() const;

 private:
  using SheetKey = std::array<uint32_t, 3>;  // Axis, plane and side.

  void meet_opposite_faces(Face& face);
  std::vector<Seam> find_seams(const Extent& shape);
  void keep(Face face);

  std::map<SheetKey, Sheet> sheets_;
  std::deque<Region> regions_;  // A deque grows without needing twice its memory.
  DisjointSets sets_;           // Of regions.
  size_t face_bytes_ = 0;
  bool keeps_blank_faces_ = true;
  size_t settled_regions_ = 0;
  Census census_;
};

// False if a patch from a peer is unsafe to add.
bool well_formed(const Patch& patch);

}  // namespace tp::analysis
