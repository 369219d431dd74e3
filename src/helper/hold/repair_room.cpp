#include "helper/hold/repair_room.hpp"

#include <algorithm>
#include <numeric>

#include "common/format/stripe.hpp"
#include "common/protocol/failures.hpp"

namespace tp {
namespace {

constexpr double kLeastShare = 1.0 / 8;  // For drains, and for further losses in a large pool.
// For work that cannot go to whoever has room. Only a parity's holder can rebuild its records, and a copy
// keeps out of its partner's domain.
constexpr double kUnevenness = 1.25;

// The bytes that repair adds to the other disks, for each byte of a lost one.
double cost_of_a_lost_byte(size_t domains, uint32_t failures, bool are_shared) {
  const size_t records = records_of_a_stripe(domains, failures);
  if (records < kLeastStripeRecords) return are_shared ? kUnevenness : 1;
  // A lost record of a stripe gets f + 1 copies. For a lost parity, each of the k records gets f more.
  const auto k = static_cast<double>(records);
  const double f = failures;
  return kUnevenness * (k * (f + 1) + f * k * f) / (k + f);
}

}  // namespace

double share_for_repairs(std::vector<size_t> domains, uint32_t failures) {
  const size_t helpers =
      std::max<size_t>(std::reduce(domains.begin(), domains.end()), domains_to_bear(failures));
  size_t lost = failures;
  if (domains.size() >= domains_to_bear(failures)) {
    std::ranges::sort(domains, std::greater());
    lost = std::reduce(domains.begin(), domains.begin() + failures);
  }
  // However large the lost domains are, each of their blocks is on a helper that is left too.
  const size_t left = helpers - lost;
  const double growth = cost_of_a_lost_byte(domains.size(), failures, lost > failures) *
                        static_cast<double>(std::min(lost, failures * left)) / static_cast<double>(left);
  return std::max(kLeastShare, growth / (1 + growth));
}

uint64_t limit_that_is_repairable(std::vector<DomainRoom> domains, uint32_t failures) {
  constexpr double kNoLimit = 0x1p63;
  std::ranges::sort(domains, std::greater(), &DomainRoom::bytes);
  DomainRoom rest;
  for (size_t i = failures + 1; i < domains.size(); ++i)
    rest = {rest.helpers + domains[i].helpers, rest.bytes + domains[i].bytes};
  return static_cast<uint64_t>(
      rest.helpers == 0 ? kNoLimit : std::min(kNoLimit, rest.bytes / static_cast<double>(rest.helpers)));
}

}  // namespace tp
