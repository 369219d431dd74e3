// A window is a function of published steps alone, and a derived step is a window of one. So any helper may
// compute any share of it, any number of times, and the one exclusive create of its manifest decides which
// attempt counts.
#pragma once

#include "common/format/manifest.hpp"

namespace tp::upkeep {

// What a helper works on at once. With all four statistics of float64, that takes up to 150 MiB.
constexpr uint64_t kBatchValues = uint64_t{1} << 21;

// One field on one level. A static one is copied, so that readers find its coordinates and masks.
struct WindowInput {
  FieldSpec field;  // Its attributes are in WindowPlan::attributes, and only `missing_value` is here too.
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  std::vector<bool> counts;           // For each step of the window.
  std::vector<Statistic> statistics;  // A copy has kMin.
  double absolute_error = 0;          // The largest of each kind among those steps.
  double pointwise_error = 0;
  bool is_reversed = false;  // Its scale is negative, so its lowest number stands for its highest value.
  MSGPACK_DEFINE(field, kind, level, counts, statistics, absolute_error, pointwise_error, is_reversed)

  [[nodiscard]] int64_t steps() const { return std::count(counts.begin(), counts.end(), true); }
};

struct Tile {
  uint32_t input = 0;  // Position in WindowPlan::inputs.
  Box box;
  MSGPACK_DEFINE(input, box)
};
using Batch = std::vector<Tile>;

// Derived fields on one grid, for tiles that are computed in this order.
struct Sweep {
  std::vector<uint32_t> derivations;  // Positions in Declaration::derived.
  std::vector<Box> tiles;
  MSGPACK_DEFINE(derivations, tiles)
};

struct DerivedOutput {
  FieldSpec field;
  ArrayKind kind = ArrayKind::kBoxes;
  std::string
      problem;  // Why the step's fields do not fit its expression. The derived step then has this text.
};

struct WindowName {
  RunId source;
  StepIndex first = 0;  // Its first step there.
  RunId target;
  StepIndex index = 0;       // Its own step there.
  uint64_t leaves_free = 0;  // What its files must leave in the store, as in Store::put_leaving().
  MSGPACK_DEFINE(source, first, target, index, leaves_free)
};

struct WindowPlan {
  WindowName name;
  std::string owner;
  int64_t number = 0;
  std::vector<WindowInput> inputs;
  std::vector<std::vector<Batch>> shares;
  std::map<std::string, int64_t> steps_of;            // By field. 0 if it changes, so that it has no result.
  std::optional<std::array<int64_t, 2>> step_bounds;  // The first and the last step that count.
  std::optional<std::array<double, 2>> time_bounds;
  StepAttributes attributes;  // The run's and the inputs'.
  // Only a derived step has these. Its inputs are the static fields.
  std::map<uint32_t, DerivedOutput> derived;  // By position in Declaration::derived.
  std::vector<Sweep> sweeps;                  // They are shares too.
  StepLabel label;
  uint64_t source_bytes = 0;  // What the step that it is derived from has stored.

  [[nodiscard]] size_t share_count() const { return shares.size() + sweeps.size(); }
};

// What one or several shares have made of an input.
struct InputResult {
  std::vector<FieldResult> results;  // For each of its statistics.
  double lowest = 0;                 // Of the valid values that went in, and zero.
  double highest = 0;
  MSGPACK_DEFINE(results, lowest, highest)
};

struct WindowResult {
  std::vector<std::string> files;
  std::map<uint32_t, InputResult> inputs;
  uint64_t stored_bytes = 0;  // Of one share.
  std::map<uint32_t, FieldResult> derived;
  MSGPACK_DEFINE(files, inputs, stored_bytes, derived)
  std::string problem;  // If set, why the step gets none of its derived fields.
};

struct Share {
  WindowName window;
  std::map<uint32_t, WindowInput> inputs;
  std::vector<Batch> batches;
  std::optional<Sweep> sweep;  // In place of batches.
  MSGPACK_DEFINE(window, inputs, batches, sweep)
};

}  // namespace tp::upkeep
