#include <algorithm>
#include <array>
#include <string_view>

#include "front/cli/command.hpp"
#include "front/cli/decimal.hpp"

namespace tp::cli {
namespace {

constexpr std::array kHeadings{"For users", "For operators", "For load tests"};

std::vector<const Command*>& commands() {
  static std::vector<const Command*> all;
  return all;
}

int run(int argc, char** argv) {
  CLI::App app("Tidepool assembles, compresses, analyses and stores the output of running simulations.",
               "tidepool");
  app.require_subcommand(0, 1);  // Requiring one would hide that a command was misspelt.
  app.set_version_flag("--version", "tidepool " TIDEPOOL_VERSION);
  std::ranges::sort(commands(), {}, [](const Command* command) {
    return std::pair(command->audience, std::string_view(command->name));
  });
  std::vector<std::pair<const CLI::App*, Action>> actions;
  for (const Command* command : commands()) {
    CLI::App* options = app.add_subcommand(command->name, command->summary);
    options->group(kHeadings.at(static_cast<size_t>(command->audience)));
    actions.emplace_back(options, command->define(*options));
    read_numbers_as_decimal(*options);
  }
  CLI11_PARSE(app, argc, argv);
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return 2;
  }
  for (const auto& [options, action] : actions) {
    if (!options->parsed()) continue;
    if (const Result<> done = action(); !done) {
      fmt::print(stderr, "tidepool {}: {}\n", options->get_name(), done.error().message);
      return 1;
    }
  }
  return 0;
}

}  // namespace

Command::Command(Audience audience, const char* name, const char* summary,
                 Action (*define)(CLI::App&)) noexcept
    : audience(audience), name(name), summary(summary), define(define) {
  commands().push_back(this);
}

}  // namespace tp::cli

int main(int argc, char** argv) {
  try {
    const int status = tp::cli::run(argc, argv);
    if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
    std::fputs("tidepool: cannot write to standard output\n", stderr);
    return 1;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tidepool: %s\n", error.what());
    return 1;
  }
}
