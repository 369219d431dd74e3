#include "operator/restore/fsck.hpp"

#include <fmt/format.h>

#include "front/cli/pool_options.hpp"
#include "front/cli/results_options.hpp"
#include "operator/local/local_pool.hpp"
#include "results/reader/describe.hpp"

namespace tp::cli::fsck_command {
namespace {

struct Options {
  std::string store;
  restore::Selection selection;
  bool as_json = false;
};

bool is_damage(const restore::Fault& fault) { return fault.error.code == Code::kCorrupt; }

Json json_of(const restore::Findings& findings) {
  Json faults = Json::array();
  for (const restore::Fault& fault : findings.faults) {
    faults.push_back({{"name", fault.run.name},
                      {"run", fault.run.run},
                      {"step", fault.step ? Json(*fault.step) : Json()},
                      {"damaged", is_damage(fault)},
                      {"cause", fault.error.message}});
  }
  return {{"runs", findings.runs}, {"steps", findings.steps}, {"faults", faults}};
}

void print_text(const restore::Findings& findings) {
  for (const restore::Fault& fault : findings.faults) {
    fmt::print("{}{} {}: {}\n", to_string(fault.run), fault.step ? fmt::format(" step {}", *fault.step) : "",
               is_damage(fault) ? "is damaged" : "could not be checked", fault.error.message);
  }
  if (findings.faults.empty())
    fmt::print("Whole: {} in {}.\n", counted(findings.steps, "step"), counted(findings.runs, "run"));
}

Result<> check(const Options& options) {
  if (options.selection.name.empty() && !options.selection.run.empty())
    return fail(Code::kInvalid, "--run needs the simulation's name");
  const auto show = local::throttled(show_progress);
  const auto progress = [&](const RunId& run, size_t done, size_t total) {
    show(fmt::format("{}: {} of {} steps", to_string(run), done, total));
  };
  const Result<restore::Findings> findings =
      restore::check_location(options.store, options.selection, progress);
  if (!findings) return fail(findings.error());
  if (options.as_json) {
    fmt::print("{}\n", json_text(json_of(*findings)));
  } else {
    print_text(*findings);
  }
  if (findings->faults.empty()) return {};
  return fail(Code::kCorrupt, "{} among {} in {}", counted(findings->faults.size(), "fault"),
              counted(findings->steps, "step"), counted(findings->runs, "run"));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("STORE", options->store, "A store, a pool's folder or file, or a copy of a run's folder")
      ->required();
  app.add_option("NAME", options->selection.name, "Only this simulation");
  app.add_option("--run", options->selection.run, "Only this run of it");
  app.add_flag("--json", options->as_json, "Print JSON");
  return [options] { return check(*options); };
}

const Command kCommand(Audience::kUsers, "fsck",
                       "Check that a store or a backup reads whole, and name what does not", define);

}  // namespace
}  // namespace tp::cli::fsck_command
