#include "whole_steps.hpp"

#include "common/format/part_builder.hpp"
#include "rank/client/outgoing_part.hpp"

namespace tp::sim {
namespace {

constexpr uint32_t kMostParts = 4;

// Each step after an attempt that is abandoned, now and then.
std::vector<Errand> errands_of_seat(Random& random, Slot seat, StepIndex steps, Duration lag, Duration period,
                                    uint32_t variant) {
  std::vector<Errand> errands;
  for (StepIndex step = 0; step < steps; ++step) {
    if (random.chance(0.1)) errands.push_back({lag + period * step, step, seat, variant + 50, true});
    errands.push_back({lag + period * step, step, seat, variant});
  }
  return errands;
}

void plan_writers(History& history, const RunId& id, Workload& workload) {
  Random& random = history.world.random;
  const auto writers =
      static_cast<uint32_t>(random.chance(0.15) ? random.from_to(8, 16) : random.from_to(1, 4));
  const StepIndex steps = writers < 3 && random.chance(0.2) ? 24 : random.from_to(2, writers > 4 ? 3 : 6);
  RunFacts& run = history.runs[id];
  run.declaration = normalize({.id = id, .writers = writers}).value();
  if (writers > 1 && random.chance(0.05)) run.badly_tiled = random.below(steps);
  const StepIndex last_whole = random.chance(0.15) ? random.below(steps) : steps;  // The job may die.
  const bool has_straggler = random.chance(0.2);
  const Duration period = random.chance(0.2) ? 1ms : workload.span / steps;
  const auto add_program = [&](Slot seat, Duration lag, uint32_t variant) {
    std::vector<Errand> errands =
        errands_of_seat(random, seat, std::min(steps, last_whole + seat % 2), lag, period, variant);
    workload.ranks.push_back({id,
                              static_cast<Encode>(random.below(3)),
                              random.chance(0.5),
                              {std::move(errands)},
                              random.chance(0.5)});
  };
  for (Slot seat = 0; seat < writers; ++seat) {
    const Duration lag = has_straggler && seat == 0 ? workload.span : random.around(10us, 50ms);
    add_program(seat, lag, 0);
    if (random.chance(0.25))
      add_program(seat, lag + (random.chance(0.5) ? 0ms : random.around(1ms, workload.span)),
                  random.below(2) * 100);
  }
}

}  // namespace

Workload plan_whole_steps(History& history) {
  Random& random = history.world.random;
  Workload workload{.span = random.around(300ms, 20s)};
  for (uint64_t left = random.from_to(1, 2); left > 0; --left)
    plan_writers(history, {"blast", std::to_string(history.runs.size())}, workload);
  return workload;
}

int64_t number_of(const RunFacts& run, StepIndex step, uint32_t seat) {
  return static_cast<int64_t>(3 * step * step) - 7 + (run.badly_tiled == step && seat == 0 ? 1 : 0);
}

// The ending has the writer's plane of level 0, and each earlier part a plane of level 1. That level has
// holes, so only the endings tell when it is complete.
std::vector<OutgoingBlock> make_parts(History& history, const BlockName& seat, uint32_t variant) {
  const RunFacts& run = history.runs.at(seat.run);
  Random noise(checksum(bytes_of(to_text(seat)), variant));
  const uint64_t writers = run.declaration.writers;
  const uint64_t width = mix(seat.step, writers) % 16 == 0 ? 20'000 : 6;  // A wide one needs credit.
  const std::array levels{FieldSpec{.name = "a", .shape = {writers, 1, 3}},
                          FieldSpec{.name = "a", .shape = {writers * kMostParts, 2, width}, .holes = true}};
  std::vector<OutgoingBlock> parts;
  std::vector<Digest> digests;
  std::vector<Label> labels;
  for (uint32_t n = 0, count = noise.from_to(1, kMostParts); n < count; ++n) {
    const uint32_t level = n + 1 < count ? 1 : 0;
    const FieldSpec& field = levels.at(level);
    const Box box{{level == 0 ? seat.slot : seat.slot * kMostParts + n, 0, 0},
                  {1, field.shape[1], field.shape[2]}};
    std::vector<float> cells(box.cells());
    std::ranges::generate(cells, [&] { return static_cast<float>(noise.fraction()); });
    const Buffer values = Buffer::copy_of(std::as_bytes(std::span(cells)));
    const PartPlace place{seat.run, seat.step, number_of(run, seat.step, seat.slot), seat.slot, n};
    Record part = build_part(place, {{{&field, ArrayKind::kBoxes, level, box, values.span()}}}).value();
    if (level == 0) make_ending(part, digests, {});
    Version& version = history.version({seat.run, seat.step, part.header.slot}, part.header.digest);
    version.box = box;
    version.variant = variant;
    version.values = values;
    if (level == 0) version.earlier = labels;
    labels.push_back(version.label);
    digests.push_back(part.header.digest);
    parts.push_back(outgoing_part(part));
  }
  return parts;
}

}  // namespace tp::sim
