#include "operator/load/step_plan.hpp"

#include "operator/load/field/tile.hpp"
#include "rank/writer/step_catalog.hpp"

namespace tp::load {
namespace {

constexpr uint64_t kMostRowsOverMean = 4;

uint64_t seed_of_step(const Workload& workload, uint32_t simulation, StepIndex step) {
  return random_at(random_at(scramble(~workload.seed), simulation), step);
}

Extent coarse_grid(const Workload& workload, uint32_t simulation) {
  return grid_of(uint64_t{workload.ranks_of(simulation)} *
                 (workload.load == LoadKind::kAmr ? workload.boxes : 1));
}

FieldSpec form_on_level(const Workload& workload, uint32_t simulation, uint32_t level) {
  FieldSpec form = workload.field_over(coarse_grid(workload, simulation));
  for (uint64_t& length : form.shape) length <<= level;
  form.spacing.fill(1.0 / (1U << level));
  if (workload.load == LoadKind::kParticles) {
    form.dimensions = 1;
    form.shape = {1, 1, kMaxRows};
  }
  return form;
}

// Each coarse box has one eighth refined, and so has that. This is the one of them on `level`.
Box nested_box(const Workload& workload, const Extent& grid, uint64_t coarse, uint32_t level, uint64_t seed) {
  Box box{{coarse / grid[2] / grid[1], coarse / grid[2] % grid[1], coarse % grid[2]}, workload.block};
  for (size_t axis = 0; axis < 3; ++axis) {
    const uint64_t finest = random_at(random_at(seed, coarse), axis) % (1U << (kAmrLevels - 1));
    box.start[axis] = ((box.start[axis] << level) + (finest >> (kAmrLevels - 1 - level))) * box.extent[axis];
  }
  return box;
}

// Writers stand in a row, with writer 0 first and the others in a new rotation for each step. The last
// quarter get nothing. Shares of level 0 grow along the row, those of level 1 fall, and the first has all of
// level 2.
std::vector<Box> dealt_boxes(const Workload& workload, const RankId& id, StepIndex step, uint32_t level) {
  const uint64_t seed = seed_of_step(workload, id.simulation, step);
  const uint64_t writers = workload.ranks_of(id.simulation);
  const uint64_t place = id.rank == 0 ? 0 : 1 + (id.rank + seed % writers) % (writers - 1);
  const uint64_t working = writers - writers / 4;
  const bool is_finest = level + 1 == kAmrLevels;
  if (place >= (is_finest ? 1 : working)) return {};

  const Extent grid = coarse_grid(workload, id.simulation);
  const uint64_t all = cells_in(grid);
  const auto dealt_before = [&](uint64_t turn) {
    return is_finest ? turn * workload.boxes : all * turn * turn / (working * working);
  };
  const uint64_t turn = level == 1 ? working - 1 - place : place;
  const uint64_t first = scramble(seed + level) % all;
  std::vector<Box> boxes;
  for (uint64_t n = dealt_before(turn); n < dealt_before(turn + 1); ++n)
    boxes.push_back(nested_box(workload, grid, (first + n) % all, level, seed));
  return boxes;
}

// A few writers have most of the rows. Each appends its own in two calls.
std::vector<Box> appended_rows(const Workload& workload, const RankId& id, StepIndex step) {
  const double luck = unit_interval(random_at(seed_of_step(workload, id.simulation, step), id.rank));
  const auto rows =
      static_cast<uint64_t>(static_cast<double>(kMostRowsOverMean * workload.rows) * luck * luck * luck);
  std::vector<Box> calls{{{}, {1, 1, rows / 3}}, {{0, 0, rows / 3}, {1, 1, rows - rows / 3}}};
  std::erase_if(calls, [](const Box& call) { return call.cells() == 0; });
  return calls;
}

}  // namespace

Result<> check_step_plan(const Workload& workload) {
  if (workload.fields == 0 || workload.fields > kMaxFieldsInAStep)
    return fail(Code::kInvalid, "there must be 1 to {} fields", kMaxFieldsInAStep);
  const double writers = workload.ranks_of(0);
  double boxes = writers;
  if (workload.load == LoadKind::kAmr) boxes = (2 * writers + 1) * workload.boxes;
  if (workload.load == LoadKind::kParticles) {
    boxes = 2 * writers;
    const uint64_t most = kMaxCallBytes / kMostRowsOverMean / workload.fields / size_of(workload.dtype);
    if (workload.rows == 0 || workload.rows > most)
      return fail(Code::kInvalid, "with these columns a writer must have 1 to {} rows on average", most);
    if (workload.pictures || workload.features_above)
      return fail(Code::kInvalid, "particles have no pictures or features");
  }
  if (boxes == 0 || boxes * workload.fields > kMaxArraysInAStep)
    return fail(Code::kInvalid, "a step must have 1 to {} arrays", kMaxArraysInAStep);
  FieldSpec largest = form_on_level(workload, 0, levels_of(workload) - 1);
  return normalize_field(largest);
}

std::vector<PlannedField> planned_fields(const Workload& workload, uint32_t simulation) {
  const bool has_rows = workload.load == LoadKind::kParticles;
  std::vector<PlannedField> fields;
  fields.reserve(levels_of(workload) * workload.fields);
  for (uint32_t level = 0; level < levels_of(workload); ++level) {
    FieldSpec spec = form_on_level(workload, simulation, level);
    invariant(normalize_field(spec).has_value(), "a checked workload has only valid fields");
    for (uint32_t n = 0; n < workload.fields; ++n) {
      spec.name = fmt::format("{}u{}", has_rows ? "ions/" : "", n);
      fields.push_back(
          {spec, has_rows ? ArrayKind::kRows : ArrayKind::kBoxes, level, level * workload.fields + n});
    }
  }
  return fields;
}

std::vector<Box> planned_boxes(const Workload& workload, const RankId& id, StepIndex step, uint32_t level) {
  if (workload.load == LoadKind::kAmr) return dealt_boxes(workload, id, step, level);
  if (workload.load == LoadKind::kParticles) return appended_rows(workload, id, step);
  return {workload.box_of(id)};
}

StepSize planned_size(const Workload& workload, const RankId& id, StepIndex step) {
  if (!workload.has_whole_steps()) return {1, workload.block_bytes()};
  StepSize size;
  for (uint32_t level = 0; level < levels_of(workload); ++level) {
    for (const Box& box : planned_boxes(workload, id, step, level)) {
      size.arrays += workload.fields;
      size.raw_bytes += workload.fields * box.cells() * size_of(workload.dtype);
    }
  }
  return size;
}

void fill_planned(const FieldSource& source, const WritersStep& of, const PlannedField& field, Box box,
                  std::span<std::byte> values) {
  // The rows of neighbours lie far apart in the source, so that one cannot pass for another.
  if (field.kind == ArrayKind::kRows) box.start[1] = uint64_t{of.id.rank} * 23;
  source.fill({of.id.simulation + uint64_t{kMaxSimulations + 1} * field.serial, of.step, of.variant}, box,
              values);
}

}  // namespace tp::load
