#include "operator/load/generate.hpp"

#include <sys/mman.h>

#include <nlohmann/json.hpp>

#include "front/cli/command.hpp"
#include "front/cli/part_option.hpp"
#include "operator/load/choices.hpp"
#include "operator/load/figures.hpp"

namespace tp::cli::generate_command {
namespace {

struct Arguments {
  std::string pool;
  std::filesystem::path record;
  load::Workload workload;
  load::GenerateOptions options;
  bool json = false;
};

// CLI11's own range check lets NaN through.
CLI::Validator between(double low, double high) {
  const auto check = [=](const std::string& text) {
    double value = 0;
    const bool good = CLI::detail::lexical_cast(text, value) && value >= low && value <= high;
    return good ? "" : fmt::format("expected a number from {} to {}, but got {}", low, high, text);
  };
  return {check, ""};
}

CLI::Option* add_seconds(CLI::App& app, const char* name, double& value, const char* help) {
  return app.add_option(name, value, help)
      ->type_name("SECONDS")
      ->check(between(0, 1e7))
      ->capture_default_str();
}

template <class Choice>
CLI::Option* add_choice(CLI::App& app, const char* name, Choice& choice, const char* help) {
  const auto names = load::choice_names(choice);
  const auto set = [&choice](const std::string& text) { choice = load::choice_named<Choice>(text).value(); };
  return app.add_option_function<std::string>(name, set, help)
      ->check(CLI::IsMember(std::vector<std::string>(names.begin(), names.end())))
      ->default_str(std::string(load::choice_name(choice)));
}

CLI::Option* add_extent(CLI::App& app, const char* name, Extent& extent, const char* help) {
  const auto parse = [name, &extent](const std::string& text) {
    std::smatch sizes;
    if (!std::regex_match(text, sizes, std::regex(R"((\d{1,9})[xX](\d{1,9})[xX](\d{1,9}))"))) {
      throw CLI::ValidationError(name, "expected three sizes, such as 128x128x128, but got " + text);
    }
    extent = {std::stoull(sizes[1]), std::stoull(sizes[2]), std::stoull(sizes[3])};
  };
  return app.add_option_function<std::string>(name, parse, help)->type_name("ZxYxX");
}

void add_size_options(CLI::App& app, load::Workload& workload) {
  app.add_option("--simulations", workload.simulations, "Simulations")->capture_default_str();
  app.add_option("--ranks", workload.ranks, "Ranks in each; a rank sends one block a step, or is a writer")
      ->capture_default_str();
  app.add_option("--steps", workload.steps, "Steps of each")->capture_default_str();
  add_extent(app, "--block", workload.block,
             "Cells of a block or box; 8x8x16 for fields, and 16x16x16 for amr")
      ->default_str("128x128x128");
  app.add_option("--busy-simulations", workload.busy_simulations, "This many have more ranks than the rest");
  app.add_option("--busy-factor", workload.busy_factor, "How many times more")
      ->check(between(1, kMaxBlocksPerStep))
      ->capture_default_str();
  app.add_option("--largest", workload.largest,
                 "The first has this many ranks, the second half as many, and so on down to --ranks");
  app.add_option("--together", workload.together, "With --part, each part takes this many ranks in turn")
      ->capture_default_str();
  app.add_option("--prefix", workload.prefix, "Simulations are named PREFIX-0, PREFIX-1, ...")
      ->capture_default_str();
  app.add_option("--run", workload.run, "Their run; by default the start time in milliseconds");
}

void add_whole_step_options(CLI::App& app, load::Workload& workload) {
  add_choice(app, "--load", workload.load,
             "Declared blocks, or whole steps of many fields, AMR or particles");
  app.add_option("--fields", workload.fields, "Fields or columns of a whole step; 500 for --load fields")
      ->capture_default_str();
  app.add_option("--boxes", workload.boxes, "A writer's boxes on level 0 of AMR, on average")
      ->capture_default_str();
  app.add_option("--rows", workload.rows, "A writer's particles, on average")->capture_default_str();
}

Result<> check_options_of_load(const CLI::App& app, load::LoadKind kind) {
  using enum load::LoadKind;
  for (const auto& [name, applies] : {std::pair{"--fields", kind != kBlocks},
                                      {"--boxes", kind == kAmr},
                                      {"--rows", kind == kParticles},
                                      {"--block", kind != kParticles}}) {
    if (app.count(name) > 0 && !applies)
      return fail(Code::kInvalid, "{} does not apply to --load {}", name, load::choice_name(kind));
  }
  return {};
}

void add_field_options(CLI::App& app, load::Workload& workload) {
  app.add_option("--seed", workload.seed, "Seed of the fields and of every random choice")
      ->capture_default_str();
  add_choice(app, "--dtype", workload.dtype, "Type of the cells");
  auto* kind =
      add_choice(app, "--kind", workload.kind, "Turbulence, the same with 70% fill, or incompressible noise");
  auto* file =
      app.add_option("--file", workload.file, "Send this raw C-order field, repeated over the domain");
  auto* shape =
      add_extent(app, "--file-shape", workload.file_shape, "Its shape, and the default for --block");
  file->needs(shape->needs(file))->excludes(kind);
  app.add_option("--fill-value", workload.fill_value, "Its fill value")->needs(file);
  add_choice(app, "--bound", workload.bound, "Kind of error bound");
  app.add_option("--error", workload.error, "The bound; synthetic turbulence has a range of about 1")
      ->capture_default_str();
  add_choice(app, "--codec", workload.codec, "Codec mode");
  add_choice(app, "--encode", workload.encode, "Who compresses");
  app.add_option("--features-above", workload.features_above, "Ask for the regions above this value");
  app.add_flag("--pictures", workload.pictures, "Ask for pictures");
}

void add_timing_options(CLI::App& app, load::Workload& workload) {
  add_seconds(app, "--period", workload.period_s, "Time between steps; 0 sends them back to back");
  add_seconds(app, "--spread", workload.spread_s, "Each block is due up to this much later, at random");
  add_seconds(app, "--stagger", workload.stagger_s,
              "Each simulation starts and ends this long after the last");
  app.add_option("--stragglers", workload.stragglers, "This many ranks of each simulation run late");
  add_seconds(app, "--straggler-delay", workload.straggler_delay_s, "How late");
  add_seconds(app, "--view-delay", workload.view_delay_s, "Each uplink learns of new views up to this late");
  app.add_flag("--cold", workload.cold, "Open when the first block is due, so that opening counts as stall");
  app.add_option("--change-refused", workload.change_refused,
                 "Share of refused blocks retried with other bytes")
      ->check(between(0, 1));
  app.add_option("--resend", workload.resend, "Share of saves after which the rank sends a saved block again")
      ->check(between(0, 1));
}

void add_running_options(CLI::App& app, load::GenerateOptions& options) {
  auto* start =
      app.add_option("--start-at", options.start_at, "Unix time of the first burst; by default when ready")
          ->check(between(1e9, 9e9));
  add_part_option(app, options.part, "Run this share of the ranks; give every part the same workload")
      ->needs(start);
  add_choice(app, "--uplink", options.uplink,
             "Up to 128 ranks of a simulation share one, or each has its own");
  app.add_option("--processes", options.processes, "By default one a core, or more if descriptors need it");
  app.add_option("--memory-mb", options.memory_mb,
                 "Make blocks ahead if they fit in this; by default RAM / 4")
      ->check(between(0, 1e9));
  add_seconds(app, "--timeout", options.timeout_s,
              "A rank gives up on opening, or on a block, after this long");
  add_seconds(app, "--publish-wait", options.publish_wait_s,
              "At the end, wait this long for the next step to show");
  app.add_flag("!--no-watch", options.watch, "Do not read the store; there is then no publish lag");
}

void fill_in_defaults(const CLI::App& app, Arguments& arguments) {
  load::Workload& workload = arguments.workload;
  if (workload.run.empty()) {
    const double now = to_seconds(std::chrono::system_clock::now().time_since_epoch());
    workload.run = fmt::format("{:.0f}", arguments.options.start_at.value_or(now) * 1e3);
  }
  if (workload.load == load::LoadKind::kFields) {
    if (app.count("--fields") == 0) workload.fields = 500;
    if (app.count("--block") == 0) workload.block = {8, 8, 16};
  }
  if (workload.load == load::LoadKind::kAmr && app.count("--block") == 0) workload.block = {16, 16, 16};
  if (!workload.file.empty()) {
    workload.file = std::filesystem::absolute(workload.file);
    if (app.count("--block") == 0 && !workload.has_whole_steps()) workload.block = workload.file_shape;
  }
  // The figures come from the record, so one is kept in memory even if nobody wants it.
  if (arguments.record.empty())
    arguments.record = fmt::format("/proc/self/fd/{}", ::memfd_create("record", MFD_CLOEXEC));
}

Result<> run(const Arguments& arguments) {
  const auto generated =
      load::generate(arguments.workload, arguments.pool, arguments.record, arguments.options);
  if (!generated) return fail(generated.error());
  const Result<load::LoadRecord> record = load::read_records({&arguments.record, 1});
  if (!record) return fail(record.error());
  const nlohmann::json figures = load::figures_of(*record);
  fmt::print("{}", arguments.json ? figures.dump() + "\n" : load::describe_figures(figures));
  if (generated->unsaved_blocks > 0)
    return fail(Code::kUnavailable, "{} {} were not saved", generated->unsaved_blocks,
                arguments.workload.units());
  if (figures.at("outcomes").at("error") != 0) return fail(Code::kUnavailable, "some resent blocks failed");
  if (generated->unseen_steps > 0) {
    return fail(Code::kTimeout, "{} steps did not become visible. {}", generated->unseen_steps,
                generated->watch_problem);
  }
  return {};
}

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("pool", arguments->pool, "The pool's folder, or a pool file")->required();
  app.add_option("--record", arguments->record, "Write every attempt and answer here, for `verify`");
  app.add_flag("--json", arguments->json, "Print the figures as JSON");
  add_size_options(app, arguments->workload);
  add_whole_step_options(app, arguments->workload);
  add_field_options(app, arguments->workload);
  add_timing_options(app, arguments->workload);
  add_running_options(app, arguments->options);
  return [&app, arguments] {
    fill_in_defaults(app, *arguments);
    return check_options_of_load(app, arguments->workload.load).and_then([&] { return run(*arguments); });
  };
}

const Command command(Audience::kTesters, "generate",
                      "Run synthetic simulations against a pool, and print their stall", define);

}  // namespace
}  // namespace tp::cli::generate_command
