#include "helper/ledger/judges.hpp"

#include "helper/ledger/ask_members.hpp"
#include "helper/ledger/placement.hpp"

namespace tp {
namespace {

constexpr Duration kJudgePatience = 3s;  // A round ends early once the answers suffice.
constexpr Duration kAfterRefusal = 50ms;
constexpr Duration kPatienceWithTheForgotten = 1s;

// A sealed member gains no votes, and drops only those of published steps. So its pages make one answer.
Task<Result<LedgerState>> read_sealed(Node& node, Address address, Seal request) {
  const Inbox<Answer<LedgerState>> pages(node.loop);
  for (std::optional<LedgerState> whole;;) {
    node.ask(address, request, kJudgePatience, pages);
    Answer<LedgerState> answer = co_await pages;
    if (!answer.result || answer.result->newest) co_return std::move(answer.result);
    LedgerState& page = *answer.result;
    const bool is_last = page.votes.size() < std::max<uint64_t>(request.page.most, 1);
    if (!whole) {
      whole = std::move(page);
    } else if (page.incarnation != whole->incarnation || page.standing != whole->standing) {
      co_return fail(Code::kUnavailable, "member {} has restarted meanwhile", request.to);
    } else {
      if (page.published > whole->published) whole->latest = page.latest;
      whole->published = std::max(whole->published, page.published);
      whole->last = std::max(whole->last, page.last);
      whole->promised = page.promised;
      whole->accepted = std::move(page.accepted);
      std::ranges::move(page.votes, std::back_inserter(whole->votes));
    }
    if (is_last) co_return std::move(*whole);
    node.count("ledger_read_in_pages");
    request.page.step = whole->votes.back().step;
    request.page.slot = whole->votes.back().slot + 1;
  }
}

}  // namespace

Standings Sealed::answered() const {
  Standings standings;
  for (const auto& state : states) {
    standings.push_back(state ? std::optional(state->standing) : std::nullopt);
    if (state && state->may_lack_votes) standings.back() = Standing::kWiped;
  }
  return standings;
}

Standings Sealed::promised() const {
  Standings standings = answered();
  for (size_t i = 0; i < states.size(); ++i) {
    if (states[i] && states[i]->promised > ballot) standings[i].reset();
  }
  return standings;
}

bool Sealed::shows_all(const Epoch& epoch) const {
  const Standings standings = answered();
  return suffices(epoch, standings) || (passes_on() && std::ranges::count(standings, Standing::kIntact) > 0);
}

uint64_t Sealed::next_round() const {
  uint64_t round = ballot.round;
  for (const auto& state : states) round = std::max(round, state ? state->promised.round : 0);
  return round + 1;
}

Task<Sealed> seal_members(Node& node, RunRef run, uint64_t round, size_t page_votes, std::set<size_t> copied,
                          std::set<size_t> drained) {
  const Epoch& epoch = run->ledger;
  Sealed sealed{{round, node.self.incarnation, node.loop.random()}, MemberStates(epoch.members.size())};
  const Inbox<Answer<LedgerState>> answers(node.loop);
  const auto read = [&](size_t index, Address address) -> Task<> {
    Seal request{epoch.members[index].id, run->declaration.id, epoch, sealed.ballot, {.most = page_votes}};
    request.page.only_changes = copied.contains(index);
    if (page_votes == 0) request.page.step = kMaxSteps;
    Result<LedgerState> state = co_await read_sealed(node, std::move(address), std::move(request));
    answers.push({index, std::move(state)});
  };
  Scope readers;
  size_t awaited = 0;
  for (size_t i = 0; i < epoch.members.size(); ++i) {
    // Whoever is at the address of a member that is not listed may follow another etcd.
    const HelperEntry* now = node.directory.helper(epoch.members[i].id);
    if (is_forgotten(node.directory, epoch, epoch.members[i])) {
      node.count("handover_without_forgotten_member");
      sealed.states[i] = LedgerState{.standing = Standing::kForgotten};
    } else if (drained.contains(i)) {
      sealed.states[i] = LedgerState{.standing = Standing::kDrained};
    } else if (now != nullptr && now->state != HelperState::kLost) {
      readers.spawn(read(i, now->identity.address));
      ++awaited;
    }
  }
  for (; awaited > 0 && !sealed.later && !sealed.shows_all(epoch); --awaited) {
    Answer<LedgerState> answer = co_await answers;
    if (!answer.result) continue;
    sealed.later = answer.result->newest;
    if (sealed.later) break;
    if (answer.result->standing == Standing::kRestarted) node.count("handover_read_restarted_member");
    if (answer.result->standing == Standing::kWiped) node.count("handover_read_wiped_member");
    sealed.states[answer.from] = std::move(*answer.result);
  }
  co_return sealed;
}

Task<Result<std::optional<Epoch>>> seek_successor(Node& node, RunRef run) {
  const Epoch& epoch = run->ledger;
  const Inbox<Answer<std::optional<Epoch>>> answers(node.loop);
  std::vector<HelperId> asked;
  for (const auto& [id, helper] : node.directory.helpers()) {
    if (helper.state == HelperState::kLost) continue;
    const SeekSuccessor request{helper.identity.incarnation, run->declaration.id, epoch};
    node.ask(helper.identity.address, request, kJudgePatience, answers, asked.size());
    asked.push_back(id);
  }
  std::vector<bool> is_lost;
  is_lost.reserve(epoch.members.size());
  for (const Identity& member : epoch.members) is_lost.push_back(is_forgotten(node.directory, epoch, member));
  const auto members =
      ask_members(node, run->declaration.id, epoch, ReadLedger{.most_steps = 0}, kPatienceWithTheForgotten);

  Result<std::optional<Epoch>> outcome;
  for (size_t awaited = asked.size(); awaited > 0; --awaited) {
    const Answer<std::optional<Epoch>> answer = co_await answers;
    if (answer.result && *answer.result) co_return answer.result;
    if (answer.result) continue;
    outcome = fail(Code::kUnavailable,
                   "most of its members are forgotten, and helper '{}' may have taken over from them; bring "
                   "it back, or declare it lost with `tidepool forget`",
                   asked[answer.from]);
  }
  for (size_t awaited = epoch.members.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await members;
    if (!answer.result || !is_lost[answer.from]) continue;
    const std::optional<Epoch>& newest = answer.result->newest;
    if (newest && newest->outranks(epoch)) co_return newest;
    if (answer.result->standing != Standing::kIntact) continue;
    outcome =
        fail(Code::kUnavailable, "its member '{}' is forgotten, but still runs; let it reach etcd, or end it",
             epoch.members[answer.from].id);
  }
  co_return outcome;
}

// It goes to the incarnations that promised, and else to those that were installed, which have forgotten
// nothing.
Task<bool> nominate(Node& node, RunRef run, const Sealed& sealed, Epoch next) {
  const Epoch& epoch = run->ledger;
  Nominate request{
      .run = run->declaration.id, .config = epoch.id, .nominee = {sealed.ballot, std::move(next)}};
  const Inbox<Answer<NoReply>> answers(node.loop);
  const Standings answered = sealed.answered();
  Standings accepted(epoch.members.size());
  size_t awaited = 0;
  for (size_t i = 0; i < epoch.members.size(); ++i) {
    if (answered[i] >= Standing::kForgotten) {
      accepted[i] = answered[i];
      continue;
    }
    request.nominee.is_heard = answered[i].has_value();
    request.as_intact = !answered[i] || answered[i] == Standing::kIntact;
    request.to = answered[i] ? sealed.states[i]->incarnation : epoch.members[i].incarnation;
    const HelperEntry* now = node.directory.helper(epoch.members[i].id);
    if (now == nullptr) continue;
    node.ask(now->identity.address, request, kJudgePatience, answers, i);
    ++awaited;
  }
  for (Instant deadline = Instant::max(); awaited > 0 && !suffices(epoch, accepted); --awaited) {
    const std::optional<Answer<NoReply>> answer = co_await answers.until(deadline);
    if (!answer) break;
    if (answer->result) {
      accepted[answer->from] = answered[answer->from].value_or(Standing::kIntact);
    } else if (answer->result.error().code == Code::kConflict) {
      deadline = std::min(deadline, node.loop.now() + kAfterRefusal);  // The missing one may be paused.
    }
  }
  co_return suffices(epoch, accepted);
}

void announce(Node& node, const RunEntry& run, const Epoch& next) {
  const Inbox<Answer<bool>> unread(node.loop);
  std::set<HelperId> told;
  for (const Epoch* epoch : {&next, &run.ledger}) {
    for (const Identity& member : epoch->members) {
      const HelperEntry* now = node.directory.helper(member.id);
      if (now == nullptr || !told.insert(member.id).second) continue;
      const Decided notice{member.id, run.declaration.id, next, node.self.incarnation};
      node.ask(now->identity.address, notice, kJudgePatience, unread);
    }
  }
}

}  // namespace tp
