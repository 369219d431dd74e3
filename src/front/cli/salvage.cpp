#include "results/export/salvage.hpp"

#include <fmt/format.h>

#include "front/cli/results_options.hpp"

namespace tp::cli::salvage_command {
namespace {

struct Options : RunOptions {
  std::string folder;
};

void print_writers(const SalvagedStep& step) {
  fmt::print("step {}: {} written\n", step.number, counted(step.written, "array"));
  const auto shown = std::span(step.unended_by).first(std::min<size_t>(step.unended_by.size(), 16));
  if (!shown.empty()) {
    fmt::print("  not ended by {}: {}{}\n", counted(step.missing, "writer"), fmt::join(shown, ", "),
               shown.size() < step.missing ? ", ..." : "");
  }
  if (step.unended > 0)
    fmt::print("  also {} of attempts that were never ended, listed as unended\n",
               counted(step.unended, "array"));
}

void print_step(const Run& run, const SalvagedStep& step) {
  if (run.declaration().writers > 0) {
    print_writers(step);
  } else {
    fmt::print("step {}: {} blocks written, {} missing\n", step.number, step.written, step.missing);
  }
  if (step.unconfirmed > 0)
    fmt::print("  {} more may have been saved after the snapshot\n", step.unconfirmed);
  if (!step.tiling_fault.empty()) fmt::print("  {}\n", step.tiling_fault);
  for (const std::string& lost : step.lost) fmt::print("  saved but not readable: {}\n", lost);
}

Result<> salvage_run(const Options& options) {
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  const Result<SalvageReport> report = salvage(*run, options.folder, step_progress());
  if (!report) return fail(report.error());

  size_t lost = 0;
  size_t cut_short = 0;
  size_t unconfirmed = 0;
  for (const SalvagedStep& step : report->steps) {
    print_step(*run, step);
    unconfirmed += step.unconfirmed;
    lost += step.lost.size();
    cut_short += step.cut_short;
  }
  if (report->steps.empty() && report->currency != Currency::kSuperseded)
    fmt::print("No unpublished step of {} has a saved block\n", to_string(run->id()));
  fmt::print("Wrote {}\n", (std::filesystem::path(options.folder) / "index.json").string());
  if (report->closed && (report->currency == Currency::kSuperseded || unconfirmed > 0)) {
    return fail(
        Code::kCorrupt,
        "the store has lost the last snapshot of the ledger of {}, so this salvage may lack saved blocks",
        to_string(run->id()));
  }
  if (report->currency == Currency::kSuperseded) {
    return fail(
        Code::kInvalid,
        "{} is still open and has gone on since the snapshot of its ledger, so this salvage may lack saved "
        "blocks. Close the run with `tidepool close`, or stop the pool, and salvage again",
        to_string(run->id()));
  }
  if (unconfirmed > 0) {
    return fail(
        Code::kInvalid,
        "{} is still open, and {} blocks in the store are not in the snapshot of its ledger. Only the pool "
        "knows whether they are saved: close the run with `tidepool close` and salvage again",
        to_string(run->id()), unconfirmed);
  }
  if (!report->closed && report->currency == Currency::kUnknown) {
    return fail(
        Code::kInvalid,
        "{} is not closed, so this snapshot of its ledger may be out of date: it is from when version "
        "0.1.0 last stopped the pool. If the pool has run since, this salvage may lack saved blocks: close "
        "the run with `tidepool close` and salvage again",
        to_string(run->id()));
  }
  if (lost > 0) {
    return fail(
        Code::kCorrupt,
        "{} saved blocks could not be read from the store. Helpers may still hold them: start the pool, let "
        "it flush, and salvage again",
        lost);
  }
  if (cut_short > 0) {
    return fail(Code::kInvalid,
                "all that the store has is written, but {} of the nodal boxes came to the pool without the "
                "last layers, which neighbours repeat. index.json marks them with `{}`",
                cut_short, kLacksLastLayers);
  }
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app, "Which run; needed if there are several");
  app.add_option("FOLDER", options->folder, "A new folder, for the .npy files and index.json")->required();
  return [options] { return salvage_run(*options); };
}

const Command kCommand(Audience::kUsers, "salvage",
                       "Write out the saved blocks of steps that were never published", define);

}  // namespace
}  // namespace tp::cli::salvage_command
