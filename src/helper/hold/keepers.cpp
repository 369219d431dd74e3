#include "helper/hold/keepers.hpp"

namespace tp {

Keepers choose_keepers(std::vector<KnownCopy> copies, const RecordVersion& record, const Directory& pool,
                       size_t enough) {
  std::ranges::sort(copies, {}, [&](const KnownCopy& copy) {
    return std::pair(copy.is_repair, static_cast<uint64_t>(copy.holder) ^ record.bytes);
  });
  std::set<std::string_view> domains;
  Holders apart;
  Holders near;
  for (const KnownCopy& copy : copies) {
    if (const HelperEntry* helper = pool.helper(copy.holder))
      (domains.insert(helper->identity.domain).second ? apart : near).push_back(copy.holder);
  }
  apart.insert(apart.end(), near.begin(), near.end());
  apart.resize(std::min(apart.size(), enough));
  return {std::move(apart), std::min(domains.size(), enough)};
}

}  // namespace tp
