#include "operator/admin/bearing.hpp"

#include <algorithm>

#include "common/base/wording.hpp"
#include "common/protocol/failures.hpp"

namespace tp {
namespace {

using DomainsById = std::map<HelperId, std::string>;

size_t beyond(size_t count, size_t needed) { return count - std::min(count, needed); }

// The largest first.
std::vector<size_t> domain_sizes(const DomainsById& helpers) {
  std::map<std::string_view, size_t> in_domain;
  for (const auto& [id, domain] : helpers) ++in_domain[domain];
  std::vector<size_t> sizes;
  sizes.reserve(in_domain.size());
  for (const auto& [domain, size] : in_domain) sizes.push_back(size);
  std::ranges::sort(sizes, std::greater());
  return sizes;
}

void lower(Bearing& bearing, size_t helpers, size_t domains, std::string cause) {
  if (helpers < bearing.helpers || domains < bearing.domains) bearing.cause = std::move(cause);
  bearing.helpers = std::min<size_t>(bearing.helpers, helpers);
  bearing.domains = std::min<size_t>(bearing.domains, domains);
}

void weigh_ledger(Bearing& bearing, const RunSummary& run, const DomainsById& answering) {
  DomainsById voters;
  for (const HelperId& id : run.voters) {
    if (const auto voter = answering.find(id); voter != answering.end()) voters.insert(*voter);
  }
  const size_t spare = beyond(voters.size(), quorum_to_bear(run.failures));
  size_t domains = 0;
  size_t lost = 0;
  for (const size_t size : domain_sizes(voters)) {
    lost += size;
    if (lost <= spare) ++domains;
  }
  lower(bearing, spare, domains,
        fmt::format("the ledger of {} has {} that can vote", to_string(run.id),
                    counted(voters.size(), "member")));
}

}  // namespace

Bearing bearing_of(const PoolStatus& pool, const HelperReports& reports) {
  DomainsById answering;
  DomainsById usable;
  double records = pool.failures;
  size_t newly_unheard = 0;  // Their partners may still count on them.
  for (size_t i = 0; i < reports.size(); ++i) {
    const HelperStatus& helper = pool.helpers[i];
    const std::optional<HelperReport>& report = reports[i];
    if (!report && helper.state == HelperState::kActive) ++newly_unheard;
    if (!report) continue;
    if (report->gauges.contains("records_bear")) records = std::min(records, gauge(*report, "records_bear"));
    if (gauge(*report, "disk_failing") > 0) continue;
    answering[helper.id] = helper.domain;
    if (helper.state == HelperState::kActive) usable[helper.id] = helper.domain;
  }
  Bearing bearing{pool.failures, pool.failures, pool.failures};
  if (has_any(reports, "blocks_missing"))
    lower(bearing, 0, 0, "saved blocks were found neither on a helper that answers nor in the store");
  if (has_any(reports, "blocks_unchecked"))
    lower(bearing, 0, 0, "the store cannot be read, to see that it has the blocks of helpers that have gone");
  if (has_any(reports, "blocks_sought"))
    lower(bearing, 0, 0, "saved blocks of helpers that have gone are still being looked for, so ask again");
  const size_t needed = quorum_to_bear(pool.failures);
  const size_t domains = domain_sizes(usable).size();
  lower(bearing, beyond(usable.size(), needed), beyond(domains, needed),
        fmt::format("it has {} at work in {}, and needs {} domains", counted(usable.size(), "helper"),
                    counted(domains, "failure domain"), domains_to_bear(pool.failures)));
  for (const RunSummary& run : pool.runs) {
    if (!run.ledger.empty()) weigh_ledger(bearing, run, answering);
  }
  const size_t spare_copies = beyond(static_cast<size_t>(records), newly_unheard);
  lower(bearing, spare_copies, spare_copies, "saved blocks have yet to be copied");
  return bearing;
}

std::string describe(const Bearing& bearing) {
  const std::string set = "The pool is set to bear " + counted(bearing.wanted, "failure");
  if (bearing.domains == bearing.wanted) return set + ", and does";
  if (bearing.helpers == bearing.domains)
    return fmt::format("{}, and now bears {}: {}", set, bearing.helpers, bearing.cause);
  return fmt::format("{}, and now bears the loss of {} but of {}: {}", set,
                     counted(bearing.helpers, "helper"), counted(bearing.domains, "whole domain"),
                     bearing.cause);
}

std::string advice_on_etcd(uint32_t failures, size_t etcd_members) {
  if (failures == 1 || etcd_members >= domains_to_bear(failures)) return {};
  return fmt::format(
      "Note: to bear {} failures itself, etcd needs {} members on separate machines, and the pool file lists "
      "{}. "
      "While etcd is down, blocks are saved and published, but helpers cannot join or drain.\n",
      failures, domains_to_bear(failures), etcd_members);
}

}  // namespace tp
