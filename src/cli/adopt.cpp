#include <fmt/format.h>

#include "admin/admin_client.hpp"
#include "admin/services.hpp"
#include "cli/results_options.hpp"
#include "ledger/chain.hpp"
#include "ledger/messages.hpp"
#include "local/local_pool.hpp"

namespace tp::cli::adopt_command {
namespace {

// A helper of another pool refuses this one's key, unless one pool was copied from the other. A stranger may
// have come by an address since, but hardly two.
Result<> check_gone(const PoolFile& pool, const std::vector<Identity>& members) {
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
  if (living < kQuorum) return {};
  return fail(
      Code::kConflict,
      "the run's pool is not gone: its helpers answer at {}. Stop it with `tidepool down` or SIGTERM, and "
      "the run passes on with all its saved blocks",
      fmt::join(addresses, ", "));
}

Result<> adopt(const RunOptions& options) {
  const Result<PoolFile> pool = read_operator_file(options.store);
  if (!pool) return fail(pool.error());
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  const PoolName name = local::name_of_pool(*pool, options.store);
  const Result<StoredRun> stored = read_run(run->store(), run->id());
  if (!stored) return fail(stored.error());
  if (check_pool(run->id(), stored->head, name)) {
    fmt::print("No other pool has {}.\n", to_string(run->id()));
    return {};
  }
  if (Result<> gone = check_gone(*pool, stored->head.members); !gone) return gone;
  return fail(Code::kConflict, "a run never has two pools; go on under another run name");
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  app.add_option("DIR", options->store, "The adopting pool's folder, or its pool file")->required();
  options->add_run_to(app, "Which run; needed if there are several");
  return [options] { return adopt(*options); };
}

const Command kCommand("adopt", "Take over a run from a pool that is gone for good", define);

}  // namespace
}  // namespace tp::cli::adopt_command
