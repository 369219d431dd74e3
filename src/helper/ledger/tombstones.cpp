#include "helper/ledger/tombstones.hpp"

#include "helper/ledger/chain.hpp"

namespace tp {
namespace {

constexpr Duration kTellingPatience = 1s;

}  // namespace

std::vector<const HelperEntry*> untold_fellows(const Node& node, const Member& tombstone) {
  std::vector<const HelperEntry*> untold;
  for (const Identity& fellow : tombstone.epoch().members) {
    const HelperEntry* now = node.directory.helper(fellow.id);
    if (now != nullptr && now->state != HelperState::kLost && fellow.id != node.self.id &&
        !tombstone.notes().told.contains(fellow.id))
      untold.push_back(now);
  }
  return untold;
}

bool may_release(const Node& node, const Member& tombstone) {
  return tombstone.life().is_over() && tombstone.notes().recorded && untold_fellows(node, tombstone).empty();
}

bool may_leave_behind(const Member& tombstone) {
  return tombstone.life().is_over() && (tombstone.notes().recorded || tombstone.notes().carried);
}

Task<Result<>> record_copies(Node& node, Members& members, RunId run) {
  const std::optional<Epoch> latest = members.newest_on_disk(run);
  if (!latest) co_return Result<>();
  const Result<> recorded = co_await node.in_store(Lane::kControl, record_epoch, run, *latest);
  if (!recorded) co_return recorded;
  for (const std::shared_ptr<Member>& member : members.of_run(run))
    member->handle(member_event::Recorded{latest->number});
  co_return Result<>();
}

Task<Result<>> tell_fellows(Node& node, Members& members, RunId run) {
  Copies tombstones = members.of_run(run);
  std::erase_if(tombstones, [](const std::shared_ptr<Member>& member) { return !member->life().is_over(); });
  if (tombstones.empty()) co_return Result<>();
  const Epoch head = *members.newest(run);
  std::set<HelperId> names;
  for (const std::shared_ptr<Member>& tombstone : tombstones) {
    for (const HelperEntry* fellow : untold_fellows(node, *tombstone)) names.insert(fellow->identity.id);
  }
  for (const Identity& member : head.members) {
    if (node.draining() && member.id != node.self.id) names.insert(member.id);
  }
  const Inbox<Answer<bool>> answers(node.loop);
  std::vector<HelperId> asked;
  for (const HelperId& name : names) {
    const HelperEntry* now = node.directory.helper(name);
    if (now == nullptr) continue;
    const Decided notice{name, run, head, node.self.incarnation};
    node.ask(now->identity.address, notice, kTellingPatience, answers, asked.size());
    asked.push_back(name);
  }
  Result<> outcome;
  for (size_t awaited = asked.size(), carriers = 0; awaited > 0; --awaited) {
    const Answer<bool> answer = co_await answers;
    if (!answer.result) outcome = fail(answer.result.error());
    if (!answer.result) continue;
    if (*answer.result && head.position_of(asked[answer.from])) ++carriers;
    for (const std::shared_ptr<Member>& tombstone : tombstones) {
      tombstone->handle(member_event::Told{asked[answer.from]});
      if (carriers >= head.quorum()) tombstone->handle(member_event::Carried{});
    }
  }
  co_return outcome;
}

}  // namespace tp
