// A bounding-volume tree, to ask which of many boxes another one meets.
#pragma once

#include <functional>
#include <vector>

#include "common/base/box.hpp"

namespace tp {

class BoxTree {
 public:
  struct Item {
    Box box;  // Not empty.
    uint32_t id = 0;
  };

  explicit BoxTree(std::vector<Item> items);
  // Of items with equal boxes, it has only that with the highest id.
  static BoxTree without_repeats(std::vector<Item> items);

  // In the tree's order, in which neighbours are close together.
  [[nodiscard]] const std::vector<Item>& items() const { return items_; }
  // Some item with another id that shares a cell with this one, or null.
  [[nodiscard]] const Item* find_overlap(const Item& item) const;
  [[nodiscard]] bool meets_more_than(const Box& box, size_t count) const;
  void for_each_meeting(const Box& box, const std::function<void(const Item&)>& visit) const;

 private:
  void build(size_t node, std::span<Item> items);
  // The first of those that meet the box for which `is_sought` is true.
  template <class Test>
  const Item* search(size_t node, std::span<const Item> items, const Box& box, const Test& is_sought) const;

  std::vector<Item> items_;
  std::vector<Box> bounds_;  // The children of node n are 2n + 1 and 2n + 2, each with half of its items.
};

}  // namespace tp
