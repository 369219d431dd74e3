#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"

namespace tp::cli::migrate_command {
namespace {

struct Options {
  std::string pool;
  std::vector<std::filesystem::path> folders;
  bool without_missing = false;
};

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("FOLDER", options->folders, "The folder of every helper; a local pool's own are known");
  app.add_flag("--without-missing", options->without_missing,
               "Go on without the folders that it misses, and give up what only they held");
  return [options] {
    const auto print = [](const std::string& line) { fmt::print("{}\n", line); };
    return local::migrate_offline(options->pool, options->folders, options->without_missing,
                                  {.progress = print})
        .map([] { fmt::print("Migrated. Start a helper in each of the folders.\n"); });
  };
}

const Command kCommand("migrate", "Upgrade a pool whose helpers ended under an earlier release", define);

}  // namespace
}  // namespace tp::cli::migrate_command
