#include "helper/core/duties.hpp"

#include "helper/ledger/placement.hpp"
#include "helper/ledger/tombstones.hpp"

namespace tp {
namespace {

constexpr Duration kSealedWait = 200ms;
constexpr Duration kSealedWaitPerVote = 6us;  // Several times what a driver needs to copy one.
constexpr Duration kStagger = 100ms;
constexpr Duration kLongStagger = 1s;
constexpr Duration kLastResortWait = 4s;
constexpr Duration kSlowResume = 30s;  // A rival would slow the create down further, in a store that is slow.
// A parked run stays listed for a while, but only briefly among this many.
constexpr size_t kManyRuns = 256;
constexpr Duration kBriefStay = 5s;

Duration time_to_copy(const Member* member) {
  return kSealedWaitPerVote * static_cast<int64_t>(member != nullptr ? member->acceptor().vote_count() : 0);
}

}  // namespace

std::optional<Duty> Duties::of(const RunId& id, Chore chore, Concerns concerns) const {
  if (!node_.directory.loaded()) return std::nullopt;
  if (chore == Chore::kRecord) return to_record(id);
  if (chore == Chore::kTell) return to_tell(id);
  const RunRef run = node_.directory.run(id);
  if (!run) {
    // Until it has joined, its copy of etcd may be older than its disk.
    const bool is_due =
        chore == Chore::kLookUp && node_.directory.helper(node_.self.incarnation) != nullptr &&
        std::ranges::any_of(members_.of_run(id), [](auto& one) { return !one->life().is_over(); });
    return is_due ? std::optional(Duty()) : std::nullopt;
  }
  if (chore == Chore::kMove) return to_move(*run, concerns);
  if (chore == Chore::kPark) return to_park(*run);
  if (chore == Chore::kPost) return to_post(*run);
  if (chore == Chore::kLeave) return concerns.to_resume || concerns.to_close ? std::nullopt : to_leave(*run);
  if (concerns.is_in_doubt) return Duty();
  return run->ledger.parked() && has_offer(id) ? std::optional(Duty{2 * kLongStagger}) : std::nullopt;
}

// Each run has one helper for what its own helpers cannot do, because they are gone or it has none.
bool Duties::stands_by_for(const RunEntry& run) const {
  const auto& ring = node_.directory.ring();
  if (ring.empty()) return false;
  const RunId& id = run.declaration.id;
  const uint64_t pick = checksum(bytes_of(id.run), checksum(bytes_of(id.name)));
  return ring[pick % ring.size()]->identity.incarnation == node_.self.incarnation;
}

bool Duties::pool_stops() const { return node_.draining() && !has_a_fit_quorum(node_.directory); }

// Its driver may have died, and only a decision frees its holder.
bool Duties::has_offer(const RunId& id) const {
  return std::ranges::any_of(members_.of_run(id),
                             [](const auto& copy) { return !copy->life().is_decided(); });
}

std::optional<Duty> Duties::to_move(const RunEntry& run, Concerns concerns) const {
  const Epoch& epoch = run.ledger;
  if (epoch.kind == EpochKind::kClosed) return std::nullopt;
  if (concerns.to_close && epoch.kind != EpochKind::kClosing) return Duty{.aim = Aim::kClose};
  if (concerns.to_resume && epoch.parked()) return Duty();
  if (pool_stops()) return std::nullopt;
  if (!epoch.closed() && node_.directory.is_to_close(run.declaration.id) &&
      (epoch.position_of(node_.self.id) || stands_by_for(run)))
    return Duty{epoch.position_of(node_.self.id).value_or(epoch.names()) * kStagger, Aim::kClose};
  if (const std::optional<int64_t> position = epoch.position_of(node_.self.id))
    return to_move_as_member(run, *position);
  if (has_offer(run.declaration.id))
    return Duty{node_.draining() ? kLongStagger : epoch.parked() ? kSlowResume : kLastResortWait};
  if (epoch.has_backlog && stands_by_for(run)) return Duty{kLongStagger};
  if (!epoch.parked() && stands_by_for(run) &&
      (lacks_a_member(node_.directory, run) || could_improve(node_.directory, run)))
    return Duty{kLastResortWait, Aim::kBetterMembers};
  return std::nullopt;
}

std::optional<Duty> Duties::to_move_as_member(const RunEntry& run, int64_t position) const {
  const std::shared_ptr<Member> member = members_.find(run.declaration.id, run.ledger.id);
  const Duration copying = time_to_copy(member.get());
  if (!member || member->standing() != Standing::kIntact)
    return members_.recovered() ? std::optional(Duty{copying}) : std::nullopt;
  const bool cannot_stay =
      node_.draining() || member->ailing() || members_.may_have_lost(*member) || members_.is_on_reserve();
  const bool lacks_one = lacks_a_member(node_.directory, run);
  // If nobody wants a sealed ledger, it is most likely being parked, which takes as long as the store does.
  if (member->acceptor().sealed() &&
      (cannot_stay || lacks_one || (!run.closed() && idle_.is_wanted(*member))))
    return Duty{kSealedWait + copying + position * kStagger};
  if (cannot_stay) return Duty{position * kStagger / 4, Aim::kBetterMembers};
  if (lacks_one) return Duty{kLongStagger + position * kLongStagger, Aim::kBetterMembers};
  if (could_improve(node_.directory, run) || fellows_.has_gone_member(run))
    return Duty{kStagger + position * kLongStagger / 2, Aim::kBetterMembers};
  // A driver may go between copying the ledger and sealing it.
  if (!member->acceptor().sealed() && has_offer(run.declaration.id))
    return Duty{kLastResortWait + copying + position * kLongStagger};
  return std::nullopt;
}

std::optional<Duty> Duties::to_park(const RunEntry& run) const {
  const bool stops = pool_stops();
  const std::optional<int64_t> position = run.ledger.position_of(node_.self.id);
  if (!position) {
    const bool is_due = stops && run.ledger.kind != EpochKind::kClosed && has_offer(run.declaration.id);
    return is_due ? std::optional(Duty{kLongStagger, Aim::kStop}) : std::nullopt;
  }
  const std::shared_ptr<Member> member = members_.find(run.declaration.id, run.ledger.id);
  if (!member || member->standing() != Standing::kIntact)
    return stops && members_.recovered() ? std::optional(Duty{*position * kStagger, Aim::kStop})
                                         : std::nullopt;
  const Acceptor& votes = member->acceptor();
  // Its publisher goes on, until there is no more that it can do.
  if (!votes.sealed() && !member->notes().problem.rests &&
      has_step_to_publish(run.declaration, votes.published(), votes.votes_in(votes.published()),
                          votes.has_votes(), stops))
    return std::nullopt;
  if (!stops && !run.closed()) return Duty{idle_time_ + *position * idle_time_ / 4, Aim::kRest, true};
  const Duration delay = votes.sealed() ? kLongStagger + time_to_copy(member.get()) + *position * kLongStagger
                                        : *position * kLongStagger / 4;
  return Duty{delay, stops ? Aim::kStop : Aim::kRest};
}

std::optional<Duty> Duties::to_record(const RunId& id) const {
  for (const std::shared_ptr<Member>& copy : members_.of_run(id)) {
    if (copy->decided() == nullptr || copy->notes().recorded) continue;
    const int64_t places = copy->epoch().position_of(node_.self.id).value_or(0);
    return Duty{node_.draining() || copy->decided()->parked() ? 0s : places * 2 * kStagger};
  }
  return std::nullopt;
}

std::optional<Duty> Duties::to_tell(const RunId& id) const {
  const auto is_up = [this](const HelperEntry* fellow) {
    return node_.directory.state_of(*fellow) != HelperState::kSilent;
  };
  for (const std::shared_ptr<Member>& copy : members_.of_run(id)) {
    if (!copy->life().is_over()) continue;
    if (std::ranges::any_of(untold_fellows(node_, *copy), is_up)) return Duty{kStagger};
    // A drainer gives the store a moment first.
    if (node_.draining() && !copy->notes().recorded && !copy->notes().carried) return Duty{kLongStagger};
  }
  return std::nullopt;
}

// A parked run gets no hint, unless that puts right an earlier one.
std::optional<Duty> Duties::to_post(const RunEntry& run) const {
  const RunRef hint = node_.directory.hint(run.declaration.id);
  if (hint ? hint->ledger.number >= run.ledger.number : run.ledger.parked()) return std::nullopt;
  const std::optional<int64_t> position = run.ledger.position_of(node_.self.id);
  return Duty{node_.draining() ? 2 * kStagger : position ? (2 + *position) * 2 * kStagger : 2 * kLongStagger};
}

std::optional<Duty> Duties::to_leave(const RunEntry& run) const {
  if (!run.ledger.parked() || has_offer(run.declaration.id)) return std::nullopt;
  // The hint is all that there is of a request to close it.
  if (!run.closed() && node_.directory.is_to_close(run.declaration.id)) return std::nullopt;
  const RunRef hint = node_.directory.hint(run.declaration.id);
  if (!hint) return Duty{std::min(kBriefStay, idle_time_)};
  if (hint->ledger.number != run.ledger.number || !stands_by_for(run)) return std::nullopt;
  return Duty{node_.directory.runs().size() > kManyRuns ? std::min(kBriefStay, idle_time_) : idle_time_};
}

}  // namespace tp
