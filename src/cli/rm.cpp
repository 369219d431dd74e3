#include <thread>

#include "admin/admin_client.hpp"
#include "cli/results_options.hpp"
#include "reader/removal.hpp"

namespace tp::cli::rm_command {
namespace {

constexpr auto kLookAgain = 200ms;
constexpr auto kPatience = 60s;  // Without a new file to delete.

struct Options : RunOptions {
  std::optional<int64_t> before;
  bool all = false;
  bool restore_older = false;
};

// A full store cannot show it, so the pool is asked, if the command names one.
bool is_closed_in_pool(const std::string& location, const RunId& run) {
  const Result<PoolFile> pool = read_pool_file(location);
  if (!pool) return false;
  const Result<PoolStatus> status = AdminClient(*pool).pool_status();
  return status && status->doubt.empty() && std::ranges::any_of(status->runs, [&](const RunSummary& known) {
           return known.id == run && known.closed;
         });
}

Result<Removed> remove_all(const Run& run, const std::string& location) {
  using Clock = std::chrono::steady_clock;
  Result<bool> closed = run.closed();
  if (closed == false && !is_closed_in_pool(location, run.id())) return remove_run(run);
  Removed early;
  for (auto headway = Clock::now(); closed == false; closed = run.closed()) {
    if (Clock::now() - headway > kPatience) {
      return fail(Code::kTimeout,
                  "deleted {} steps and freed {}, but {} is still listed, since the pool waits for a helper "
                  "or the store. "
                  "See `tidepool status`, and repeat the command",
                  early.steps, size_text(early.bytes), to_string(run.id()));
    }
    const Result<Removed> removed = remove_stored_so_far(run);
    if (!removed) return removed;
    early.steps += removed->steps;
    early.bytes += removed->bytes;
    if (removed->bytes > 0) headway = Clock::now();
    std::this_thread::sleep_for(kLookAgain);
  }
  return remove_run(run).map([&](Removed removed) {
    removed.steps += early.steps;
    removed.bytes += early.bytes;
    return removed;
  });
}

void report(const Run& run, const Removed& removed) {
  fmt::print("Deleted {} steps of {}, and freed {}\n", removed.steps, to_string(run.id()),
             size_text(removed.bytes));
  if (removed.unrecorded) {
    fmt::print(stderr,
               "The store takes no write yet, so their manifests stay until the next `tidepool rm`: {}\n",
               removed.unrecorded->message);
  }
  if (!removed.kept_first) return;
  if (const Result<int64_t> first = run.numbering().number_of(0))
    fmt::print("Kept step {}, which holds the static fields of every step\n", *first);
}

// Names the steps that the run keeps out of the timeline. A store that cannot tell changes nothing.
void report_superseded(const Reader& reader, const RunId& run) {
  const auto tenures = reader.history(run.name).and_then(tenures_in);
  if (!tenures) return;
  const auto found = parts_of(*tenures).and_then(
      [&](const std::vector<TimelinePart>& parts) { return superseded_in(*tenures, parts); });
  for (const SupersededSteps& steps : found.value_or(std::vector<SupersededSteps>())) {
    if (steps.successor.run.id() == run) fmt::print("{}.\n", to_string(steps));
  }
}

Result<> restore_older(const Run& run) {
  return restore_older_runs(run).map(
      [&] { fmt::print("The timeline is now as if {} had never run\n", to_string(run.id())); });
}

// The run that the command names, if it is deleted and still replaces older ones.
std::optional<Run> deleted_restart(const Reader& reader, const Options& options) {
  for (const PastRun& past : reader.history(options.name).value_or(std::vector<PastRun>())) {
    if (past.deleted && past.run.id().run == options.run) return past.run;
  }
  return std::nullopt;
}

Result<> remove(const Options& options) {
  if (options.all == options.before.has_value())
    return fail(Code::kInvalid, "give one of --before STEP and --all");
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  if (options.restore_older) {
    if (!options.all || !options.run) return fail(Code::kInvalid, "--restore-older needs --all and --run");
    if (const std::optional<Run> deleted = deleted_restart(*reader, options)) return restore_older(*deleted);
  }
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  const Result<Removed> removed =
      options.before ? remove_steps(*run, *options.before) : remove_all(*run, options.store);
  if (!removed) return fail(removed.error());
  report(*run, *removed);
  if (options.restore_older) return restore_older(*run);
  if (options.all) report_superseded(*reader, run->id());
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app, "Which run; needed if there are several");
  app.add_option("--before", options->before, "Delete the published steps with lower numbers than this");
  app.add_flag("--all", options->all, "Delete the whole run, which must be closed");
  app.add_flag("--restore-older", options->restore_older,
               "With --all: put the steps that this restart superseded back into the timeline");
  return [options] { return remove(*options); };
}

const Command kCommand("rm", "Delete a run, or its old steps", define);

}  // namespace
}  // namespace tp::cli::rm_command
