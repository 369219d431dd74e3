#include <fmt/format.h>

#include "common/format/text.hpp"
#include "front/cli/results_options.hpp"
#include "results/export/output.hpp"
#include "results/reader/describe.hpp"
#include "results/reader/figures.hpp"
#include "results/reader/quantiles.hpp"
#include "results/reader/summaries.hpp"
#include "results/reader/value_text.hpp"

namespace tp::cli::show_command {
namespace {

struct Options : RunOptions {
  std::optional<int64_t> step;
  bool json = false;
  std::string attachments;
};

void print_attributes(const Attributes& attributes) {
  for (const auto& [name, attribute] : attributes) fmt::print("  {} = {}\n", name, to_string(attribute));
}

void print_declared(const FieldSpec& field, std::string_view aspect) {
  fmt::print("{}{}: {} {} in {} blocks, {}", field.name, aspect,
             fmt::join(own_axes(field, field.domain().lengths()), "x"), type_text(field.dtype), field.blocks,
             describe(field)["bound"].get<std::string>());
  if (field.bound != BoundKind::kLossless) fmt::print(" error {}", field.error);
  if (!field.units.empty()) fmt::print(", in {}", field.units);
  if (field.fill_value) fmt::print(", fill value {}", *field.fill_value);
  if (field.every > 1) fmt::print(", in one step out of {}", field.every);
  if (field.is_static) fmt::print(", static");
  if (!field.axis_names[2].empty()) {
    fmt::print(", along ({})", fmt::join(describe(field)["axes"].get<std::vector<std::string>>(), ", "));
  }
  if (field.narrowed) fmt::print(", rounded from double precision");
  if (field.nodal != decltype(field.nodal){}) fmt::print(", nodal");
  fmt::print("\n");
  print_attributes(field.attributes);
}

void print_published(const FieldSpec& spec, const FieldResult& field) {
  const Stats stats = statistics_of(field);
  if (!field.blocks.empty()) {
    fmt::print("  stored     {} for {} of values\n", size_text(stored_bytes(field)),
               size_text(raw_bytes(field, spec.dtype)));
  }
  fmt::print("  cells      {} valid, {} NaN, {} Inf, {} fill\n", stats.count, stats.nan_count,
             stats.inf_count, stats.fill_count);
  if (stats.count > 0) {
    fmt::print("  values     min {:g}, max {:g}, mean {:g}, variance {:g}\n", stats.min, stats.max,
               stats.mean, variance(stats));
    const auto estimate = [&](double probability) {
      const Estimate found = quantile(stats, probability);
      return fmt::format("{:g} (within {:.2g})", found.value, found.error);
    };
    fmt::print("  quartiles  {}, {}, {}\n", estimate(0.25), estimate(0.5), estimate(0.75));
  }
  if (const Stats& levels = stats.levels(); stats.components() > 1 && levels.count > 0) {
    fmt::print("  magnitude  min {:g}, max {:g}, mean {:g}\n", levels.min, levels.max, levels.mean);
  }
  constexpr size_t kLongestLine = 200;
  const Json analyses = whole_field_analyses(field);
  for (const auto& [name, value] : analyses.items()) {
    std::string text = value.dump(-1, ' ', /*ensure_ascii=*/true);
    if (text.size() > kLongestLine) text = text.substr(0, kLongestLine) + "... (--json shows it all)";
    fmt::print("  {:<9}  {}\n", name, text);
  }
  for (const Attachment& attachment : field.attachments) {
    fmt::print("  attached   {} ({})\n", attachment.name, size_text(attachment.size));
  }
}

Result<> print_field(const Step& step, const FieldResult& field) {
  const FieldSpec& spec = step.spec(field);
  const StepFields::Entry& entry = step.outline().entry(field.field);
  if (has_boxes(entry.kind)) {
    print_declared(spec, entry.kind == ArrayKind::kRows ? ", rows"
                         : entry.level > 0              ? fmt::format(", level {}", entry.level)
                                                        : "");
    print_published(spec, field);
    return {};
  }
  fmt::print("{}: ", spec.name);
  return value_text(step, field).map([&](const std::string& value) {
    fmt::print("{}{}\n", value, spec.units.empty() ? "" : ", in " + spec.units);
    print_attributes(spec.attributes);
  });
}

Result<> print_text(const Run& run, const Json& json, const std::optional<Step>& step) {
  const Declaration& declaration = step ? step->declaration() : run.declaration();
  fmt::print("{}, run {}: {}{}\npublished steps: {}\n", run.id().name, run.id().run,
             json["state"].get<std::string>(),
             declaration.writers > 0 ? ", " + counted(declaration.writers, "writer") : "",
             steps_text(json["steps"]));
  print_attributes(declaration.attributes);
  if (step) {
    const StepLabel& label = step->manifest().label;
    fmt::print("step {}{}{}\n", step->number(), label.cycle ? fmt::format(", cycle {}", *label.cycle) : "",
               label.time ? fmt::format(", time {}", *label.time) : "");
    if (!step->has_values()) fmt::print("It has been dropped, and this is its summary.\n");
  }
  for (const FieldSpec& field : declaration.fields) {
    fmt::print("\n");
    Result<std::vector<const FieldResult*>> levels;
    if (step) levels = step->load(step->outline().ids_of(field.name));
    if (!levels) return fail(levels.error());
    if (levels->empty()) print_declared(field, "");
    if (levels->empty() && step) fmt::print("  not in this step\n");
    for (const FieldResult* level : *levels) {
      if (Result<> printed = print_field(*step, *level); !printed) return printed;
    }
  }
  return {};
}

Result<> write_attachments(const Step& step, const std::filesystem::path& folder) {
  const Result<std::vector<const FieldResult*>> fields = step.fields();
  if (!fields) return fail(fields.error());
  return fill_new_folder(folder, [&]() -> Result<> {
    for (const FieldResult* field : *fields) {
      for (const Attachment& attachment : field->attachments) {
        // An analysis names its files, and escapes whatever it takes from the declaration.
        if (attachment.name.starts_with('.') || attachment.name.find('/') != std::string::npos)
          return fail(Code::kCorrupt, "an attachment's name, {}, is no file name",
                      quoted_text(attachment.name));
        const auto path = folder / file_name_for(step.spec(*field).name) / attachment.name;
        Result<> done = step.attachment(*field, attachment.name).and_then([&](const Buffer& bytes) {
          return write_new_file(path, {bytes.span()});
        });
        if (!done) return done;
        fmt::print(stderr, "wrote {}\n", path.string());
      }
    }
    return {};
  });
}

Result<> show(const Options& options) {
  const Result<Run> run = options.open();
  if (!run) return fail(run.error());
  const Result<RunState> state = run->state();
  if (!state) return fail(state.error());
  const Result<std::vector<int64_t>> steps = run->steps();
  if (!steps) return fail(steps.error());

  std::optional<Step> step;
  if (options.step || !steps->empty()) {
    const Result<Step> found =
        step_or_summary(*run, options.step ? *options.step : steps->back()).and_then(&Step::with_attributes);
    if (!found) return fail(found.error());
    step = *found;
  }
  const Result<Json> described = step && options.json ? describe(*step) : Result<Json>(tl::in_place);
  if (!described) return fail(described.error());
  Json json = describe(run->info());
  json.update(
      {{"closed", is_closed(*state)}, {"state", name_of(*state)}, {"steps", *steps}, {"step", *described}});
  if (options.json) {
    fmt::print("{}\n", json_text(json));
  } else if (Result<> printed = print_text(*run, json, step); !printed) {
    return printed;
  }
  if (options.attachments.empty()) return {};
  if (!step) return fail(Code::kNotFound, "no step is published, so there are no attachments");
  return write_attachments(*step, options.attachments);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app);
  app.add_option("--step", options->step, "Which step; the latest by default");
  app.add_flag("--json", options->json, "Print JSON, with histograms and whole analyses");
  app.add_option("--attachments", options->attachments,
                 "Write the step's pictures and other files to this new folder");
  return [options] { return show(*options); };
}

const Command kCommand(Audience::kUsers, "show", "Show a run's fields, and the analysis of one step", define);

}  // namespace
}  // namespace tp::cli::show_command
