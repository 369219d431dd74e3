#include "helper/duties.hpp"

#include "ledger/placement.hpp"

namespace tp {
namespace {

using Kind = Duty::Kind;

constexpr Duration kSealedWait = 200ms;
constexpr Duration kSealedWaitPerVote = 6us;  // Several times what a driver needs to copy one.
constexpr Duration kTurn = 100ms;
constexpr Duration kLongTurn = 1s;
constexpr Duration kLastResortWait = 4s;
// A parked run stays listed for a while, but only briefly among this many.
constexpr size_t kManyRuns = 256;
constexpr Duration kBriefStay = 5s;

}  // namespace

// Each run has one helper for what its own helpers cannot do, because they are gone or it has none.
bool Duties::stands_by_for(const RunEntry& run) const {
  const auto& ring = node_.directory.ring();
  if (ring.empty()) return false;
  const RunId& id = run.declaration.id;
  const uint64_t pick = checksum(bytes_of(id.run), checksum(bytes_of(id.name)));
  return ring[pick % ring.size()]->identity.incarnation == node_.self.incarnation;
}

std::optional<Duty> Duties::of(const RunEntry& run) const {
  if (run.ledger.parked()) return while_parked(run);
  if (const std::optional<int64_t> position = position_in(run.ledger.members, node_.self.id, &Identity::id))
    return run.unrecorded ? Duty{Kind::kResume, (1 + *position) * kTurn} : as_member(run, *position);
  if (stands_by_for(run) && (must_move(node_.directory, run) || could_improve(node_.directory, run)))
    return Duty{.delay = kLastResortWait};
  return std::nullopt;
}

std::optional<Duty> Duties::as_member(const RunEntry& run, int64_t position) const {
  const Directory& directory = node_.directory;
  const std::shared_ptr<Member> member = members_.find(run.declaration.id, run.ledger.id);
  const Duration copying =
      kSealedWaitPerVote * static_cast<int64_t>(member ? member->acceptor().vote_count() : 0);
  if (!member || member->standing() != Standing::kIntact)
    return members_.recovered() ? std::optional(Duty{.delay = copying}) : std::nullopt;
  const bool cannot_stay = node_.draining || member->ailing() || members_.may_have_lost(*member);
  if (member->acceptor().sealed()) {
    // Most likely it is being parked, which takes as long as the store does.
    if (!idle_.is_wanted(*member) && !cannot_stay && !must_move(directory, run))
      return Duty{.delay = idle_time_ / 2 + position * kLongTurn, .sealed = true, .until_wanted = true};
    return Duty{.delay = kSealedWait + copying + position * kTurn, .sealed = true};
  }
  if (cannot_stay) return Duty{.delay = position * kTurn / 4};
  if (run.closed) return Duty{.delay = position * kLongTurn};
  if (must_move(directory, run)) return Duty{.delay = kLongTurn + position * kLongTurn};
  if (could_improve(directory, run) || fellows_.has_gone_member(run))
    return Duty{.delay = kTurn + position * kLongTurn / 2};
  return Duty{Kind::kPark, idle_time_ + position * idle_time_ / 4};
}

std::optional<Duty> Duties::while_parked(const RunEntry& run) const {
  if (const std::optional<int64_t> position = position_in(run.settlers, node_.self.id))
    return Duty{Kind::kSettle, *position * kLongTurn};
  if (!run.settlers.empty() && (stands_by_for(run) || (node_.draining && node_.directory.ring().empty())))
    return Duty{Kind::kSettle, kLastResortWait};
  if (!stands_by_for(run)) return std::nullopt;
  const bool many = node_.directory.runs().size() > kManyRuns;
  return Duty{Kind::kLeave, many ? std::min(kBriefStay, idle_time_) : idle_time_};
}

}  // namespace tp
