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

Result<> remove(const Options& options) {
  if (options.all == options.before.has_value())
    return fail(Code::kInvalid, "give one of --before STEP and --all");
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  return (options.before ? remove_steps(*run, *options.before) : remove_all(*run, options.store))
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
}  // namespace tp::cli::rm_command
