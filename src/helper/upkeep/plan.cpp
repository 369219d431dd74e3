#include "helper/upkeep/plan.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"
#include "common/format/no_data.hpp"
#include "helper/upkeep/cover.hpp"
#include "helper/upkeep/derived_plan.hpp"
#include "helper/upkeep/outputs.hpp"
#include "results/reader/error_bound.hpp"

namespace tp::upkeep {
namespace {

constexpr uint64_t kLeastTileValues = uint64_t{1} << 20;
constexpr size_t kMostTilesInABatch = 512;
constexpr size_t kMostBatchesInAShare = 16;  // They share one reading of the manifests.
constexpr size_t kEnoughShares = 64;

// Whole blocks, if they are all alike, so that no chunk is decoded twice.
Point tile_shape(const Point& shape, Point tile, Dtype dtype) {
  for (size_t axis = 0; axis < kMaxAxes; ++axis) tile[axis] = std::min(tile[axis], shape[axis]);
  const auto values = [&] { return Box::of({}, tile).cells() * components_of(dtype); };
  for (size_t axis = kMaxAxes; axis-- > 0;) {
    while (values() < kLeastTileValues && tile[axis] < shape[axis])
      tile[axis] = std::min(2 * tile[axis], shape[axis]);
  }
  for (uint64_t& side : tile) side = std::clamp<uint64_t>(kBatchValues / (values() / side), 1, side);
  return tile;
}

void for_each_tile(const Box& box, const Point& tile, const std::function<void(const Box&)>& visit) {
  Point count = box.lengths();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) count[axis] = (count[axis] - 1) / tile[axis] + 1;
  for_each_row(Box::of({}, count), [&](Point corner) {
    for (size_t axis = 0; axis < kMaxAxes; ++axis)
      corner[axis] = box.first()[axis] + corner[axis] * tile[axis];
    for (uint64_t left = count.back(); left > 0; --left, corner.back() += tile.back())
      visit(intersect(Box::of(corner, tile), box));
  });
}

// All that says where a cell lies, and what its number means.
std::string meaning_of(const FieldSpec& field, ArrayKind kind) {
  std::vector<FieldAxis> axes = axes_of(field);
  for (FieldAxis& axis : axes) axis.stretched = false;
  Attributes scale = field.attributes;
  std::erase_if(scale,
                [](const auto& item) { return item.first != "scale_factor" && item.first != "add_offset"; });
  return serialize(std::tie(kind, field.dtype, axes, field.units, field.fill_value, scale)) +
         fmt::format("{:a}", fmt::join(exact_marks_of(field), " "));
}

struct Surveyed {
  Cover cover;
  WindowInput input;
  std::string meaning;
  Box largest;  // Of its blocks.

  Result<> add(std::span<const StoredBlock> blocks) {
    std::vector<Box> boxes;
    for (const StoredBlock& block : blocks) {
      if (block.box.cells() > largest.cells()) largest = block.box;
      boxes.push_back(block.box);
    }
    if (!input.field.holes && largest.cells() > 0) boxes = {input.field.domain()};
    return cover.add_step(std::move(boxes));
  }
};

class Planner {
 public:
  Planner(WindowPlan& plan, size_t steps, uint32_t length) : plan_(plan), steps_(steps), length_(length) {}

  // In the order of the steps.
  Result<> add(const Step& step) {
    bool counts = false;
    for (const OwnField& field : fields_in(step)) {
      if (!field.spec->over_time.has_window(length_)) continue;
      counts = true;
      if (Result<> added = add(step, field, step.manifest().step - plan_.name.first); !added) return added;
    }
    if (!counts) return {};
    plan_.attributes[""] = step.declaration().attributes;
    const double time = step.manifest().label.time.value_or(NAN);
    auto& times = plan_.time_bounds;
    if (!plan_.step_bounds) times = {time, time};
    if (!std::isfinite(time)) times.reset();
    if (times) times = {std::min((*times)[0], time), std::max((*times)[1], time)};
    plan_.step_bounds = {plan_.step_bounds ? plan_.step_bounds->front() : step.number(), step.number()};
    return {};
  }

  Result<> add_static_fields(const Step& first) {
    for (const OwnField& field : fields_in(first)) {
      const ArrayKind kind = field.entry->kind;
      if (!field.spec->is_static || kind == ArrayKind::kRows || kind == ArrayKind::kText) continue;
      if (Result<> added = add(first, field, 0); !added) return added;
    }
    return {};
  }

  Result<> finish() {
    std::vector<Batch> batches;
    uint64_t values = 0;
    for (auto& [key, surveyed] : fields_) {
      const FieldSpec& field = surveyed.input.field;
      const bool changes = changing_.contains(field.name);
      if (!field.is_static) plan_.steps_of.try_emplace(field.name, changes ? 0 : surveyed.input.steps());
      if (changes || (field.is_static && passes_for_a_result(field.name))) continue;
      const Result<std::vector<Box>> pieces = surveyed.cover.finish();
      if (!pieces) return fail(pieces.error());
      const auto add_tile = [&](const Box& box) {
        const uint64_t more = box.cells() * components_of(field.dtype);
        if (batches.empty() || values + more > kBatchValues || batches.back().size() == kMostTilesInABatch) {
          batches.emplace_back();
          values = 0;
        }
        values += more;
        batches.back().push_back({static_cast<uint32_t>(plan_.inputs.size()), box});
      };
      for (const Box& piece : *pieces)
        for_each_tile(piece, tile_shape(piece.lengths(), surveyed.largest.lengths(), field.dtype), add_tile);
      plan_.inputs.push_back(std::move(surveyed.input));
    }
    const size_t each = std::clamp<size_t>(batches.size() / kEnoughShares, 1, kMostBatchesInAShare);
    plan_.shares.resize((batches.size() + each - 1) / each);
    for (size_t at = 0; at < batches.size(); ++at) plan_.shares[at / each].push_back(std::move(batches[at]));
    return {};
  }

 private:
  // Whether a field that has no result would have had one of this name.
  [[nodiscard]] bool passes_for_a_result(const std::string& name) const {
    return std::ranges::any_of(changing_, [&](const std::string& field) {
      return std::ranges::any_of(
          fields_.lower_bound({field, 0})->second.input.statistics,
          [&](Statistic statistic) { return output_name({.name = field}, statistic) == name; });
    });
  }

  Result<> add(const Step& step, const OwnField& own, size_t position) {
    const FieldSpec& field = *own.spec;
    Surveyed& surveyed =
        fields_.try_emplace({field.name, own.entry->level}, Surveyed{Cover(extra_boxes_)}).first->second;
    WindowInput& input = surveyed.input;
    const std::string meaning = meaning_of(field, own.entry->kind);
    if (surveyed.meaning.empty()) {
      surveyed.meaning = meaning;
      input = {field, own.entry->kind, own.entry->level, std::vector<bool>(steps_)};
      input.is_reversed = !field.is_static && scale_in(field.attributes) < 0;
      std::erase_if(input.field.attributes, [](const auto& one) { return one.first != kMissingValue; });
      if (field.is_static) input.statistics = {Statistic::kMin};
    } else if (field.is_static) {
      return {};  // A later step's own field has taken its name.
    }
    if (meaning != surveyed.meaning) changing_.insert(field.name);
    if (changing_.contains(field.name)) return {};
    input.counts[position] = true;
    input.field.holes |= field.holes;
    input.field.narrowed |= field.narrowed;
    for (size_t each = 0; each < field.over_time.windows.size(); ++each) {
      const auto statistic = static_cast<Statistic>(each);
      if (field.over_time.windows[each] == length_ && std::ranges::count(input.statistics, statistic) == 0)
        input.statistics.push_back(statistic);
    }
    ErrorBound error{.absolute = input.absolute_error, .pointwise = input.pointwise_error};
    error.add(field, {.error = own.entry->error});
    input.absolute_error = error.absolute;
    input.pointwise_error = error.pointwise;
    plan_.attributes[field.name] = field.attributes;
    if (surveyed.largest.cells() > 0 && !input.field.holes) return {};
    return step.load({&own.id, 1}).and_then([&](const auto& loaded) {
      return surveyed.add(loaded.front()->blocks);
    });
  }

  WindowPlan& plan_;
  size_t steps_;
  uint32_t length_;
  std::map<std::pair<std::string, uint32_t>, Surveyed> fields_;  // By name and level.
  std::set<std::string> changing_;
  size_t extra_boxes_ = 0;
};

}  // namespace

Result<WindowPlan> plan_window(const Run& run, WindowName name, StepIndex end, uint32_t length) {
  constexpr size_t kMostStepsAtOnce = 8;
  const Result<Source> source = Source::open(run);
  if (!source) return fail(source.error());
  const StepIndex first = name.first;
  WindowPlan plan{std::move(name), run.info().owner};
  Planner planner(plan, end - first, length);
  std::optional<int64_t> number;
  for (StepIndex next = first; next < end; next += kMostStepsAtOnce) {
    std::vector<std::optional<Step>> steps(std::min(kMostStepsAtOnce, end - next));
    Result<> added = run.store().overlap(steps.size(), [&](size_t at) {
      return source->described_step(next + at).map([&](const auto& step) { steps[at] = step; });
    });
    for (const std::optional<Step>& step : steps) {
      if (added && step) added = length == kDerivedSeries ? plan_derived(*step, plan) : planner.add(*step);
    }
    if (!added) return fail(added.error());
    if (next == first && steps.front()) number = steps.front()->number();
  }
  if (plan.name.index == 0 && source->has_static_fields()) {
    const Result<> added = source->described_step(0).and_then([&](const std::optional<Step>& step) {
      return step ? planner.add_static_fields(*step) : Result<>();
    });
    if (!added) return fail(added.error());
  }
  if (const Result<> cut = planner.finish(); !cut) return fail(cut.error());
  return (number ? *number : run.numbering().number_of(first)).map([&](int64_t found) {
    plan.number = found;
    return std::move(plan);
  });
}

Share share_of(const WindowPlan& plan, size_t position) {
  if (position >= plan.shares.size())
    return {.window = plan.name, .sweep = plan.sweeps[position - plan.shares.size()]};
  Share share{plan.name, {}, plan.shares[position]};
  for (const Batch& batch : share.batches) {
    for (const Tile& tile : batch) share.inputs.try_emplace(tile.input, plan.inputs[tile.input]);
  }
  return share;
}

}  // namespace tp::upkeep
