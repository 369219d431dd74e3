#include "cli/results_options.hpp"
#include "reader/removal.hpp"

namespace tp::cli {
namespace {

struct Options : RunOptions {
  std::optional<int64_t> before;
  bool all = false;
};

Result<> remove(const Options& options) {
  if (options.all == options.before.has_value())
    return fail(Code::kInvalid, "give one of --before STEP and --all");
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  return (options.before ? remove_steps(*run, *options.before) : remove_run(*run))
      .map([&](const Removed& removed) {
        fmt::print("Deleted {} steps of {}, and freed {}\n", removed.steps, to_string(run->id()),
                   size_text(removed.bytes));
        if (removed.unrecorded) {
          fmt::print(
              stderr,
              "The store takes no write yet, so their manifests stay until the next `tidepool rm`: {}\n",
              removed.unrecorded->message);
        }
        if (!removed.kept_first) return;
        fmt::print("Kept step {}, which holds the static fields of every step\n",
                   run->declaration().first_step);
      });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app, "Which run; needed if there are several");
  app.add_option("--before", options->before, "Delete the published steps with lower numbers than this");
  app.add_flag("--all", options->all, "Delete the whole run, which must be closed");
  return [options] { return remove(*options); };
}

const Command kCommand("rm", "Delete a run, or its old steps", define);

}  // namespace
}  // namespace tp::cli
