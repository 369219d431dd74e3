#include "cli/results_options.hpp"
#include "store/upkeep_files.hpp"
#include "usage/user_settings.hpp"

namespace tp::cli::expire_command {
namespace {

struct Options : RunOptions {
  std::optional<std::string> user;
  std::optional<double> after;
  std::optional<uint64_t> keep_last;
  bool never = false;

  [[nodiscard]] bool changes() const { return after || keep_last || never; }
  [[nodiscard]] Expiry rule() const { return {after.value_or(0), keep_last.value_or(0)}; }
};

Result<> show_users(Store& store, const std::string& user) {
  return expiry_of_user(store, user).map([&](const Expiry& rule) {
    fmt::print("By the rule of user '{}', steps expire {}\n", user, to_string(rule));
  });
}

Result<> for_user(const Options& options) {
  if (Result<> named = check_user_name(*options.user); !named) return named;
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  const Result<> set =
      options.changes() ? set_expiry_of_user(reader->store(), *options.user, options.rule()) : Result<>();
  return set.and_then([&] { return show_users(reader->store(), *options.user); });
}

Result<> for_run(const Options& options) {
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  const Result<> set =
      options.changes() ? set_expiry_of_run(run->store(), run->id(), options.rule()) : Result<>();
  return set.and_then([&] { return expiry_of_run(run->store(), run->declaration()); })
      .and_then([&](const Expiry& rule) {
        fmt::print("By the rule of {}, steps expire {}\n", to_string(run->id()), to_string(rule));
        return run->info().owner.empty() ? Result<>() : show_users(run->store(), run->info().owner);
      });
}

Result<> expire(const Options& options) {
  if (options.name.empty() != options.user.has_value() || (options.user && options.run))
    return fail(Code::kInvalid, "give either a simulation's name or --user");
  if (options.after == 0.0 || options.keep_last == 0U)
    return fail(
        Code::kInvalid,
        "--after and --keep-last must be above zero: `tidepool rm` deletes at once, and --never ends a rule");
  return options.user ? for_user(options) : for_run(options);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_store_to(app);
  options->add_run_to(app, "Which run; needed if there are several");
  app.get_option("NAME")->required(false);
  app.add_option("--user", options->user, "All of this user's runs, present and future, in place of one");
  const std::map<std::string, double> units{{"s", 1},       {"min", 60},     {"h", 3600},    {"d", 86400},
                                            {"second", 1},  {"seconds", 1},  {"minute", 60}, {"minutes", 60},
                                            {"hour", 3600}, {"hours", 3600}, {"day", 86400}, {"days", 86400}};
  CLI::Option* after =
      app.add_option("--after", options->after,
                     "Delete steps this long after their publishing, as in 30d, 12h, 10min or 90s")
          ->transform(CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED))
          ->type_name("AGE");
  CLI::Option* last =
      app.add_option("--keep-last", options->keep_last,
                     "Keep so many of a run's last steps, however old; alone, delete all others");
  app.add_flag("--never", options->never, "End the rule")->excludes(after)->excludes(last);
  return [options] { return expire(*options); };
}

const Command kCommand("expire", "Show or set when the pool deletes a run's or a user's steps", define);

}  // namespace
}  // namespace tp::cli::expire_command
