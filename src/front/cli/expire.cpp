#include "front/cli/printout.hpp"
#include "front/cli/results_options.hpp"
#include "helper/daemon/expiry_order.hpp"
#include "operator/admin/admin_client.hpp"
#include "results/reader/removal_order.hpp"

namespace tp::cli::expire_command {
namespace {

struct Options : RunOptions {
  std::optional<std::string> user;
  std::optional<double> after;
  std::optional<uint64_t> keep_last;
  bool never = false;
};

Result<Printout> expire(const Options& options) {
  if (options.name.empty() != options.user.has_value() || (options.user && options.run))
    return fail(Code::kInvalid, "give either a simulation's name or --user");
  if (options.after == 0.0 || options.keep_last == 0U)
    return fail(
        Code::kInvalid,
        "--after and --keep-last must be above zero: `tidepool rm` deletes at once, and --never ends a rule");
  ExpireResults order{.user = options.user};
  if (options.after || options.keep_last || options.never)
    order.rule = Expiry{options.after.value_or(0), options.keep_last.value_or(0)};
  const Result<PoolFile> pool = read_pool_file(options.store);
  const SeeRun look{options.name, options.run};
  if (pool && !pool->credentials.user.empty()) {
    AdminClient client(*pool);
    return (order.user ? SeenRun() : client.see_run(look)).and_then([&](const SeenRun& run) {
      order.run = run;
      return client.expire_results(order);
    });
  }
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  return (order.user ? SeenRun() : see_run(*reader, look, {})).and_then([&](const SeenRun& run) {
    order.run = run;
    return expire_as_ordered(reader->store(), order, {});
  });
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
  return [options] { return expire(*options).map(print_out); };
}

const Command kCommand(Audience::kUsers, "expire",
                       "Show or set when the pool deletes a run's or a user's steps", define);

}  // namespace
}  // namespace tp::cli::expire_command
