// Boxes inside the domain tile it exactly when no two overlap and their cells add up to the domain's.
#include "format/box_tree.hpp"
#include "format/manifest.hpp"
#include "format/nodal.hpp"
#include "format/text.hpp"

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

FieldFault find_overlaps(const FieldSpec& field, const BoxTree& tree) {
  std::vector<Slot> blocks;
  const Item* lowest = nullptr;
  for (const Item& item : tree.items()) {
    if (tree.find_overlap(item) == nullptr) continue;
    blocks.push_back(item.id);
    if (lowest == nullptr || item.id < lowest->id) lowest = &item;
  }
  if (lowest == nullptr) return std::nullopt;
  std::ranges::sort(blocks);
  const Item* other = tree.find_overlap(*lowest);
  std::string message = fmt::format("field '{}': blocks {} and {} overlap at {}", field.name, lowest->id,
                                    other->id, box_text(field, intersect(lowest->box, other->box)));
  if (blocks.size() > 2) message += "; the overlapping blocks are " + blocks_text(blocks);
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

FieldFault find_hole(const FieldSpec& field, const std::vector<Item>& disjoint) {
  const Box domain = field.domain();
  const uint64_t missing = domain.cells() - cells_covered(domain, disjoint);
  if (missing == 0) return std::nullopt;
  std::vector<Slot> blocks;
  const Box hole = widen(uncovered_cell(domain, disjoint), domain.lengths(), disjoint, blocks);
  std::ranges::sort(blocks);
  std::string message =
      fmt::format("field '{}': no block covers the hole at {} ({} of {} cells are left out)", field.name,
                  box_text(field, hole), missing, domain.cells());
  if (!blocks.empty()) message += "; next to it are blocks " + blocks_text(blocks);
  return TilingFault{std::move(message), std::move(blocks)};
}

FieldFault check_field(const FieldSpec& field, const FieldResult& result) {
  std::vector<Item> items;
  items.reserve(result.blocks.size());
  for (const StoredBlock& block : result.blocks) {
    if (const Box owned = owned_box(field, block.box); owned.cells() > 0)
      items.push_back({owned, block.block});
  }
  const BoxTree tree(std::move(items));
  FieldFault fault = find_overlaps(field, tree);
  if (!fault && !field.holes) fault = find_hole(field, tree.items());
  if (fault && fault->slots.empty()) {  // Every block is empty, so all are at fault.
    for (const StoredBlock& block : result.blocks) fault->slots.push_back(block.block);
  }
  return fault;
}

}  // namespace

std::optional<TilingFault> check_tiling(const Declaration& declaration, const Manifest& manifest) {
  for (const FieldResult& result : manifest.fields) {
    FieldFault fault = check_field(declaration.fields[result.field], result);
    if (!fault) continue;
    const Slot first = declaration.slot_of(manifest.step, result.field, 0).value();
    for (Slot& slot : fault->slots) slot += first;
    return fault;
  }
  return std::nullopt;
}

}  // namespace tp
