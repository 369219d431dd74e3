#include "helper/ledger/placement.hpp"

#include "helper/node/spread.hpp"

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
                                     const std::set<Incarnation>& unfit, bool last_resort) {
  std::vector<const Identity*> candidates;
  for (const HelperEntry* helper : directory.ring()) candidates.push_back(&helper->identity);
  if (last_resort) {
    for (const auto& [id, helper] : directory.helpers()) {
      if (directory.state_of(helper) == HelperState::kDraining) candidates.push_back(&helper.identity);
    }
  }
  std::erase_if(candidates, [&](const Identity* helper) { return unfit.contains(helper->incarnation); });
  const uint64_t seed = checksum(bytes_of(layout::home_folder(run.declaration.id)));
  std::ranges::sort(candidates, {}, [&](const Identity* helper) {
    const bool is_member = std::ranges::count(run.ledger.members, helper->id, &Identity::id) > 0;
    return std::pair(!is_member, checksum(bytes_of(helper->id), seed));
  });
  return spread_over_domains(candidates, domains_to_bear(directory.failures()));
}

bool has_a_quorum(const Directory& directory) {
  return directory.ring().size() >= quorum_to_bear(directory.failures());
}

bool has_a_fit_quorum(const Directory& directory) {
  size_t lacking = quorum_to_bear(directory.failures());
  return std::ranges::any_of(
      directory.ring(), [&](const HelperEntry* helper) { return !helper->takes_no_votes && --lacking == 0; });
}

bool has_forgotten_quorum(const Directory& directory, const Epoch& epoch) {
  const auto is_lost = [&](const Identity& member) { return is_forgotten(directory, epoch, member); };
  return std::cmp_greater_equal(std::ranges::count_if(epoch.members, is_lost), epoch.quorum());
}

bool may_have_forgotten_quorum(const Directory& directory) {
  const auto is_lost = [](const auto& item) { return item.second.state == HelperState::kLost; };
  return std::cmp_greater_equal(std::ranges::count_if(directory.helpers(), is_lost), quorum_to_bear(1));
}

const HelperEntry* entry_for_folder(const Directory& directory, const Identity& member) {
  const HelperEntry* entry = directory.helper(member.id);
  return entry != nullptr && entry->identity.has_folder_of(member) ? entry : nullptr;
}

bool has_living_member(const Directory& directory, const Epoch& epoch) {
  return std::ranges::any_of(epoch.members,
                             [&](const Identity& member) { return is_living(directory, member); });
}

bool is_living(const Directory& directory, const Identity& member) {
  const HelperEntry* listed = directory.helper(member.incarnation);
  const HelperState state = listed != nullptr ? directory.state_of(*listed) : HelperState::kSilent;
  return state == HelperState::kActive || state == HelperState::kDraining;
}

Incarnation as_member_of(const Epoch& epoch, Incarnation member) {
  return Incarnation{static_cast<uint64_t>(member) ^ static_cast<uint64_t>(epoch.id)};
}

// If a living helper has its id, it has an entry of its own.
bool is_forgotten(const Directory& directory, const Epoch& epoch, const Identity& member) {
  const auto gives_up = [](const HelperEntry* entry, Incarnation one) {
    return entry != nullptr && entry->gives_up(one);
  };
  const Incarnation part = as_member_of(epoch, member.incarnation);
  return gives_up(directory.helper(member.id), member.incarnation) ||
         gives_up(directory.helper(member.incarnation), member.incarnation) ||
         gives_up(directory.helper(part), part);
}

bool lacks_a_member(const Directory& directory, const RunEntry& run) {
  return std::ranges::any_of(run.ledger.members, [&](const Identity& member) {
    const HelperEntry* now = directory.helper(member.incarnation);
    return now == nullptr || now->state != HelperState::kActive;
  });
}

bool could_improve(const Directory& directory, const RunEntry& run) {
  if (run.ledger.failures != directory.failures()) return has_a_quorum(directory);
  const Strength now = strength_of(directory, run.ledger.members, {});
  const size_t names = run.ledger.names();
  if (now.domains == names) return false;
  return now < Strength{std::min(names, directory.ring().size()), std::min(names, directory.domain_count())};
}

bool improves(const Directory& directory, const RunEntry& run, const std::vector<Identity>& targets,
              const std::set<Incarnation>& unfit) {
  return run.ledger.failures != directory.failures() ||
         strength_of(directory, run.ledger.members, unfit) < strength_of(directory, targets, unfit);
}

}  // namespace tp
