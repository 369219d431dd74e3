#include "ledger/placement.hpp"

#include "ledger/messages.hpp"
#include "node/spread.hpp"

namespace tp {
namespace {

struct Strength {
  size_t members = 0;
  size_t domains = 0;
  auto operator<=>(const Strength&) const = default;
};

Strength strength_of(const Directory& directory, const std::vector<Identity>& members,
                     const std::set<Incarnation>& unfit) {
  size_t count = 0;
  std::set<std::string_view> domains;
  for (const Identity& member : members) {
    if (!directory.is_active(member.incarnation) || unfit.contains(member.incarnation)) continue;
    ++count;
    domains.insert(member.domain);
  }
  return {count, domains.size()};
}

}  // namespace

std::vector<Identity> choose_members(const Directory& directory, const RunEntry& run,
                                     const std::set<Incarnation>& unfit) {
  std::vector<const Identity*> candidates;
  for (const HelperEntry* helper : directory.ring()) {
    if (!unfit.contains(helper->identity.incarnation)) candidates.push_back(&helper->identity);
  }
  const uint64_t seed = checksum(bytes_of(keys::run(run.declaration.id)));
  std::ranges::sort(candidates, {}, [&](const Identity* helper) {
    const bool is_member = std::ranges::count(run.ledger.members, helper->id, &Identity::id) > 0;
    return std::pair(!is_member, checksum(bytes_of(helper->id), seed));
  });
  return spread_over_domains(candidates, kLedgerMembers);
}

bool must_move(const Directory& directory, const RunEntry& run) {
  return run.closed || lacks_a_member(directory, run);
}

bool lacks_a_member(const Directory& directory, const RunEntry& run) {
  return std::ranges::any_of(run.ledger.members, [&](const Identity& member) {
    const HelperEntry* now = directory.helper(member.incarnation);
    return now == nullptr || now->state != HelperState::kActive;
  });
}

bool could_improve(const Directory& directory, const RunEntry& run) {
  const Strength now = strength_of(directory, run.ledger.members, {});
  if (now.domains == kLedgerMembers) return false;
  return now < Strength{std::min(kLedgerMembers, directory.ring().size()),
                        std::min(kLedgerMembers, directory.domain_count())};
}

bool improves(const Directory& directory, const RunEntry& run, const std::vector<Identity>& targets,
              const std::set<Incarnation>& unfit) {
  return strength_of(directory, run.ledger.members, unfit) < strength_of(directory, targets, unfit);
}

}  // namespace tp
