#include "operator/load/workload.hpp"

#include <cstring>
#include <fstream>
#include <sstream>

#include "operator/load/field/tile.hpp"
#include "operator/load/step_plan.hpp"
#include "rank/writer/step_catalog.hpp"

namespace tp::load {
namespace {

constexpr double kMaxSeconds = 1e7;

enum class Draw : uint8_t { kSpread, kViewDelay, kChange, kResend, kResendStep };

double draw(const Workload& workload, Draw what, const RankId& id, StepIndex step) {
  const uint64_t stream = random_at(scramble(workload.seed), static_cast<uint64_t>(what));
  return unit_interval(random_at(random_at(random_at(stream, id.simulation), id.rank), step));
}

Result<> check_counts(const Workload& workload) {
  if (workload.simulations == 0 || workload.simulations > kMaxSimulations) {
    return fail(Code::kInvalid, "there must be 1 to {} simulations", kMaxSimulations);
  }
  if (workload.busy_simulations > workload.simulations) {
    return fail(Code::kInvalid, "there are more busy simulations than simulations");
  }
  const uint64_t most = uint64_t{workload.ranks} * (workload.busy_simulations > 0 ? workload.busy_factor : 1);
  const uint32_t most_ranks = workload.has_whole_steps() ? kMaxWriters : kMaxBlocksPerStep;
  if (most == 0 || std::max<uint64_t>(most, workload.largest) > most_ranks) {
    return fail(Code::kInvalid, "a simulation must have 1 to {} ranks", most_ranks);
  }
  if (workload.together == 0) return fail(Code::kInvalid, "parts must take at least one rank at a time");
  if (workload.stragglers > workload.ranks)
    return fail(Code::kInvalid, "there are more stragglers than ranks");
  uint64_t blocks = 0;
  for (uint32_t i = 0; i < workload.simulations; ++i)
    blocks += uint64_t{workload.ranks_of(i)} * workload.steps;
  if (blocks == 0 || blocks > kMaxBlocksInAll) {
    return fail(Code::kInvalid, "a workload must have 1 to {} blocks over all its steps", kMaxBlocksInAll);
  }
  auto bytes = static_cast<double>(size_of(workload.dtype));
  for (const uint64_t cells : workload.block) bytes *= static_cast<double>(cells);
  const uint64_t most_bytes = workload.has_whole_steps() ? kMaxCallBytes : kMaxBlockBytes;
  if (bytes == 0 || bytes > static_cast<double>(most_bytes)) {
    return fail(Code::kInvalid, "a block must have at least one cell and at most {} bytes", most_bytes);
  }
  return {};
}

}  // namespace

Extent grid_of(uint64_t blocks) {
  Extent best{blocks, 1, 1};
  for (uint64_t x = 1; x * x * x <= blocks; ++x) {
    if (blocks % x != 0) continue;
    for (uint64_t y = x; x * y * y <= blocks; ++y) {
      if (blocks / x % y == 0 && blocks / x / y <= best[0]) best = {blocks / x / y, y, x};
    }
  }
  return best;
}

uint32_t Workload::ranks_of(uint32_t simulation) const {
  return std::max(simulation < busy_simulations ? ranks * busy_factor : ranks, largest / (simulation + 1));
}

std::vector<RankId> Workload::ranks_in(const Part& part) const {
  std::vector<RankId> owned;
  uint64_t position = 0;
  for (uint32_t simulation = 0; simulation < simulations; ++simulation) {
    for (uint32_t rank = 0; rank < ranks_of(simulation); ++rank) {
      if (part.owns(position++ / together)) owned.push_back({simulation, rank});
    }
  }
  return owned;
}

RunId Workload::run_of(uint32_t simulation) const {
  return {fmt::format("{}-{}", prefix, simulation), run,
          simulation < uids.size() ? uids[simulation] : RunUid::kUnknown};
}

FieldSpec Workload::field_over(const Extent& grid) const {
  FieldSpec field{.name = "u",
                  .shape = grid,
                  .dtype = dtype,
                  .bound = bound,
                  .error = bound == BoundKind::kLossless ? 0 : error,
                  .codec = codec,
                  .fill_value = kind == FieldKind::kFill ? kSyntheticFill : fill_value,
                  .features_above = features_above,
                  .pictures = pictures};
  for (size_t axis = 0; axis < 3; ++axis) field.shape[axis] *= block[axis];
  return field;
}

Declaration Workload::declaration_of(uint32_t simulation) const {
  if (has_whole_steps()) return {.id = run_of(simulation), .writers = ranks_of(simulation)};
  FieldSpec field = field_over(grid_of(ranks_of(simulation)));
  field.blocks = ranks_of(simulation);
  return {.id = run_of(simulation), .fields = {field}};
}

Box Workload::box_of(const RankId& id) const {
  const Extent grid = grid_of(ranks_of(id.simulation));
  const uint64_t row = id.rank / grid[2];
  return {{row / grid[1] * block[0], row % grid[1] * block[1], id.rank % grid[2] * block[2]}, block};
}

Duration Workload::due_after(const RankId& id, StepIndex step) const {
  return from_seconds(stagger_s * id.simulation + period_s * static_cast<double>(step) +
                      spread_s * draw(*this, Draw::kSpread, id, step) +
                      (id.rank < stragglers ? straggler_delay_s : 0));
}

Duration Workload::view_delay_of(const RankId& id) const {
  return from_seconds(view_delay_s * draw(*this, Draw::kViewDelay, id, 0));
}

bool Workload::changes_refused(const RankId& id, StepIndex step) const {
  return draw(*this, Draw::kChange, id, step) < change_refused;
}

std::optional<StepIndex> Workload::resends_after(const RankId& id, StepIndex saved) const {
  if (draw(*this, Draw::kResend, id, saved) >= resend) return std::nullopt;
  return static_cast<StepIndex>(draw(*this, Draw::kResendStep, id, saved) * static_cast<double>(saved + 1));
}

Result<> check_workload(const Workload& workload) {
  if (auto counts = check_counts(workload); !counts) return counts;
  for (const double seconds : {workload.period_s * workload.steps, workload.stagger_s * workload.simulations,
                               workload.spread_s, workload.straggler_delay_s, workload.view_delay_s}) {
    if (!(seconds >= 0 && seconds <= kMaxSeconds)) {
      return fail(Code::kInvalid, "periods and delays must add up to between 0 and {} s", kMaxSeconds);
    }
  }
  // The first simulation is the largest, and the last has the longest name.
  return normalize(workload.declaration_of(0))
      .and_then([&](auto&&) { return normalize(workload.declaration_of(workload.simulations - 1)); })
      .and_then([&](auto&&) { return workload.has_whole_steps() ? check_step_plan(workload) : Result<>(); });
}

Result<std::unique_ptr<FieldSource>> open_field(Workload& workload) {
  if (workload.file.empty()) return synthetic_field(workload.kind, workload.dtype, workload.seed);
  const std::ifstream file(workload.file, std::ios::binary);
  if (!file) return fail(Code::kNotFound, "cannot read {}: {}", workload.file, std::strerror(errno));
  std::ostringstream contents;
  contents << file.rdbuf();
  const Buffer values(std::move(contents).str());
  const uint64_t sum = checksum(values.span());
  if (workload.file_checksum != 0 && workload.file_checksum != sum) {
    return fail(Code::kInvalid, "{} has changed since it was sent", workload.file);
  }
  workload.file_checksum = sum;
  return repeated_field(values, workload.dtype, workload.file_shape).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", workload.file, error.message)};
  });
}

}  // namespace tp::load
