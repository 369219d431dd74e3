#include "operator/restore/restore.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <random>

#include "common/format/layout.hpp"
#include "common/store/open.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/results_options.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/local_pool.hpp"
#include "operator/restore/backup.hpp"

namespace tp::cli::restore_command {
namespace {

struct Options {
  std::string pool;
  std::string name;
  std::string from;
  std::string run;
};

// The run whose folder this is, if it is one of the simulation's in the store.
std::optional<std::string> run_in_store(const PoolFile& pool, const Options& options) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path folder = fs::canonical(options.from, error);
  if (error ||
      !fs::equivalent(folder.parent_path(), fs::path(pool.store) / layout::name_folder(options.name), error))
    return std::nullopt;
  return layout::unescape(folder.filename().string());
}

Result<Run> open_source(Store& store, const Options& options, const std::optional<std::string>& stored) {
  if (!stored) {
    return restore::open_backup(options.from, options.name).map([](const restore::Backup& backup) {
      return backup.run;
    });
  }
  return identify_run(store, {options.name, *stored})
      .and_then([&](const RunId& id) { return read_run_info(store, id); })
      .map([&](RunInfo&& info) { return borrow_run(store, std::move(info)); });
}

void report(const RunId& run, const restore::Restored& restored) {
  fmt::print("Restored {}, with {} published steps and {} saved blocks of later ones. {}\n", to_string(run),
             restored.published, restored.saved_blocks,
             restored.is_closed ? "It is closed." : "A job can go on with it.");
  if (restored.replaced) {
    fmt::print(
        "The run that had this name is closed, and is now listed as {}. `tidepool rm --all` deletes it.\n",
        restored.replaced->run);
  }
  for (const std::string& note : restored.notes) fmt::print("{}\n", note);
}

Result<> restore_run(const Options& options) {
  if (options.from.empty() && options.run.empty())
    return fail(Code::kInvalid, "give --from, or --run for a copy that is already in its place in the store");
  const Result<PoolFile> pool = read_operator_file(options.pool);
  if (!pool) return fail(pool.error());
  const Result<std::unique_ptr<Store>> store =
      open_store(pool->store, StoreAge::kMustExist, std::chrono::minutes(2));
  if (!store) return fail(store.error());
  const std::optional<std::string> stored = options.from.empty() ? options.run : run_in_store(*pool, options);
  const Result<Run> from = open_source(**store, options, stored);
  if (!from) return fail(from.error());
  std::random_device device;
  const RunId to{options.name, options.run.empty() ? from->id().run : options.run,
                 uid_from(std::uniform_int_distribution<uint64_t>()(device))};
  const restore::Request request{.from = *from,
                                 .to = to,
                                 .pool = local::name_of_pool(*pool, options.pool),
                                 .is_in_place = stored == to.run,
                                 .may_replace_any = !options.run.empty(),
                                 .progress = local::throttled(show_progress)};
  return restore::restore_run(**store, request).map([&](const restore::Restored& restored) {
    report(to, restored);
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("NAME", options->name, "The simulation")->required();
  app.add_option(
      "--from", options->from,
      "A copy of a run's folder, or its s3:// prefix. Without it, the folder that --run has in the store");
  app.add_option("--run", options->run, "The name that the run gets [the one that it was declared with]");
  return [options] { return restore_run(*options); };
}

const Command kCommand(Audience::kUsers, "restore",
                       "Check a copy of a run's folder, and make it the run of a name", define);

}  // namespace
}  // namespace tp::cli::restore_command
