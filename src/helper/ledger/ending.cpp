#include "helper/ledger/ending.hpp"

#include "helper/ledger/ask_members.hpp"

namespace tp {
namespace {

constexpr Duration kEndingPatience = 1s;
constexpr Duration kWaitForLast = 50ms;
constexpr Duration kProposalTime = 300ms;  // A commit that a proposal holds up must still get its answer.
constexpr int kMostEndingRounds = 5;       // Three will do, unless a rival comes between.

// The last members are waited for only if a quorum leaves the matter in dispute.
Task<std::vector<EndState>> ask_for_end(Node& node, RunRef run, EndRun request, StepIndex wish) {
  const auto inbox = ask_members(node, run->declaration.id, run->ledger, request, kEndingPatience);
  std::vector<EndState> answers;
  Instant deadline = Instant::max();
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const std::optional<Answer<EndState>> answer = co_await inbox.until(deadline);
    if (!answer) break;
    if (answer->result) answers.push_back(*answer->result);
    if (answers.size() < run->ledger.quorum()) continue;
    if (next_for_end(answers, wish, run->ledger.quorum()).kind != EndMove::Kind::kDisputed) break;
    deadline = std::min(deadline, node.loop.now() + kWaitForLast);
  }
  co_return answers;
}

}  // namespace

Task<Result<EndState>> agree_on_end(Node& node, RunRef run, StepIndex wish) {
  using Kind = EndMove::Kind;
  EndRun request;
  for (int round = 0; round < kMostEndingRounds; ++round) {
    const std::vector<EndState> answers = co_await ask_for_end(node, run, request, wish);
    if (answers.size() < run->ledger.quorum()) break;
    const EndMove move = next_for_end(answers, wish, run->ledger.quorum());
    if (move.kind == Kind::kEnded) co_return EndState{.last = move.step};
    if (move.kind == Kind::kGoesOn) co_return EndState{.end = move.step + 1};
    if (move.kind == Kind::kDisputed)
      co_return fail(Code::kConflict, "the run's writers disagree on where it ends");
    request = {.last = move.step, .is_chosen = move.kind == Kind::kConfirm};
  }
  co_return fail(Code::kUnavailable, "the run's ledger did not answer");
}

EndDesk::EndDesk(Node& node, Members& members, std::function<void(const RunId&)> on_end)
    : node_(node), members_(members), on_end_(std::move(on_end)) {
  node_.serve(this, &EndDesk::answer);
}

void EndDesk::answer(const EndRun& request, const Caller& caller) {
  const std::shared_ptr<Member> member = members_.to_change(request.to);
  if (!member || member->acceptor().sealed())
    return caller.refuse({Code::kUnavailable, "the run's ledger is being handed over"});
  if (request.last && request.is_chosen) {
    member->handle(member_event::Ended{*request.last}, [this, member, caller](const Result<>& synced) {
      if (!synced) return caller.refuse({Code::kUnavailable, synced.error().message});
      on_end_(member->run());
      caller.reply(member->end_state());
    });
    return;
  }
  if (request.last && member->propose_end(*request.last)) scope_.spawn(see_through(member, *request.last));
  caller.reply(member->end_state());
}

// The proposer may have died, or lost to a block or to another end.
Task<> EndDesk::see_through(std::shared_ptr<Member> member, StepIndex proposed) {
  const auto is_open = [&] { return !member->name().last && !member->acceptor().sealed(); };
  for (;;) {
    co_await sleep(node_.loop, kProposalTime);
    if (!is_open()) co_return;
    const RunRef run = node_.directory.run(member->run());
    if (!run || run->ledger.id != member->config()) continue;
    const Result<EndState> agreed = co_await agree_on_end(node_, run, proposed);
    if (!is_open() || (!agreed && agreed.error().code != Code::kConflict)) continue;
    if (const std::optional<StepIndex> last = agreed.value_or(EndState()).last) {
      member->handle(member_event::Ended{*last},
                     [this, member](const Result<>& /*synced*/) { on_end_(member->run()); });
      co_return;
    }
    node_.count("proposed_end_lost");
    members_.handle(member, copy_event::Stopped{});
  }
}

}  // namespace tp
