#include "helper/upkeep/cover.hpp"

#include <algorithm>

namespace tp::upkeep {
namespace {

constexpr size_t kPiecesForABox = 8;
constexpr uint64_t kCellsWorthABox = 4096;

struct Cut {
  size_t axis = 0;
  uint64_t at = 0;
};

// Of the middle faces along each axis, the one that parts the boxes most evenly and cuts the fewest.
Cut best_cut(std::span<const Box> boxes, const Box& bounds) {
  Cut best;
  size_t least = SIZE_MAX;
  std::vector<uint64_t> faces;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    faces.clear();
    for (const Box& box : boxes) {
      if (box.first()[axis] > bounds.first()[axis]) faces.push_back(box.first()[axis]);
      if (box.ends()[axis] < bounds.ends()[axis]) faces.push_back(box.ends()[axis]);
    }
    if (faces.empty()) continue;
    const auto middle = faces.begin() + std::ssize(faces) / 2;
    std::ranges::nth_element(faces, middle);
    const size_t below =
        std::ranges::count_if(boxes, [&](const Box& box) { return box.first()[axis] < *middle; });
    const size_t above =
        std::ranges::count_if(boxes, [&](const Box& box) { return box.ends()[axis] > *middle; });
    const size_t cost = below + above + std::max(below, above);
    if (cost < least) best = {axis, *middle};
    least = std::min(least, cost);
  }
  return best;
}

std::array<Box, 2> halves_of(const Box& box, const Cut& cut) {
  Point start = box.first();
  Point lower = box.lengths();
  Point upper = lower;
  lower[cut.axis] = cut.at - std::exchange(start[cut.axis], cut.at);
  upper[cut.axis] -= lower[cut.axis];
  return {Box::of(box.first(), lower), Box::of(start, upper)};
}

// Halves space until one box fills each part, and joins the parts again where little or nothing is missing.
struct Uniter {
  uint64_t waste = 0;  // The cells of holes that may be filled to save a piece.
  size_t most = 0;
  std::vector<Box> pieces;

  // Gives the cells of the pieces that it has added. It gives up once there are too many.
  uint64_t add(std::span<const Box> boxes) {  // NOLINT(misc-no-recursion): each call halves an axis's faces.
    if (boxes.empty() || pieces.size() > most) return 0;
    Box bounds = boxes.front();
    for (const Box& box : boxes) bounds = bounds_of(bounds, box);
    const size_t before = pieces.size();
    if (bounds.cells() > waste && std::ranges::find(boxes, bounds) == boxes.end()) {
      uint64_t cells = 0;
      for (const Box& half : halves_of(bounds, best_cut(boxes, bounds))) {
        std::vector<Box> inside;
        for (const Box& box : boxes) {
          if (const Box part = intersect(box, half); part.cells() > 0) inside.push_back(part);
        }
        cells += add(inside);
      }
      if (pieces.size() > most || bounds.cells() - cells > waste * (pieces.size() - before - 1)) return cells;
    }
    pieces.resize(before);
    return pieces.emplace_back(bounds).cells();
  }
};

}  // namespace

Box bounds_of(const Box& a, const Box& b) {
  Point first = a.first();
  Point lengths = a.ends();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    first[axis] = std::min(first[axis], b.first()[axis]);
    lengths[axis] = std::max(lengths[axis], b.ends()[axis]) - first[axis];
  }
  return Box::of(first, lengths);
}

Result<> Cover::add_step(std::vector<Box> boxes) {
  std::erase_if(boxes, [](const Box& box) { return box.cells() == 0; });
  if (boxes == last_step_) return {};
  most_in_a_step_ = std::max(most_in_a_step_, boxes.size());
  boxes_.insert(boxes_.end(), boxes.begin(), boxes.end());
  last_step_ = std::move(boxes);
  return boxes_.size() > 2 * united_ ? unite() : Result<>();
}

Result<std::vector<Box>> Cover::finish() {
  return (boxes_.size() > united_ ? unite() : Result<>()).map([&] { return std::move(boxes_); });
}

Result<> Cover::unite() {
  const size_t usual = kPiecesForABox * most_in_a_step_;
  *extra_ -= std::exchange(own_extra_, 0);
  for (const auto& [waste, extra] :
       {std::pair(uint64_t{0}, kMostExtraBoxes / 8), {kCellsWorthABox, kMostExtraBoxes}}) {
    Uniter uniter{waste, usual + extra - std::min(extra, *extra_)};
    uniter.add(boxes_);
    if (uniter.pieces.size() > uniter.most) continue;
    boxes_ = std::move(uniter.pieces);
    united_ = boxes_.size();
    *extra_ += own_extra_ = united_ - std::min(united_, usual);
    return {};
  }
  return fail(Code::kInvalid,
              "the steps of a window have over {} scattered boxes more than any one of them has",
              kMostExtraBoxes);
}

}  // namespace tp::upkeep
