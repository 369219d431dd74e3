#include <fmt/format.h>

#include "common/usage/store_usage.hpp"
#include "front/cli/results_options.hpp"
#include "front/cli/table.hpp"

namespace tp::cli::usage_command {
namespace {

Result<> show(const StoreUsage& usage, bool as_json) {
  if (as_json) {
    fmt::print("{}\n", usage_json(usage));
  } else {
    std::vector<std::array<std::string, 4>> rows{{"USER", "RUNS", "STORED", "QUOTA"}};
    for (const auto& [name, user] : usage.users) {
      std::string quota = user.quota_bytes ? size_text(*user.quota_bytes) : "none";
      if (user.has_reached_quota()) quota += " (reached)";
      rows.push_back({name, std::to_string(user.runs), size_text(user.stored_bytes), quota});
    }
    print_table(rows);
  }
  note_private(usage.hidden);
  if (usage.errors.empty()) return {};
  return fail(Code::kUnavailable, "this leaves out what cannot be read:\n{}", fmt::join(usage.errors, "\n"));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  options->add_store_to(app);
  const CLI::Option* json = app.add_flag("--json")->description("Print JSON, with sizes in bytes");
  return [=] {
    return Reader::open(options->store)
        .and_then([](const Reader& reader) { return measure_store(reader.store()); })
        .and_then([&](const StoreUsage& usage) { return show(usage, json->count() > 0); });
  };
}

const Command kCommand(Audience::kUsers, "usage", "Show how many runs and bytes each user has in a store",
                       define);

}  // namespace
}  // namespace tp::cli::usage_command
