// A chunk is decoded whole, even for one layer of a halo. So tiles are as large as some chunks, and are set
// back by their halo: each then ends where its chunks do, and needs only thin layers of those before it,
// which its sweep has kept. Only at a sweep's borders is a chunk decoded twice.
#include "helper/upkeep/derived_plan.hpp"

#include <set>

#include "common/expression/evaluator.hpp"
#include "common/format/axes.hpp"
#include "common/format/chunks.hpp"
#include "results/reader/figures.hpp"

namespace tp::upkeep {
namespace {

constexpr uint64_t kUsualTileCells = uint64_t{1} << 20;
constexpr uint64_t kMostFrameBytes = uint64_t{40} << 20;
constexpr uint64_t kMostChunksInATile = 2048;
constexpr uint64_t kMostChunksInASweep = 8192;
constexpr uint64_t kLeastSweepCells = uint64_t{1} << 23;
constexpr uint64_t kMostSweepCells = uint64_t{1} << 28;
constexpr uint64_t kChunksAcrossASweep = 8;  // So that an eighth more are decoded.
constexpr uint64_t kRowBonus = 4;            // Long rows are evaluated faster.
constexpr uint64_t kMostHolesForACell = 64;

uint64_t cells_of(const Point& lengths) { return Box::of({}, lengths).cells(); }

// Derived fields on one grid, whose operands are decoded once for all.
struct Group {
  std::string grid;
  Point shape{};
  Point chunk = kOnes;  // The lead's largest.
  Extent halo{};
  std::vector<uint32_t> derivations;
  std::map<std::pair<std::string, uint32_t>, size_t> operands;  // The bytes of a cell.
  size_t evaluator_bytes = 0;

  [[nodiscard]] uint64_t bytes_of_frame(const Point& tile) const {
    uint64_t bytes = evaluator_bytes + sizeof(double);
    for (const auto& operand : operands) bytes += operand.second;
    // The last tile along an axis is longer by the halo.
    const expression::Frame frame{Box::of({}, tile), {2 * halo[0], 2 * halo[1], 2 * halo[2]}};
    return bytes * cells_of(frame.lengths());
  }
};

std::string grid_of(const FieldSpec& result) {
  std::vector<std::pair<std::string, uint64_t>> axes;
  for (const FieldAxis& axis : axes_of(result)) axes.emplace_back(axis.name, axis.length);
  return serialize(std::tuple(axes, period_of(result, 0), period_of(result, 1), period_of(result, 2)));
}

void join(Group& group, uint32_t derivation, const FittedFormula& fitted) {
  group.derivations.push_back(derivation);
  std::vector<bool> is_full;
  for (const FittedOperand& operand : fitted.operands) {
    const bool is_single = scalar_of(operand.field->dtype) == Dtype::kFloat32;
    group.operands[{operand.field->name, operand.component}] = is_single ? sizeof(float) : sizeof(double);
    is_full.push_back(operand.is_full);
  }
  std::ranges::transform(group.halo, halo_of(fitted), group.halo.begin(), std::ranges::max);
  group.evaluator_bytes =
      std::max(group.evaluator_bytes, expression::Evaluator(fitted.formula, {}, is_full).bytes_for_a_cell());
}

Point tile_of(const Group& group) {
  Point tile = group.chunk;
  const auto weight = [&](size_t axis) { return tile[axis] * (axis + 1 < kMaxAxes ? kRowBonus : 1); };
  while (2 * cells_of(tile) <= std::min(kUsualTileCells, kMostChunksInATile * cells_of(group.chunk))) {
    std::optional<size_t> shortest;
    for (size_t axis = kMaxAxes; axis-- > 0;) {
      // Along the stack's axes there is no halo to save.
      if (tile[axis] < group.shape[axis] &&
          (!shortest || (axis >= kStackAxes && weight(axis) < weight(*shortest))))
        shortest = axis;
    }
    if (!shortest) break;
    tile[*shortest] = std::min(2 * tile[*shortest], group.shape[*shortest]);
  }
  while (group.bytes_of_frame(tile) > kMostFrameBytes && cells_of(tile) > 1) {
    uint64_t& longest = *std::ranges::max_element(tile);
    longest = (longest + 1) / 2;
  }
  return tile;
}

// In tiles. Chunks are thinnest along the first axis, so that is where sweeps are best cut apart.
Point sweep_of(const Group& group, const Point& tile, const Point& tiles) {
  const uint64_t most = std::max<uint64_t>(
      1, std::min(kMostSweepCells, kMostChunksInASweep * cells_of(group.chunk)) / cells_of(tile));
  Point sweep = kOnes;
  const size_t first =
      std::ranges::find_if(group.shape, [](uint64_t cells) { return cells > 1; }) - group.shape.begin();
  for (size_t axis = std::max(first, kStackAxes); axis < kMaxAxes; ++axis) {
    if (group.halo[axis - kStackAxes] == 0) continue;
    const uint64_t across = (kChunksAcrossASweep * group.chunk[axis] + tile[axis] - 1) / tile[axis];
    sweep[axis] = std::min(tiles[axis], axis == first ? across : 2 * across);
  }
  while (cells_of(sweep) > most) --*std::ranges::max_element(sweep);
  for (size_t axis = kMaxAxes; axis-- > 0;) {
    while (sweep[axis] < tiles[axis] &&
           2 * cells_of(sweep) <= std::min(most, kLeastSweepCells / cells_of(tile)))
      sweep[axis] = std::min(2 * sweep[axis], tiles[axis]);
  }
  return sweep;
}

// The grid's first axis runs fastest, and then its last.
void for_each_place(const Point& counts, const std::function<void(const Point&)>& visit) {
  for (uint64_t number = 0; number < cells_of(counts); ++number) {
    Point place{};
    uint64_t rest = number;
    for (const size_t axis : {2, 4, 3, 1, 0})
      place[axis] = std::exchange(rest, rest / counts[axis]) % counts[axis];
    visit(place);
  }
}

Point divided_up(Point lengths, const Point& by) {
  for (size_t axis = 0; axis < kMaxAxes; ++axis) lengths[axis] = (lengths[axis] - 1) / by[axis] + 1;
  return lengths;
}

Box box_of_tile(const Group& group, const Point& tile, const Point& tiles, const Point& place) {
  Point first{};
  Point lengths{};
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    const uint64_t back = axis < kStackAxes ? 0 : group.halo[axis - kStackAxes] % tile[axis];
    const auto start = [&](uint64_t at) {
      return at == 0 ? 0 : at == tiles[axis] ? group.shape[axis] : at * tile[axis] - back;
    };
    first[axis] = start(place[axis]);
    lengths[axis] = start(place[axis] + 1) - first[axis];
  }
  return Box::of(first, lengths);
}

Result<> cut_into_sweeps(const Group& group, std::vector<Sweep>& sweeps) {
  const Point tile = tile_of(group);
  const Point tiles = divided_up(group.shape, tile);
  if (cells_of(tiles) > kMaxBlocksPerStep)
    return fail(Code::kInvalid, "it would have over {} boxes", kMaxBlocksPerStep);
  const Point size = sweep_of(group, tile, tiles);
  for_each_place(divided_up(tiles, size), [&](Point corner) {
    Point counts{};
    for (size_t axis = 0; axis < kMaxAxes; ++axis) {
      corner[axis] *= size[axis];
      counts[axis] = std::min(size[axis], tiles[axis] - corner[axis]);
    }
    Sweep& sweep = sweeps.emplace_back(Sweep{group.derivations});
    for_each_place(counts, [&](Point place) {
      std::ranges::transform(place, corner, place.begin(), std::plus());
      sweep.tiles.push_back(box_of_tile(group, tile, tiles, place));
    });
  });
  return {};
}

// Every cell of the result is computed and stored, so a few boxes must not be able to ask for a vast one.
Result<> check_holes(const FieldSpec& lead, const StepFields::Entry& entry) {
  uint64_t cells = entry.manifest->whole ? entry.manifest->whole->fields[entry.position].cells : 0;
  if (!entry.manifest->whole) {
    for (const StoredBlock& block : entry.manifest->fields[entry.position].blocks) cells += block.box.cells();
  }
  if (lead.domain().cells() <= kLeastSweepCells || lead.domain().cells() / kMostHolesForACell <= cells)
    return {};
  return fail(Code::kInvalid, "the boxes of '{}' cover less than 1/{} of its domain", lead.name,
              kMostHolesForACell);
}

Result<Point> largest_chunk(const Step& step, const FieldSpec& lead) {
  return step.field(lead.name).map([&](const FieldResult* stored) {
    if (stored->blocks.empty()) return lead.domain().lengths();
    const Box largest = std::ranges::max_element(stored->blocks, {}, [](const StoredBlock& one) {
                          return one.box.cells();
                        })->box;
    return largest.cells() == 0 ? lead.domain().lengths()
                                : chunks_of(largest, lead.dtype).front().box.lengths();
  });
}

}  // namespace

Result<FittedFormula> fit_to_step(const Derivation& derivation, const Step& step) {
  const std::span fields = step.declaration().fields;
  return fit_formula(derivation, fields).and_then([&](FittedFormula&& fitted) -> Result<FittedFormula> {
    const auto entry_of = [&](const FittedOperand& one) {
      return step.outline().entry(one.field - fields.data());
    };
    for (const FittedOperand& operand : fitted.operands) {
      const StepFields::Entry entry = entry_of(operand);
      const std::string& name = operand.field->name;
      if (entry.manifest == nullptr) return fail(Code::kNotFound, "field '{}' is not due", name);
      if (entry.kind == ArrayKind::kRows || entry.kind == ArrayKind::kText)
        return fail(Code::kInvalid, "'{}' is neither an array nor a scalar", name);
      if (entry.level > 0) return fail(Code::kInvalid, "'{}' has no level 0", name);
    }
    const FittedOperand& lead = fitted.operands[fitted.lead];
    return check_holes(*lead.field, entry_of(lead)).map([&] { return std::move(fitted); });
  });
}

Extent halo_of(const FittedFormula& fitted) {
  Extent halo = fitted.formula.reach();
  for (size_t axis = 0; axis < 3; ++axis) halo[axis] *= fitted.result.shape[axis] > 1 ? 1 : 0;
  return halo;
}

int64_t period_of(const FieldSpec& result, size_t axis) {
  return result.periodic[axis] ? static_cast<int64_t>(result.shape[axis]) - (result.nodal[axis] ? 1 : 0) : 0;
}

Result<> plan_derived(const Step& step, WindowPlan& plan) {
  const std::vector<Derivation>& derivations = step.declaration().derived;
  plan.label = step.manifest().label;
  plan.attributes[""] = step.declaration().attributes;
  for (const FieldResult& field : step.manifest().fields) plan.source_bytes += stored_bytes(field);
  for (size_t at = 0; step.manifest().whole && at < step.manifest().whole->fields.size(); ++at)
    plan.source_bytes += step.manifest().whole->fields[at].stored_bytes;
  std::vector<Group> groups;
  for (uint32_t at = 0; at < derivations.size(); ++at) {
    const Result<FittedFormula> fitted = fit_to_step(derivations[at], step);
    if (!fitted) {
      // A field may be sent only now and then. But a misspelt name should show at once.
      if (fitted.error().code != Code::kNotFound || (step.manifest().whole && step.manifest().step == 0))
        plan.derived[at] = {derivations[at].field, ArrayKind::kText, fitted.error().message};
      continue;
    }
    const FieldSpec& lead = *fitted->operands[fitted->lead].field;
    plan.derived[at] = {fitted->result, step.outline().entry(&lead - step.declaration().fields.data()).kind};
    const std::string grid = grid_of(fitted->result);
    auto group = std::ranges::find_if(groups, [&](const Group& one) {
      return one.grid == grid && one.operands.size() + fitted->operands.size() <= expression::kMaxOperands;
    });
    if (group == groups.end()) {
      const Result<Point> chunk = largest_chunk(step, lead);
      if (!chunk) return fail(chunk.error());
      group = groups.insert(groups.end(), {grid, lead.domain().lengths(), *chunk});
    }
    join(*group, at, *fitted);
  }
  for (const Group& group : groups) {
    const Result<> cut = cut_into_sweeps(group, plan.sweeps);
    for (const uint32_t at : group.derivations) {
      if (!cut) plan.derived[at] = {derivations[at].field, ArrayKind::kText, cut.error().message};
    }
  }
  return {};
}

std::vector<std::string> derived_from(const Step& step) {
  std::vector<std::string> names;
  const auto is_own = [&](const expression::Operand& operand) {
    return std::ranges::any_of(step.outline().ids_of(operand.field),
                               [&](uint32_t id) { return !step.outline().spec(id).is_static; });
  };
  std::vector<std::string> all;
  std::set<std::string> named;
  for (const Derivation& derivation : step.declaration().derived) {
    const Result<expression::Formula> formula = expression::compile(derivation.expression);
    if (!formula || std::ranges::any_of(formula->operands, is_own)) names.push_back(derivation.field.name);
    all.push_back(derivation.field.name);
    if (!formula) continue;
    for (const expression::Operand& operand : formula->operands) named.insert(operand.field);
  }
  const auto is_unused = [&](const OwnField& field) {
    return field.entry->kind == ArrayKind::kBoxes && !field.spec->is_static &&
           field.spec->over_time.longest() == 0 && !named.contains(field.spec->name);
  };
  return step.manifest().whole && std::ranges::any_of(fields_in(step), is_unused) ? all : names;
}

}  // namespace tp::upkeep
