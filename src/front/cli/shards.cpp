#include <nlohmann/json.hpp>

#include "common/base/wording.hpp"
#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/table.hpp"
#include "operator/admin/services.hpp"
#include "operator/shards/changes.hpp"

namespace tp::cli::shards_command {
namespace {

struct Options {
  std::string pool;
  std::string action;
  std::string shard;  // A location or an id.
  bool json = false;
  bool force = false;
};

const char* name_of(ShardState state) {
  constexpr std::array kNames{"active", "retiring", "retired", "forgotten"};
  return kNames.at(static_cast<size_t>(state));
}

std::optional<StoreSpace> space_of(const shards::ShardReport& shard) {
  return shard.probe && *shard.probe ? (*shard.probe)->space : std::nullopt;
}

void print_json(const shards::StoreReport& report) {
  using Json = nlohmann::json;
  Json all = Json::array();
  for (const shards::ShardReport& shard : report.shards) {
    const std::optional<StoreSpace> space = space_of(shard);
    const bool has_answered = shard.probe && *shard.probe;
    all.push_back({{"id", shard.info.id},
                   {"location", shard.location},
                   {"state", name_of(shard.info.state)},
                   {"has_catalog", shard.info.has_catalog},
                   {"answer_s", has_answered ? Json(shard.answer_s) : Json()},
                   {"error", shard.probe && !*shard.probe ? Json(shard.probe->error().message) : Json()},
                   {"free_bytes", space ? Json(space->free_bytes) : Json()},
                   {"total_bytes", space ? Json(space->total_bytes) : Json()}});
  }
  fmt::print("{}\n", Json{{"catalog", report.catalog}, {"shards", all}}.dump(2, ' ', false,
                                                                             Json::error_handler_t::replace));
}

void print_text(const shards::StoreReport& report) {
  std::vector<std::array<std::string, 5>> rows{{"ID", "STATE", "ANSWERS", "FREE", "LOCATION"}};
  std::string notes = fmt::format("The catalog is at {}\n", report.catalog);
  for (const shards::ShardReport& shard : report.shards) {
    const std::optional<StoreSpace> space = space_of(shard);
    std::string answer = "-";
    if (shard.probe) answer = *shard.probe ? fmt::format("in {:.0f} ms", 1000 * shard.answer_s) : "no";
    if (shard.probe && !*shard.probe) notes += shard.probe->error().message + '\n';
    rows.push_back({std::to_string(shard.info.id), name_of(shard.info.state), answer,
                    space ? size_text(space->free_bytes) : "-", shard.location});
  }
  print_table(rows);
  fmt::print("{}", notes);
}

Result<> add(const std::string& store, const std::string& location) {
  return absolute_store(location, std::filesystem::current_path())
      .and_then([&](const std::string& place) { return shards::add(store, place); })
      .map([](ShardId id) { fmt::print("It is shard {}. Helpers use it within a few seconds.\n", id); });
}

Result<> retire(const std::string& store, ShardId id) {
  const auto show = local::throttled(show_progress);
  const auto progress = [&](const shards::Moved& moved) {
    show(fmt::format("copied {} files, with {}", moved.files, size_text(moved.bytes)));
  };
  return shards::retire(store, id, progress).map([&](const shards::Moved& moved) {
    fmt::print("Shard {} is retired, and may go. Copied {} files, with {}.\n", id, moved.files,
               size_text(moved.bytes));
  });
}

Result<> run(const Options& options) {
  const Result<PoolFile> pool = read_operator_file(options.pool);
  if (!pool) return fail(pool.error());
  if (options.action.empty()) return shards::survey(pool->store).map(options.json ? print_json : print_text);
  if (options.action == "add") return add(pool->store, options.shard);
  const std::optional<ShardId> id = shard_in_name("@" + options.shard);
  if (!id || *id == kCatalog || options.shard.find_first_not_of("0123456789") != std::string::npos)
    return fail(Code::kInvalid, "'{}' is no shard's id; `tidepool shards` lists them", options.shard);
  if (options.action == "retire") return retire(pool->store, *id);
  return shards::forget(pool->store, *id, options.force).map([&] {
    fmt::print("Shard {} is no longer used. `tidepool fsck` names the steps that have lost files.\n", *id);
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  CLI::Option* action = app.add_option("ACTION", options->action, "Without one, the shards are listed")
                            ->check(CLI::IsMember({"add", "retire", "forget"}));
  action->needs(
      app.add_option("SHARD", options->shard, "The folder or s3:// location to add, or else an id"));
  app.add_flag("--json", options->json, "List them as JSON")->excludes(action);
  app.add_flag("--force", options->force, "Forget a shard although it answers")->needs(action);
  return [options] { return run(*options); };
}

const Command kCommand(Audience::kOperators, "shards", "List, add, retire or forget the shards of a store",
                       define);

}  // namespace
}  // namespace tp::cli::shards_command
