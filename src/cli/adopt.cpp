#include <fmt/format.h>

#include "admin/admin_client.hpp"
#include "admin/services.hpp"
#include "cli/results_options.hpp"
#include "ledger/messages.hpp"
#include "ledger/succession.hpp"
#include "local/local_pool.hpp"
#include "store/claims.hpp"

namespace tp::cli {
namespace {

// A helper of another pool refuses this one's key. One such may have come by the address since, but hardly
// two.
Result<> check_gone(const PoolFile& pool, const std::vector<Identity>& members) {
  std::vector<Address> addresses;
  addresses.reserve(members.size());
  for (const Identity& member : members) addresses.push_back(member.address);
  const auto refuses = [](const Result<HelperReport>& report) {
    return !report && report.error().code == Code::kDenied;
  };
  if (std::ranges::count_if(AdminClient(pool).helper_reports(addresses, 2s), refuses) < int64_t{kQuorum})
    return {};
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
  const Result<Claimable> claimable = check_claim(run->store(), run->id(), name, 0);
  if (claimable) {
    fmt::print("No other pool has {}.\n", to_string(run->id()));
    return {};
  }
  if (claimable.error().code != Code::kConflict) return fail(claimable.error());
  const Result<> gone =
      foreign_members(run->store(), run->id(), name).and_then([&](const std::vector<Identity>& members) {
        return check_gone(*pool, members);
      });
  if (!gone && gone.error().code != Code::kCorrupt) return gone;
  return adopt_run(run->store(), run->id(), name).map([&] {
    fmt::print("Adopted {}. Send its unpublished steps again.\n", to_string(run->id()));
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  app.add_option("DIR", options->store, "The adopting pool's folder, or its pool file")->required();
  options->add_run_to(app, "Which run; needed if there are several");
  return [options] { return adopt(*options); };
}

const Command kCommand("adopt", "Take over a run from a pool that is gone for good", define);

}  // namespace
}  // namespace tp::cli
