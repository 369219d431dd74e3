// What synthetic simulations send, and when. Everything here follows from the Workload alone, so the
// generator's parts and the verifier agree without talking to each other.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "operator/load/field/field.hpp"
#include "rank/client/session.hpp"

namespace tp::load {

// One of several machines that share a job.
struct Part {
  uint32_t index = 0;
  uint32_t count = 1;
  [[nodiscard]] bool owns(uint64_t item) const { return item % count == index; }
};

struct RankId {
  uint32_t simulation = 0;
  uint32_t rank = 0;  // Also the number of its block, or its seat.
};

// A declared run, or one of the loads of whole steps in operator/load/step_plan.hpp. In those, a writer's
// ended step takes the place of a block wherever blocks are due, answered or counted.
enum class LoadKind : uint8_t { kBlocks, kFields, kAmr, kParticles };

struct Workload {
  std::string prefix = "sim";
  std::string run;
  uint64_t seed = 1;
  uint32_t simulations = 4;
  uint32_t ranks = 8;
  uint32_t busy_simulations = 0;  // The first so many have busy_factor times the ranks.
  uint32_t busy_factor = 20;
  uint32_t largest = 0;   // The k-th simulation has at least a k-th of so many ranks.
  uint32_t together = 1;  // Parts take so many ranks at a time.
  uint32_t steps = 3;

  LoadKind load = LoadKind::kBlocks;
  uint32_t fields = 4;      // Of a whole step, or the columns of its particles.
  uint32_t boxes = 4;       // AMR: a writer's on level 0, on average.
  uint64_t rows = 100'000;  // Particles: a writer's, on average.

  Extent block{128, 128, 128};
  Dtype dtype = Dtype::kFloat32;
  FieldKind kind = FieldKind::kTurbulence;
  std::string file;  // A raw field to send instead.
  Extent file_shape{};
  uint64_t file_checksum = 0;
  std::optional<double> fill_value;
  BoundKind bound = BoundKind::kAbsolute;
  double error = 1e-3;
  CodecMode codec = CodecMode::kFast;
  Encode encode = Encode::kAuto;
  std::optional<double> features_above;
  bool pictures = false;

  double period_s = 30;  // With 0, a block is due once the last one is saved and this one is made.
  double spread_s = 0;
  double stagger_s = 0;
  uint32_t stragglers = 0;  // In each simulation.
  double straggler_delay_s = 5;
  double view_delay_s = 0;
  bool cold = false;  // Ranks open only when their first block is due.
  double change_refused = 0;
  double resend = 0;

  std::vector<RunUid> uids;  // Of the simulations' runs, once they have been looked up in the store.

  [[nodiscard]] bool has_whole_steps() const { return load != LoadKind::kBlocks; }
  [[nodiscard]] bool is_sent_raw() const { return encode == Encode::kHelper && !has_whole_steps(); }
  // For messages: what a rank's number names, and what is acknowledged.
  [[nodiscard]] const char* sender() const { return has_whole_steps() ? "writer" : "block"; }
  [[nodiscard]] const char* units() const { return has_whole_steps() ? "writers' steps" : "blocks"; }

  [[nodiscard]] uint32_t ranks_of(uint32_t simulation) const;
  [[nodiscard]] std::vector<RankId> ranks_in(const Part& part) const;
  [[nodiscard]] uint64_t block_bytes() const { return cells_in(block) * size_of(dtype); }
  [[nodiscard]] RunId run_of(uint32_t simulation) const;
  // The field that so many blocks along each axis make up.
  [[nodiscard]] FieldSpec field_over(const Extent& grid) const;
  [[nodiscard]] Declaration declaration_of(uint32_t simulation) const;
  [[nodiscard]] Box box_of(const RankId& id) const;

  // Counted from the agreed start.
  [[nodiscard]] Duration due_after(const RankId& id, StepIndex step) const;
  [[nodiscard]] Duration view_delay_of(const RankId& id) const;
  // Whether the rank sends other bytes once this block has been refused.
  [[nodiscard]] bool changes_refused(const RankId& id, StepIndex step) const;
  // The step, up to `saved`, whose block the rank sends again after saving that one.
  [[nodiscard]] std::optional<StepIndex> resends_after(const RankId& id, StepIndex saved) const;
};

constexpr uint32_t kMaxSimulations = 4096;
constexpr uint64_t kMaxBlocksInAll = 200'000'000;

// Blocks along each axis: as near to a cube as the count allows.
Extent grid_of(uint64_t blocks);

// kInvalid names what is wrong. The members above need a workload that has passed.
Result<> check_workload(const Workload& workload);

// Reads the workload's file, if it has one. Sets file_checksum if that is 0, and otherwise checks it.
Result<std::unique_ptr<FieldSource>> open_field(Workload& workload);

void to_json(nlohmann::json& json, const Workload& workload);
// Throws on a missing or mistyped entry.
void from_json(const nlohmann::json& json, Workload& workload);

}  // namespace tp::load
