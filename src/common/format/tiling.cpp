// Boxes inside the domain tile it exactly when no two overlap and their cells add up to the domain's.
#include "common/format/box_tree.hpp"
#include "common/format/manifest.hpp"
#include "common/format/nodal.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

using Item = BoxTree::Item;

// A fault whose `slots` are still block numbers.
using FieldFault = std::optional<TilingFault>;

std::string blocks_text(const std::vector<Slot>& blocks) {
  const auto shown = std::span(blocks).first(std::min<size_t>(blocks.size(), 16));
  return fmt::format(
      "{}{}", fmt::join(shown, ", "),
      shown.size() < blocks.size() ? fmt::format(" and {} more", blocks.size() - shown.size()) : "");
}

// The boxes to check, and how a message names them. An item's id is its block's position.
struct Tiles {
  const FieldSpec& field;
  std::span<const StoredBlock> blocks;
  std::string subject;
  std::string_view one;
  std::string_view several;

  // Ascending, each once.
  [[nodiscard]] std::vector<Slot> numbers_of(std::vector<uint32_t> ids) const {
    for (uint32_t& id : ids) id = blocks[id].block;
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    return ids;
  }
};

FieldFault find_overlaps(const Tiles& tiles, const BoxTree& tree) {
  std::vector<uint32_t> ids;
  const Item* lowest = nullptr;
  for (const Item& item : tree.items()) {
    if (tree.find_overlap(item) == nullptr) continue;
    ids.push_back(item.id);
    if (lowest == nullptr || item.id < lowest->id) lowest = &item;
  }
  if (lowest == nullptr) return std::nullopt;
  std::vector<Slot> blocks = tiles.numbers_of(std::move(ids));
  const Item* other = tree.find_overlap(*lowest);
  std::string message = fmt::format("{}: {} {} and {} overlap at {}", tiles.subject, tiles.several,
                                    tiles.blocks[lowest->id].block, tiles.blocks[other->id].block,
                                    box_text(tiles.field, intersect(lowest->box, other->box)));
  if (blocks.size() > 2)
    message += fmt::format("; the overlapping {} are {}", tiles.several, blocks_text(blocks));
  return TilingFault{std::move(message), std::move(blocks)};
}

uint64_t cells_covered(const Box& region, std::span<const Item> disjoint) {
  uint64_t cells = 0;
  for (const Item& item : disjoint) cells += intersect(region, item.box).cells();
  return cells;
}

// The same box, but from `low` to `high` along one of the five axes.
Box spanning(const Box& box, size_t axis, uint64_t low, uint64_t high) {
  Point first = box.first();
  Point lengths = box.lengths();
  first[axis] = low;
  lengths[axis] = high - low;
  return Box::of(first, lengths);
}

// Halves a region that is not fully covered until one uncovered cell is left.
Box uncovered_cell(Box region, std::vector<Item> disjoint) {
  while (region.cells() > 1) {
    const Point lengths = region.lengths();
    const auto axis = static_cast<size_t>(std::ranges::max_element(lengths) - lengths.begin());
    const uint64_t middle = region.first()[axis] + lengths[axis] / 2;
    const Box half = spanning(region, axis, region.first()[axis], middle);
    region = cells_covered(half, disjoint) < half.cells()
                 ? half
                 : spanning(region, axis, middle, region.ends()[axis]);
    std::erase_if(disjoint, [&](const Item& item) { return intersect(region, item.box).cells() == 0; });
  }
  return region;
}

// Widens an uncovered box along each axis, as far as the nearest blocks. Those are added to `borders`.
Box widen(Box hole, const Point& shape, std::span<const Item> items, std::vector<Slot>& borders) {
  const auto in_line = [&](const Item& item, size_t axis) {
    return intersect(spanning(hole, axis, 0, shape[axis]), item.box).cells() > 0;
  };
  for (size_t axis = kMaxAxes; axis-- > 0;) {
    uint64_t low = 0;
    uint64_t high = shape[axis];
    for (const Item& item : items) {
      if (!in_line(item, axis)) continue;
      if (item.box.ends()[axis] <= hole.first()[axis]) {
        low = std::max(low, item.box.ends()[axis]);
      } else {
        high = std::min(high, item.box.first()[axis]);
      }
    }
    hole = spanning(hole, axis, low, high);
  }
  for (const Item& item : items) {
    for (size_t axis = 0; axis < kMaxAxes; ++axis) {
      const bool abuts =
          item.box.ends()[axis] == hole.first()[axis] || item.box.first()[axis] == hole.ends()[axis];
      if (abuts && in_line(item, axis)) borders.push_back(item.id);
    }
  }
  return hole;
}

FieldFault find_hole(const Tiles& tiles, const std::vector<Item>& disjoint) {
  const Box domain = tiles.field.domain();
  const uint64_t missing = domain.cells() - cells_covered(domain, disjoint);
  if (missing == 0) return std::nullopt;
  std::vector<uint32_t> ids;
  const Box hole = widen(uncovered_cell(domain, disjoint), domain.lengths(), disjoint, ids);
  std::vector<Slot> blocks = tiles.numbers_of(std::move(ids));
  std::string message =
      fmt::format("{}: no {} covers the hole at {} ({} of {} cells are left out)", tiles.subject, tiles.one,
                  box_text(tiles.field, hole), missing, domain.cells());
  if (!blocks.empty()) message += fmt::format("; next to it are {} {}", tiles.several, blocks_text(blocks));
  return TilingFault{std::move(message), std::move(blocks)};
}

// A box that is only a layer of shared nodes owns no cell, and so overlaps nothing. In a mesh, at most 27
// different boxes, faces, edges and corners have one node, though any number of ranks may repeat one of them.
FieldFault find_heap(const Tiles& tiles) {
  constexpr size_t kMostAtANode = 64;
  std::vector<Item> items;
  for (uint32_t id = 0; id < tiles.blocks.size(); ++id) {
    if (tiles.blocks[id].box.cells() > 0) items.push_back({tiles.blocks[id].box, id});
  }
  const BoxTree tree = BoxTree::without_repeats(std::move(items));
  Point one;
  one.fill(1);
  for (const Item& item : tree.items()) {
    const Box node = Box::of(item.box.first(), one);
    if (!tree.meets_more_than(node, kMostAtANode)) continue;
    std::vector<uint32_t> ids;
    tree.for_each_meeting(node, [&](const Item& other) { ids.push_back(other.id); });
    std::string message =
        fmt::format("{}: {} boxes overlap at {}, and at most {} different ones may share a node",
                    tiles.subject, ids.size(), box_text(tiles.field, node), kMostAtANode);
    return TilingFault{std::move(message), tiles.numbers_of(std::move(ids))};
  }
  return std::nullopt;
}

FieldFault check_tiles(const Tiles& tiles) {
  std::vector<Item> items;
  items.reserve(tiles.blocks.size());
  for (uint32_t id = 0; id < tiles.blocks.size(); ++id) {
    const Box owned = owned_box(tiles.field, tiles.blocks[id].box);
    if (owned.cells() > 0) items.push_back({owned, id});
  }
  const BoxTree tree(std::move(items));
  FieldFault fault = find_overlaps(tiles, tree);
  if (!fault && !tiles.field.holes) fault = find_hole(tiles, tree.items());
  if (!fault && shares_faces(tiles.field) && tree.items().size() < tiles.blocks.size())
    fault = find_heap(tiles);
  if (fault && fault->slots.empty()) {  // Every block is empty, so all are at fault.
    for (const StoredBlock& block : tiles.blocks) fault->slots.push_back(block.block);
  }
  return fault;
}

}  // namespace

std::optional<TilingFault> check_tiling(const Declaration& declaration, const Manifest& manifest) {
  for (const FieldResult& result : manifest.fields) {
    const FieldSpec& field = declaration.fields[result.field];
    FieldFault fault =
        check_tiles({field, result.blocks, fmt::format("field '{}'", field.name), "block", "blocks"});
    if (!fault) continue;
    const Slot first = declaration.slot_of(manifest.step, result.field, 0).value();
    for (Slot& slot : fault->slots) slot += first;
    return fault;
  }
  return std::nullopt;
}

std::optional<TilingFault> check_writers_boxes(const FieldSpec& field, uint32_t level,
                                               std::span<const StoredBlock> blocks) {
  const std::string subject =
      fmt::format("field '{}'{}", field.name, level > 0 ? fmt::format(", level {}", level) : "");
  return check_tiles({field, blocks, subject, "box", "boxes of writers"});
}

}  // namespace tp
