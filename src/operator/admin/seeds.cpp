#include "operator/admin/seeds.hpp"

#include <algorithm>

#include "common/base/wording.hpp"
#include "common/pool/host_names.hpp"
#include "common/protocol/failures.hpp"
#include "operator/admin/admin_client.hpp"

namespace tp {

Result<> check_seed_count(const std::vector<Address>& seeds, uint32_t failures) {
  const size_t count = std::set(seeds.begin(), seeds.end()).size();
  if (failures == 1 || count > failures) return {};
  return fail(
      Code::kInvalid,
      "bearing {0} failures takes helpers in {1} failure domains, and seeds in at least {2} of them, so that "
      "jobs find the pool with {0} down. It has {3}: give `init` more, or run `tidepool seeds`",
      failures, domains_to_bear(failures), failures + 1, counted(count, "seed"));
}

SeedList identify_seeds(const PoolFile& pool, const PoolStatus& status) {
  const std::vector<Result<HelperReport>> reports = AdminClient(pool).helper_reports(pool.seeds);
  SeedList seeds;
  for (size_t i = 0; i < pool.seeds.size(); ++i) {
    const Address& seed = pool.seeds[i];
    for (const HelperStatus& helper : status.helpers) {
      const bool is_alike = port_of(seed) == port_of(helper.address) &&
                            same_host(std::string(host_of(seed)), std::string(host_of(helper.address)));
      if (is_alike || (reports[i] && reports[i]->id == helper.id)) seeds.emplace(helper.id, seed);
    }
  }
  return seeds;
}

std::vector<Address> choose_seeds(const SeedList& current, const PoolStatus& status) {
  std::vector<Address> seeds;
  std::vector<const HelperStatus*> others;
  std::map<std::string, size_t> in_domain;
  for (const HelperStatus& helper : status.helpers) {
    if (helper.state != HelperState::kActive) continue;
    if (const auto seed = current.find(helper.id); seed == current.end()) {
      others.push_back(&helper);
    } else {
      seeds.push_back(seed->second);
      ++in_domain[helper.domain];
    }
  }
  while (!others.empty()) {
    const auto rarest = std::ranges::min_element(others, {}, [&](const HelperStatus* other) {
      return in_domain.contains(other->domain) ? in_domain[other->domain] : 0;
    });
    const bool adds_a_needed_domain =
        in_domain.size() <= status.failures && !in_domain.contains((*rarest)->domain);
    if (seeds.size() >= kSeedCount && !adds_a_needed_domain) break;
    seeds.push_back((*rarest)->address);
    ++in_domain[(*rarest)->domain];
    others.erase(rarest);
  }
  return seeds;
}

}  // namespace tp
