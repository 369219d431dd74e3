#include "helper/hold/cover.hpp"

namespace tp {
namespace {

using Domains = std::set<std::string_view>;

bool has_domain_besides(const Directory& pool, const Domains& used) {
  if (pool.domain_count() > used.size()) return true;
  Domains seen;
  for (auto helper = pool.ring().begin(); seen.size() < pool.domain_count(); ++helper)
    seen.insert((*helper)->identity.domain);
  return !std::ranges::includes(used, seen);
}

}  // namespace

Cover best_cover_by(Holders partners, const Node& node) {
  const Directory& pool = node.directory;
  const size_t disks = partners.size();
  if (disks < pool.failures()) return {Cover::Lack::kCopy, std::move(partners), disks};
  Domains used{node.self.domain};
  Holders apart;
  for (const Incarnation partner : partners) {
    const HelperEntry* helper = pool.helper(partner);
    if (helper == nullptr || used.insert(helper->identity.domain).second) apart.push_back(partner);
  }
  if (apart.size() < pool.failures() && has_domain_besides(pool, used))
    return {Cover::Lack::kDomain, std::move(apart), disks};
  return {Cover::Lack::kNothing, std::move(partners), disks};
}

Cover cover_by(const Holders& partners, const Node& node, Presence& presence) {
  Holders left;
  std::ranges::copy_if(partners, std::back_inserter(left),
                       [&](Incarnation partner) { return presence.is_there(partner) != false; });
  return best_cover_by(std::move(left), node);
}

}  // namespace tp
