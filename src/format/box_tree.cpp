#include "format/box_tree.hpp"

#include <tuple>

namespace tp {
namespace {

constexpr size_t kLeafItems = 8;

bool meet(const Box& a, const Box& b) {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (a.start[axis] >= b.end(axis) || b.start[axis] >= a.end(axis)) return false;
  }
  return true;
}

struct Survey {
  Box bounds;
  size_t best_axis = 0;
};

// The best axis to split is the one along which most boxes fit side by side, whatever their proportions.
Survey survey(std::span<const BoxTree::Item> items) {
  Extent low = items.front().box.start;
  Extent high{};
  std::array<double, 3> lengths{};
  for (const BoxTree::Item& item : items) {
    for (size_t axis = 0; axis < 3; ++axis) {
      low[axis] = std::min(low[axis], item.box.start[axis]);
      high[axis] = std::max(high[axis], item.box.end(axis));
      lengths[axis] += static_cast<double>(item.box.extent[axis]);
    }
  }
  Survey found{.bounds = {.start = low}};
  std::array<double, 3> room{};
  for (size_t axis = 0; axis < 3; ++axis) {
    found.bounds.extent[axis] = high[axis] - low[axis];
    room[axis] = static_cast<double>(found.bounds.extent[axis]) / lengths[axis];
    if (room[axis] > room[found.best_axis]) found.best_axis = axis;
  }
  return found;
}

}  // namespace

BoxTree::BoxTree(std::vector<Item> items) : items_(std::move(items)) {
  if (!items_.empty()) build(0, items_);
}

const BoxTree::Item* BoxTree::find_overlap(const Item& item) const {
  return items_.empty() ? nullptr : search(0, items_, item);
}

void BoxTree::build(size_t node, std::span<Item> items) {
  const Survey found = survey(items);
  bounds_.resize(std::max(bounds_.size(), node + 1));
  bounds_[node] = found.bounds;
  if (items.size() <= kLeafItems) return;
  const auto place = [first = found.best_axis](const Item& item) {
    const auto centre = [&](size_t axis) { return item.box.start[axis % 3] + item.box.end(axis % 3); };
    return std::tuple(centre(first), centre(first + 1), centre(first + 2));
  };
  const size_t half = items.size() / 2;
  std::ranges::nth_element(items, items.begin() + static_cast<ptrdiff_t>(half), {}, place);
  build(2 * node + 1, items.first(half));
  build(2 * node + 2, items.subspan(half));
}

const BoxTree::Item* BoxTree::search(size_t node, std::span<const Item> items, const Item& item) const {
  if (!meet(bounds_[node], item.box)) return nullptr;
  if (items.size() <= kLeafItems) {
    const auto found = std::ranges::find_if(
        items, [&](const Item& other) { return other.id != item.id && meet(other.box, item.box); });
    return found == items.end() ? nullptr : &*found;
  }
  const size_t half = items.size() / 2;
  const Item* found = search(2 * node + 1, items.first(half), item);
  return found != nullptr ? found : search(2 * node + 2, items.subspan(half), item);
}

}  // namespace tp
