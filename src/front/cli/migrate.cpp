#include "operator/migrate/migrate.hpp"

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"

namespace tp::cli::migrate_command {
namespace {

struct Options {
  std::string pool;
  std::vector<std::filesystem::path> folders;
  migrate::Assurances assured;
};

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("FOLDER", options->folders, "The folder of every helper; a local pool's own are known");
  app.add_flag("--without-missing", options->assured.without_missing,
               "Go on without the folders that it misses, and give up what only they held");
  app.add_flag("--vouch", options->assured.vouches,
               "Say that these are this pool's folders, and all of them, where nothing else can show it");
  return [options] {
    const auto print = [](const std::string& line) { fmt::print("{}\n", line); };
    return local::migrate_offline(options->pool, options->folders, options->assured, {.progress = print})
        .map([] { fmt::print("Migrated. Start a helper in each of the folders.\n"); });
  };
}

const Command kCommand(Audience::kOperators, "migrate",
                       "Upgrade a pool whose helpers ended under an earlier release", define);

}  // namespace
}  // namespace tp::cli::migrate_command
