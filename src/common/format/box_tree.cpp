#include "common/format/box_tree.hpp"

namespace tp {
namespace {

constexpr size_t kLeafItems = 8;

bool meet(const Box& a, const Box& b) {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (a.start[axis] >= b.end(axis) || b.start[axis] >= a.end(axis)) return false;
  }
  return a.stack == b.stack || intersect(a, b).cells() > 0;
}

uint64_t twice_centre(const Box& box, size_t axis) {
  if (axis < kStackAxes) return 2 * uint64_t{box.stack.start[axis]} + box.stack.extent[axis];
  return box.start[axis - kStackAxes] + box.end(axis - kStackAxes);
}

struct Survey {
  Box bounds;
  size_t best_axis = 0;
};

// The best axis to split is the one along which most boxes fit side by side, whatever their proportions.
Survey survey(std::span<const BoxTree::Item> items) {
  Point low = items.front().box.first();
  Point high{};
  std::array<double, kMaxAxes> lengths{};
  for (const BoxTree::Item& item : items) {
    const Point first = item.box.first();
    const Point ends = item.box.ends();
    for (size_t axis = 0; axis < kMaxAxes; ++axis) {
      low[axis] = std::min(low[axis], first[axis]);
      high[axis] = std::max(high[axis], ends[axis]);
      lengths[axis] += static_cast<double>(ends[axis] - first[axis]);
    }
  }
  Point spans{};
  std::ranges::transform(high, low, spans.begin(), std::minus());
  Survey found{.bounds = Box::of(low, spans)};
  std::array<double, kMaxAxes> room{};
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    room[axis] = static_cast<double>(spans[axis]) / lengths[axis];
    if (room[axis] > room[found.best_axis]) found.best_axis = axis;
  }
  return found;
}

}  // namespace

BoxTree::BoxTree(std::vector<Item> items) : items_(std::move(items)) {
  if (!items_.empty()) build(0, items_);
}

BoxTree BoxTree::without_repeats(std::vector<Item> items) {
  std::ranges::sort(items, std::greater(), [](const Item& item) {
    return std::tuple(item.box.first(), item.box.lengths(), item.id);
  });
  items.erase(std::ranges::unique(items, {}, &Item::box).begin(), items.end());
  return BoxTree(std::move(items));
}

const BoxTree::Item* BoxTree::find_overlap(const Item& item) const {
  return search(0, items_, item.box, [&](const Item& other) { return other.id != item.id; });
}

bool BoxTree::meets_more_than(const Box& box, size_t count) const {
  return search(0, items_, box, [&](const Item& /*other*/) { return count-- == 0; }) != nullptr;
}

void BoxTree::for_each_meeting(const Box& box, const std::function<void(const Item&)>& visit) const {
  search(0, items_, box, [&](const Item& item) {
    visit(item);
    return false;
  });
}

void BoxTree::build(size_t node, std::span<Item> items) {
  const Survey found = survey(items);
  bounds_.resize(std::max(bounds_.size(), node + 1));
  bounds_[node] = found.bounds;
  if (items.size() <= kLeafItems) return;
  const auto precedes = [best = found.best_axis](const Box& one, const Box& other) {
    for (size_t turn = 0; turn < kMaxAxes; ++turn) {
      const size_t axis = (best + turn) % kMaxAxes;
      if (const auto order = twice_centre(one, axis) <=> twice_centre(other, axis); order != 0)
        return order < 0;
    }
    return false;
  };
  const size_t half = items.size() / 2;
  std::ranges::nth_element(items, items.begin() + static_cast<ptrdiff_t>(half), precedes, &Item::box);
  build(2 * node + 1, items.first(half));
  build(2 * node + 2, items.subspan(half));
}

template <class Test>
const BoxTree::Item* BoxTree::search(size_t node, std::span<const Item> items, const Box& box,
                                     const Test& is_sought) const {
  if (items.empty() || !meet(bounds_[node], box)) return nullptr;
  if (items.size() <= kLeafItems) {
    const auto found = std::ranges::find_if(
        items, [&](const Item& other) { return meet(other.box, box) && is_sought(other); });
    return found == items.end() ? nullptr : &*found;
  }
  const size_t half = items.size() / 2;
  const Item* found = search(2 * node + 1, items.first(half), box, is_sought);
  return found != nullptr ? found : search(2 * node + 2, items.subspan(half), box, is_sought);
}

}  // namespace tp
