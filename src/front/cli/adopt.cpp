#include <fmt/format.h>

#include <random>

#include "common/store/continuation.hpp"
#include "front/cli/results_options.hpp"
#include "helper/ledger/chain.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/local_pool.hpp"

namespace tp::cli::adopt_command {
namespace {

// A helper of another pool refuses this one's key, unless one pool was copied from the other. A stranger may
// have come by an address since, but hardly two.
Result<> check_gone(const PoolFile& pool, const Epoch& epoch) {
  const std::vector<Identity>& members = epoch.members;
  std::vector<Address> addresses;
  addresses.reserve(members.size());
  for (const Identity& member : members) addresses.push_back(member.address);
  AdminClient admin(pool);
  const std::vector<HelperStatus> own = admin.pool_status().value_or(PoolStatus()).helpers;
  const std::vector<Result<HelperReport>> reports = admin.helper_reports(addresses, 2s);
  size_t living = 0;
  for (size_t i = 0; i < members.size(); ++i) {
    const bool is_own = std::ranges::any_of(own, [&](const HelperStatus& helper) {
      return helper.address == addresses[i] && helper.state != HelperState::kSilent;
    });
    living +=
        reports[i] ? reports[i]->id == members[i].id && !is_own : reports[i].error().code == Code::kDenied;
  }
  if (living < epoch.quorum()) return {};
  return fail(
      Code::kConflict,
      "the run's pool is not gone: its helpers answer at {}. Stop it with `tidepool down` or SIGTERM, and "
      "the run passes on with all its saved blocks",
      fmt::join(addresses, ", "));
}

struct Options : RunOptions {
  std::string as;
};

Result<> adopt(const Options& options) {
  const Result<PoolFile> pool = read_operator_file(options.store);
  if (!pool) return fail(pool.error());
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  // kConflict: it has members that no pool of this release can ask.
  const Result<StoredRun> stored = read_run(run->store(), run->id());
  if (!stored && stored.error().code != Code::kConflict) return fail(stored.error());
  if (stored && check_pool(run->id(), stored->head, local::name_of_pool(*pool, options.store))) {
    fmt::print("No other pool has {}.\n", to_string(run->id()));
    return {};
  }
  if (Result<> gone = stored ? check_gone(*pool, stored->head) : Result<>(); !gone) return gone;
  const std::string name = options.as.empty() ? run->id().run + "-adopted" : options.as;
  std::random_device device;
  const RunUid uid = uid_from(std::uniform_int_distribution<uint64_t>()(device));
  return continue_run(run->store(), run->info(), name, uid).map([&](const RunInfo& next) {
    const Declaration& declaration = next.declaration;
    fmt::print("{} goes on as {}. Open it with the run name {}{}.\n", to_string(run->id()),
               to_string(declaration.id), name,
               declaration.writers > 0
                   ? ", and send from its first unpublished step"
                   : fmt::format(" and the first step {}, and send from there", declaration.first_step));
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("DIR", options->store, "The adopting pool's folder, or its pool file")->required();
  options->add_run_to(app, "Which run; needed if there are several");
  app.add_option("--as", options->as, "The new run's name [RUN-adopted]");
  return [options] { return adopt(*options); };
}

const Command kCommand(Audience::kOperators, "adopt",
                       "Go on, as a new run, with a run whose pool is gone for good", define);

}  // namespace
}  // namespace tp::cli::adopt_command
