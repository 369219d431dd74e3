#include "helper/upkeep/window_step.hpp"

#include <numeric>

#include "common/format/distinct.hpp"
#include "common/format/layout.hpp"
#include "common/format/narrowing.hpp"
#include "common/format/step_index.hpp"
#include "common/store/lasting_attributes.hpp"
#include "common/store/run_folder.hpp"
#include "common/store/step_numbers.hpp"
#include "helper/publish/draft.hpp"
#include "helper/upkeep/outputs.hpp"
#include "helper/upkeep/share.hpp"
#include "helper/upkeep/sweep.hpp"
#include "results/reader/decisions.hpp"

namespace tp::upkeep {
namespace {

class WindowDrafter {
 public:
  WindowDrafter(const WindowPlan& plan, std::vector<std::string> files) {
    manifest_ = {.step = plan.name.index, .files = std::move(files)};
    manifest_.whole = {plan.number, static_cast<uint32_t>(manifest_.files.size())};
    manifest_.files.emplace_back();
  }

  // The first of a name stays.
  void add(FieldSpec field, ArrayKind kind, uint32_t level, FieldResult result, Attributes attributes = {}) {
    const auto namesake = outputs_.lower_bound({field.name, 0});
    if (namesake != outputs_.end() && namesake->first.first == field.name &&
        namesake->second.field.is_static != field.is_static)
      return;
    if (kind == ArrayKind::kText && outputs_.contains({field.name, level})) return;
    index_.attributes[field.name] = std::move(attributes);
    std::ranges::sort(result.blocks, {}, [](const StoredBlock& block) { return block.box.first(); });
    const std::pair key(field.name, level);
    outputs_.try_emplace(key, Output{std::move(field), kind, std::move(result)});
  }

  // One number or a pair, which goes into the index file.
  template <class T, size_t kCount>
  void add_label(std::string name, const std::array<T, kCount>& numbers) {
    FieldSpec field{.name = std::move(name),
                    .dimensions = 1,
                    .shape = {1, 1, kCount},
                    .dtype = std::is_integral_v<T> ? Dtype::kInt64 : Dtype::kFloat64};
    if (kCount > 1) field.axis_names[2] = "bounds";
    add_values(std::move(field), kCount > 1 ? ArrayKind::kBoxes : ArrayKind::kScalar,
               std::as_bytes(std::span(numbers)));
  }

  // Likewise.
  void add_values(FieldSpec field, ArrayKind kind, ByteSpan values) {
    const auto [bytes, stats] = encode_chunk({.dtype = field.dtype}, field.shape, values);
    const StoredBlock block{.box = field.domain(),
                            .file = manifest_.whole->index_file,
                            .offset = total_size(index_.values),
                            .chunks = {{static_cast<uint32_t>(bytes.size()), checksum(bytes.span())}}};
    index_.values.push_back(bytes);
    if (kind == ArrayKind::kText) field.shape = {1, 1, 1};
    add(std::move(field), kind, 0, {.blocks = {block}, .stats = stats});
  }

  StepDraft finish() {
    WholeStep& whole = *manifest_.whole;
    DistinctValues<FieldSpec> forms(whole.forms);
    for (auto& [key, output] : outputs_) {
      FieldSpec& form = output.field;
      WholeField listed{std::exchange(form.name, {}), std::exchange(form.units, {}), output.kind, key.second};
      listed.form = forms.position_of(form);
      listed.error = component_error(form);
      place(output.result.blocks, form.rank(), listed);
      output.result.blocks.clear();
      index_.figures.push_back(std::move(output.result));
      whole.fields.push_back(std::move(listed));
    }
    index_.endings.resize(1);
    return {.manifest = std::move(manifest_), .index = std::move(index_)};
  }

 private:
  struct Output {
    FieldSpec field;
    ArrayKind kind;
    FieldResult result;
  };

  void place(std::span<const StoredBlock> blocks, size_t rank, WholeField& listed) {
    IndexLayout layout{std::vector<uint32_t>(blocks.size(), 0), {}, std::vector<uint32_t>(blocks.size(), 1)};
    IndexChunks chunks;
    std::map<uint32_t, uint64_t> ends;
    for (const StoredBlock& block : blocks) {
      layout.files.push_back(block.file);
      layout.add_box(block.box, rank);
      uint64_t size = 0;
      for (const auto& [bytes, sum] : block.chunks) {
        size += chunks.sizes.emplace_back(bytes);
        chunks.checksums.push_back(sum);
      }
      chunks.gaps.push_back(
          static_cast<int64_t>(block.offset - std::exchange(ends[block.file], block.offset + size)));
      listed.stored_bytes += size;
      listed.cells += block.box.cells();
      ++listed.boxes;
    }
    index_.places.push_back({encode_index_layout(layout), encode_index_chunks(chunks)});
  }

  Manifest manifest_;
  IndexDraft index_;
  std::map<std::pair<std::string, uint32_t>, Output> outputs_;  // By name and level.
};

void add_results(const WindowPlan& plan, WindowResult& result, bool of_static, WindowDrafter& drafter) {
  for (uint32_t position = 0; position < plan.inputs.size(); ++position) {
    const WindowInput& input = plan.inputs[position];
    if (input.field.is_static != of_static) continue;
    InputResult& made = result.inputs[position];
    made.results.resize(input.statistics.size());  // It may be all holes.
    for (size_t each = 0; each < made.results.size(); ++each) {
      const Statistic statistic = input.statistics[each];
      FieldSpec field = output_field(input, statistic);
      const Stats& stats = made.results[each].stats;
      set_bound(input, statistic, {made.lowest, made.highest, stats.count > 0 ? stats.max : 0}, field);
      drafter.add(std::move(field), input.kind, input.level, std::move(made.results[each]),
                  output_attributes(input, statistic, plan.attributes.at(input.field.name)));
    }
  }
}

// Leaves out the values that were stored only to be analysed, and the files that have nothing else.
void drop_unstored(const WindowPlan& plan, WindowResult& result) {
  std::vector<std::string> files;
  std::map<uint32_t, uint32_t> positions;
  const auto keep = [&](FieldResult& field) {
    const auto renumber = [&](uint32_t& file) {
      const auto [position, is_new] = positions.try_emplace(file, files.size());
      if (is_new) files.push_back(result.files.at(file));
      file = position->second;
    };
    for (StoredBlock& block : field.blocks) renumber(block.file);
    for (Attachment& attachment : field.attachments) renumber(attachment.file);
  };
  for (auto& [derivation, made] : result.derived) {
    if (plan.derived.at(derivation).field.unstored) made.blocks.clear();
    keep(made);
  }
  for (auto& [input, made] : result.inputs) std::ranges::for_each(made.results, keep);
  result.files = std::move(files);
}

void add_derived(const WindowPlan& plan, WindowResult& result, WindowDrafter& drafter) {
  const auto problem_of = [&](const DerivedOutput& output) -> const std::string& {
    return output.problem.empty() ? result.problem : output.problem;
  };
  for (const auto& [derivation, output] : plan.derived) {
    if (!problem_of(output).empty()) continue;
    FieldResult& made = result.derived.at(derivation);
    FieldSpec field = with_kept_bound(output.field, made.error);
    Attributes attributes = std::exchange(field.attributes, {});
    const ArrayKind kind = field.unstored ? ArrayKind::kBoxes : output.kind;
    drafter.add(std::move(field), kind, 0, std::move(made), std::move(attributes));
  }
  for (const auto& [derivation, output] : plan.derived) {
    const std::string& problem = problem_of(output);
    if (problem.empty()) continue;
    drafter.add_values({.name = with_suffix(output.field.name, "_problem"),
                        .dimensions = 1,
                        .shape = {1, 1, problem.size()},
                        .dtype = Dtype::kUint8},
                       ArrayKind::kText, bytes_of(problem));
  }
}

StepDraft draft_window(const WindowPlan& plan, WindowResult result) {
  drop_unstored(plan, result);
  WindowDrafter drafter(plan, std::move(result.files));
  add_derived(plan, result, drafter);
  if (plan.step_bounds) {
    drafter.add_label("first_step", std::array{plan.step_bounds->front()});
    drafter.add_label("last_step", std::array{plan.step_bounds->back()});
  }
  if (plan.time_bounds) drafter.add_label(kTimeBounds, *plan.time_bounds);
  for (const auto& [name, steps] : plan.steps_of)
    drafter.add_label(with_suffix(name, "_steps"), std::array{steps});
  add_results(plan, result, false, drafter);
  add_results(plan, result, true, drafter);
  StepDraft draft = drafter.finish();
  draft.manifest.label = plan.label;
  if (plan.time_bounds)
    draft.manifest.label.time = std::midpoint(plan.time_bounds->front(), plan.time_bounds->back());
  if (plan.attributes.contains("")) draft.index.attributes[""] = plan.attributes.at("");
  for (const char* own : {kWindowStepsAttribute, kFirstWindowAttribute})
    draft.index.attributes[""].erase(own);
  return draft;
}

}  // namespace

Result<bool> publish_window(Store& store, const WindowPlan& plan, WindowResult result, int64_t unix_ms) {
  const RunId& run = plan.name.target;
  const StepIndex step = plan.name.index;
  StepDraft draft = draft_window(plan, std::move(result));
  Manifest& manifest = draft.manifest;
  manifest.published_unix_ms = unix_ms;
  const StepAttributes attributes = std::exchange(draft.index.attributes, {});
  return put_window_file(store, plan.name, finish_index(manifest, std::move(draft.index), ""), ".index")
      .and_then([&](const std::string& name) {
        manifest.files.back() = name;
        return note_step_number(store, run, step, plan.number, manifest.whole->has_static_fields());
      })
      .and_then([&] { return note_attributes(store, run, step, attributes, true); })
      .and_then([&] { return put_window_file(store, plan.name, {encode_manifest(manifest)}, ".draft"); })
      .and_then([&](const std::string& file) {
        const Deed deed{Deed::kAddWindow, run, plan.owner, {step, step + 1}, file};
        RunFolder folder(store, run);
        return do_if(store, deed,
                     [&] { return has_file(folder, layout::closed(run)).map(std::logical_not()); });
      })
      .map([](const std::optional<Removed>& done) { return done.has_value(); });
}

}  // namespace tp::upkeep
