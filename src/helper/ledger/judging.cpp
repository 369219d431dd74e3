#include "helper/ledger/judging.hpp"

#include <array>

namespace tp {
namespace {

constexpr uint64_t kEra = 10'000'000;

size_t count_of(const Standings& standings, Standing standing) {
  return std::ranges::count(standings, standing);
}

bool may_follow(EpochKind from, EpochKind next) {
  // clang-format off
  constexpr std::array<std::array<bool, 4>, 4> kMay{{
      //             parked open   closing closed
      /* parked  */ {true,  true,  true,   false},
      /* open    */ {true,  true,  true,   true},
      /* closing */ {true,  false, true,   true},
      /* closed  */ {false, false, false,  false},
  }};
  // clang-format on
  return kMay.at(static_cast<size_t>(from)).at(static_cast<size_t>(next));
}

}  // namespace

bool suffices(const Epoch& epoch, const Standings& standings) {
  if (count_of(standings, Standing::kIntact) >= epoch.quorum()) return true;
  if (!std::ranges::all_of(standings, &std::optional<Standing>::has_value)) return false;
  const size_t wiped = count_of(standings, Standing::kWiped) + count_of(standings, Standing::kDrained);
  return wiped == 0 || wiped + count_of(standings, Standing::kForgotten) <= epoch.failures;
}

bool is_bare(const Epoch& epoch) { return epoch.members.size() == epoch.quorum(); }

// A member keeps its tombstone until each fellow that its etcd lists has heard, so such a fellow would know
// if it is intact. But a drainer may have left before that.
bool needs_the_store(const Epoch& epoch, const MemberStates& states) {
  const auto is_intact = [](const auto& state) { return state && state->standing == Standing::kIntact; };
  if (std::cmp_greater_equal(std::ranges::count_if(states, is_intact), epoch.quorum())) return false;
  const auto is_forgotten = [](const auto& state) {
    return state && state->standing == Standing::kForgotten;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(states, is_forgotten), epoch.quorum())) return true;
  const auto witness = std::ranges::find_if(states, is_intact);
  return witness == states.end() || std::ranges::any_of(states, [&](const auto& state) {
           return !state || state->standing == Standing::kWiped || state->standing == Standing::kDrained ||
                  (state->standing == Standing::kRestarted &&
                   !state->living.contains((*witness)->incarnation));
         });
}

bool lost_a_quorum(const Epoch& epoch, const Standings& standings) {
  return count_of(standings, Standing::kForgotten) >= epoch.quorum();
}

std::optional<Epoch> accepted_successor(const MemberStates& states, bool quorum_is_lost) {
  const Nominee* highest = nullptr;
  for (const auto& state : states) {
    if (state && state->accepted && (highest == nullptr || highest->ballot < state->accepted->ballot))
      highest = &*state->accepted;
  }
  if (highest == nullptr || (quorum_is_lost && highest->epoch.number % kEra != 0)) return std::nullopt;
  return highest->epoch;
}

Epoch successor_of(const Epoch& from, EpochKind kind, bool quorum_is_lost) {
  const uint64_t number = quorum_is_lost ? (from.number / kEra + 1) * kEra : from.number + 1;
  const bool opens = from.parked() && has_members(kind);
  Epoch next{.number = number,
             .kind = kind,
             .snapshot = from.parked() || has_members(kind) ? from.snapshot : number,
             .follows = from.number,
             .opened = opens ? number : from.opened,
             .failures = from.failures,
             .folder = from.folder,
             .opened_id = opens                        ? ConfigId{}
                          : from.opened == from.number ? from.id
                                                       : from.opened_id,
             .version = kLinkVersion};
  if (from.parked() && !opens) {
    next.published = from.published;
    next.was_away = from.was_away || from.is_of_earlier_release();  // Which did not tell.
  }
  return next;
}

bool has_lost_votes(const Epoch& epoch) { return epoch.number >= kEra; }

bool store_judges(const Epoch& from, const Epoch& next) { return from.parked() || next.number % kEra == 0; }

bool is_of_later_era(const Epoch& later, const Epoch& epoch) {
  return later.number / kEra > epoch.number / kEra;
}

void check_link(const Epoch& from, const Epoch& next) {
  invariant(next.follows == from.number && next.number > from.number, "a link goes forward from its epoch");
  invariant(may_follow(from.kind, next.kind) && (next.closed() || !from.closed()),
            "a closed run stays closed");
  invariant(next.parked() ? next.members.empty()
                          : next.members.size() >= next.quorum() && next.members.size() <= next.names(),
            "an epoch has a quorum of members, or none");
}

}  // namespace tp
