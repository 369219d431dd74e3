#include "admin/seeds.hpp"

#include <algorithm>

namespace tp {

std::vector<Address> choose_seeds(const std::vector<Address>& current, const PoolStatus& status) {
  std::vector<Address> seeds;
  std::vector<const HelperStatus*> others;
  std::map<std::string, size_t> in_domain;
  for (const HelperStatus& helper : status.helpers) {
    if (helper.state != HelperState::kActive) continue;
    if (std::ranges::find(current, helper.address) == current.end()) {
      others.push_back(&helper);
    } else {
      seeds.push_back(helper.address);
      ++in_domain[helper.domain];
    }
  }
  while (seeds.size() < kSeedCount && !others.empty()) {
    const auto rarest = std::ranges::min_element(
        others, {}, [&](const HelperStatus* other) { return in_domain[other->domain]; });
    seeds.push_back((*rarest)->address);
    ++in_domain[(*rarest)->domain];
    others.erase(rarest);
  }
  return seeds;
}

}  // namespace tp
