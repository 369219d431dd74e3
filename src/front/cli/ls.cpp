#include <fmt/format.h>

#include "common/format/layout.hpp"
#include "common/usage/store_usage.hpp"
#include "front/cli/results_options.hpp"
#include "front/cli/table.hpp"
#include "results/reader/describe.hpp"

namespace tp::cli::ls_command {
namespace {

using Row = std::array<std::string, 7>;

struct Listing {
  Json json = Json::array();
  std::vector<Row> rows{{"SIMULATION", "RUN", "STATE", "STEPS", "USER", "STORED", "FIELDS"}};
  std::string shard_away;
};

Result<> list_simulation(const Reader& reader, const std::string& name, Listing& listing) {
  const Result<std::vector<Run>> runs = reader.runs(name);
  if (!runs) return fail(runs.error());
  const Result<SimulationUsage> usage = measure_simulation(reader.store(), name, {});
  if (!usage) return fail(usage.error());
  SimulationUsage by_folder;  // Several runs may have had one name.
  for (const auto& [key, run] : *usage) by_folder[layout::run_folder(without_uid_in_name(run->id))] = run;
  for (const Run& run : *runs) {
    const std::string user = shown_user(run.info().owner);
    const auto own = by_folder.find(layout::run_folder(without_uid_in_name(run.id())));
    const uint64_t bytes = own != by_folder.end() ? own->second->bytes : 0;
    if (own != by_folder.end() && !own->second->shard_away.empty())
      listing.shard_away = own->second->shard_away;
    const Result<RunState> state = run.state();
    if (!state) return fail(state.error());
    const Result<std::vector<int64_t>> steps = run.steps();
    if (!steps) return fail(steps.error());
    std::vector<std::string> fields;
    // A run of whole steps shows those of its last one, unless that is damaged or has just been deleted.
    std::optional<Step> last;
    if (run.declaration().writers > 0 && !steps->empty()) {
      if (const Result<Step> found = run.listed_step(steps->back())) last = *found;
    }
    for (const FieldSpec& field : (last ? last->declaration() : run.declaration()).fields)
      fields.push_back(field.name);
    listing.json.push_back({{"name", name},
                            {"run", run.id().run},
                            {"closed", is_closed(*state)},
                            {"state", name_of(*state)},
                            {"steps", *steps},
                            {"fields", fields},
                            {"user", user},
                            {"stored_bytes", bytes}});
    listing.rows.push_back({name, run.id().run, name_of(*state), steps_text(*steps), user, size_text(bytes),
                            fmt::format("{}", fmt::join(fields, ", "))});
  }
  return {};
}

Result<> list(const RunOptions& options, bool as_json) {
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  size_t hidden = 0;
  const Result<std::vector<std::string>> names =
      options.name.empty() ? reader->simulations(&hidden) : std::vector{options.name};
  if (!names) return fail(names.error());

  // One simulation that cannot be read does not hide the others.
  Listing listing;
  std::vector<std::string> errors;
  for (const std::string& name : *names) {
    if (const Result<> done = list_simulation(*reader, name, listing); !done)
      errors.push_back(done.error().message);
  }
  if (as_json) {
    fmt::print("{}\n", json_text(listing.json));
  } else if (errors.empty() || !listing.json.empty()) {
    print_table(listing.rows);
  }
  note_private(hidden);
  if (!listing.shard_away.empty())
    fmt::print(stderr, "The stored bytes may be too few: {}\n", listing.shard_away);
  if (!errors.empty()) return fail(Code::kUnavailable, "{}", fmt::join(errors, "\n"));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  options->add_store_to(app);
  app.add_option("NAME", options->name, "Only this simulation");
  const CLI::Option* json = app.add_flag("--json")->description("Print JSON, with every step's number");
  return [=] { return list(*options, json->count() > 0); };
}

const Command kCommand(Audience::kUsers, "ls",
                       "List the simulations in a store, with their runs and published steps", define);

}  // namespace
}  // namespace tp::cli::ls_command
