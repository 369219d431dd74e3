#include "workload.hpp"

#include <cstring>

namespace tp::sim {
namespace {

FieldSpec plan_field(Random& random, std::string name, uint32_t blocks) {
  FieldSpec field{.name = std::move(name), .shape = {2ULL * blocks, 2, 3}, .blocks = blocks};
  if (random.chance(0.7)) {
    field.bound = BoundKind::kAbsolute;
    field.error = 0.01;
  }
  if (random.chance(0.15)) field.features_above = 50;
  return field;
}

// Slabs whose cuts move from step to step. Some are empty.
Box box_of(const RunFacts& run, StepIndex step, const FieldBlock& place) {
  const FieldSpec& field = run.declaration.fields[place.field];
  if (run.badly_tiled == step) return {{}, field.shape};
  const auto cut = [&](uint32_t block) -> uint64_t {
    const uint64_t even = field.shape[0] / field.blocks * block;
    return block == 0 || block == field.blocks ? even : even - 1 + mix(step, block) % 3;
  };
  return {{cut(place.block), 0, 0},
          {cut(place.block + 1) - cut(place.block), field.shape[1], field.shape[2]}};
}

class RunPlanner {
 public:
  RunPlanner(History& history, RunId id, Duration span, bool crowded)
      : random_(history.world.random), span_(span) {
    const bool is_long = !crowded && random_.chance(0.01);
    const bool is_crowd = crowded || (!is_long && random_.chance(0.005));
    steps_ = is_long ? 110 : random_.from_to(2, is_crowd ? 2 : 6);
    ranks_ = crowded ? random_.from_to(16, 48) : is_crowd ? 200 : random_.from_to(2, 5);
    Declaration declaration{std::move(id), static_cast<int64_t>(random_.below(3)), 10};
    const uint32_t blocks = is_crowd ? ranks_ : random_.from_to(2, is_long ? 2 : 6);
    declaration.fields.push_back(plan_field(random_, "a", blocks));
    spread_ = is_crowd || random_.chance(0.4) ? 1ms : 50ms;
    if (!is_long && random_.chance(0.3)) {
      FieldSpec& second = declaration.fields.emplace_back(plan_field(random_, "b", random_.from_to(1, 3)));
      second.every = random_.from_to(1, 3);
      if (random_.chance(0.03)) second = {.name = "b", .shape = {3, 256, 384}, .every = 4};  // Two chunks.
      if (random_.chance(0.25))  // Most of these blocks need credit, and some travel in several parts.
        second = {.name = "b", .shape = {4, 128, 256}, .blocks = 2, .every = 3};
    }
    run_ = &history.runs[declaration.id];
    run_->declaration = normalize(std::move(declaration)).value();
    if (random_.chance(0.03)) run_->badly_tiled = random_.below(steps_);
    has_straggler_ = is_long || random_.chance(0.15);
  }

  void add_ranks(std::vector<RankPlan>& ranks) {
    // The simulation may die in mid-step.
    const StepIndex last_whole = random_.chance(0.15) ? random_.below(steps_) : steps_;
    for (size_t rank = 0; rank < ranks_; ++rank) {
      std::vector<Errand> errands = errands_of(rank, std::min(steps_, last_whole + rank % 2));
      if (!errands.empty() && random_.chance(0.03)) errands.erase(errands.begin());  // Later steps fill up.
      if (random_.chance(0.15)) ranks.push_back(plan_rank({echo_of(errands, random_.below(2) * 100)}));
      RankPlan& plan = ranks.emplace_back(plan_rank({errands}));
      if (random_.chance(0.2)) plan.threads.push_back(echo_of(errands, random_.chance(0.2) ? 200 : 0));
      plan.changes_refused_bytes = random_.chance(0.5);
    }
    if (random_.chance(0.03))  // Beyond the limit on open steps.
      ranks.push_back(plan_rank({{{.due = random_.up_to(span_), .step = 600'000, .once = true}}}));
  }

 private:
  RankPlan plan_rank(std::vector<std::vector<Errand>> threads) {
    return {run_->declaration.id, static_cast<Encode>(random_.below(3)), false, std::move(threads)};
  }

  std::vector<Errand> errands_of(size_t rank, StepIndex steps) {
    std::vector<Errand> errands;
    const Duration lag = has_straggler_ && rank == 0 ? span_ : random_.around(10us, spread_);
    for (StepIndex step = 0; step < steps; ++step) {
      for (const Slot slot : run_->declaration.slots_in(step)) {
        if (slot % ranks_ == rank) errands.push_back({lag + span_ / steps_ * step, step, slot});
      }
    }
    return errands;
  }

  // Some of the errands again: at the same instant, or long after.
  std::vector<Errand> echo_of(const std::vector<Errand>& errands, uint32_t variant) {
    std::vector<Errand> echoes;
    const Duration lag = random_.chance(0.5) ? 0ms : random_.around(1ms, span_);
    for (const Errand& errand : errands) {
      if (random_.chance(0.6)) echoes.push_back({errand.due + lag, errand.step, errand.slot, variant});
    }
    return echoes;
  }

  Random& random_;
  Duration span_;
  Duration spread_{0};  // Of a burst.
  StepIndex steps_ = 0;
  size_t ranks_ = 0;
  bool has_straggler_ = false;
  RunFacts* run_ = nullptr;
};

}  // namespace

void declare(History& history, const RunId& id, FieldSpec field) {
  Declaration declaration{id, 0, 10};
  declaration.fields.push_back(std::move(field));
  history.runs[id].declaration = normalize(std::move(declaration)).value();
}

Workload plan_workload(History& history, bool crowded) {
  Random& random = history.world.random;
  Workload workload{.span = random.around(300ms, 20s)};
  const size_t first = history.runs.size();
  const std::array<RunId, 3> ids{
      {{"jet", std::to_string(first)}, {"jet", std::to_string(first + 1)}, {"flame", std::to_string(first)}}};
  for (const RunId& id : std::span(ids).first(random.from_to(1, ids.size())))
    RunPlanner(history, id, workload.span, crowded && id == ids.front()).add_ranks(workload.ranks);
  return workload;
}

RankPlan plan_large_run(History& history) {
  const RunId id{"large", "0"};
  declare(history, id, plan_field(history.world.random, "a", 8000));
  return {.run = id, .threads = {{Errand{}}}};
}

std::vector<RankPlan> plan_load(History& history, const Load& load) {
  Random& random = history.world.random;
  declare(history, load.run,
          {.name = "a", .shape = {2ULL * load.ranks, 16, load.kilobytes * 8}, .blocks = load.ranks});
  const auto encode = static_cast<Encode>(random.below(3));
  std::vector<RankPlan> ranks;
  for (Slot slot = 0; slot < load.ranks; ++slot) {
    std::vector<Errand> errands;
    if (random.chance(load.first_step_share))
      errands.push_back({random.up_to(load.first_step_takes), 0, slot});
    for (StepIndex step = 1; step < load.steps; ++step)
      errands.push_back({load.period * step + random.up_to(100ms), step, slot});
    ranks.push_back({load.run, encode, random.chance(0.3), {std::move(errands)}});
  }
  return ranks;
}

std::vector<RankPlan> plan_one_machine(History& history) {
  constexpr uint32_t kBlocks = 25'000;
  constexpr uint32_t kSmall = 310;
  constexpr uint32_t kLarge = 10;  // Of three chunks each.
  static_assert((kSmall + 9 * kLarge) * (256 << 10) == kOneMachineBytes);
  Random& random = history.world.random;
  std::vector<RankPlan> plans;
  const auto add_run = [&](const RunId& id, uint64_t planes, uint32_t blocks, uint32_t ranks) {
    declare(history, id, {.name = "a", .shape = {planes * blocks, 64, 64}, .blocks = blocks});
    for (Slot rank = 0; rank < ranks; ++rank) {
      const Errand errand{random.up_to(1s), 0, rank * (blocks / ranks)};
      plans.push_back({id, Encode::kHelper, false, {{errand}}});
    }
  };
  add_run({"wide", "0"}, 16, kBlocks, kSmall);
  add_run({"wide", "1"}, 9 * 16, 2000, kLarge);
  return plans;
}

std::vector<RankPlan> plan_encoders(History& history) {
  constexpr uint32_t kBlocks = 100;
  const RunId id{"wide", "2"};
  const uint64_t planes = history.world.random.from_to(60, 600);  // From one chunk to ten.
  FieldSpec field = plan_field(history.world.random, "a", kBlocks);
  field.shape = {planes * kBlocks, 64, 64};
  field.features_above.reset();
  declare(history, id, std::move(field));
  std::vector<RankPlan> plans;
  for (const Encode encode : {Encode::kHelper, Encode::kRank})
    plans.push_back({id, encode, false, {{Errand{0ms, 0, static_cast<Slot>(plans.size())}}}});
  return plans;
}

std::vector<RankPlan> plan_latecomers(History& history, Duration second_step) {
  constexpr uint32_t kRanks = 60;
  Random& random = history.world.random;
  const RunId id{"late", "0"};
  const uint32_t stride = random.chance(0.5) ? 1 : 33;
  declare(history, id, plan_field(random, "a", kRanks * stride));
  std::vector<RankPlan> ranks;
  for (Slot slot = 0; slot < kRanks * stride; slot += stride) {
    std::vector<Errand> errands{{second_step + random.up_to(300ms), 1, slot}};
    if (random.chance(0.5)) errands.insert(errands.begin(), {0ms, 0, slot});
    ranks.push_back({id, static_cast<Encode>(random.below(3)), random.chance(0.3), {errands}});
  }
  return ranks;
}

std::vector<RankPlan> plan_steps(History& history, const RunId& id, uint32_t blocks, uint32_t ranks,
                                 const std::vector<Duration>& times) {
  Random& random = history.world.random;
  declare(history, id, plan_field(random, "a", blocks));
  std::vector<RankPlan> plans;
  for (Slot rank = 0; rank < ranks; ++rank) {
    std::vector<Errand> errands;
    for (StepIndex step = 0; step < times.size(); ++step)
      errands.push_back({times[step] + random.up_to(100ms), step, rank * (blocks / ranks)});
    plans.push_back({id, static_cast<Encode>(random.below(3)), false, {std::move(errands)}});
  }
  return plans;
}

OutgoingBlock make_block(History& history, const BlockName& block, uint32_t variant) {
  const RunFacts& run = history.runs.at(block.run);
  const FieldBlock place = run.declaration.block_at(block.slot);
  const Box box = box_of(run, block.step, place);
  const FreshBuffer values(box.cells() * sizeof(float));
  Random noise(checksum(bytes_of(to_text(block)), variant));
  for (size_t offset = 0; offset < values.bytes.size(); offset += sizeof(float)) {
    const auto value = static_cast<float>(100 * noise.fraction());
    std::memcpy(&values.bytes[offset], &value, sizeof(float));
  }
  OutgoingBlock outgoing = prepare_block(run.declaration, run.declaration.step_number(block.step),
                                         place.field, place.block, box, {}, chunks_from(values.buffer))
                               .value();
  Version& version = history.version(block, outgoing.digest);
  version.box = box;
  version.variant = variant;
  version.values = values.buffer;
  return outgoing;
}

}  // namespace tp::sim
