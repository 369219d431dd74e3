#include "ledger/election.hpp"

namespace tp {
namespace {

// True once `needed` members of `config` have agreed.
template <class Request>
Task<bool> ask_members(Node& node, const LedgerConfig& config, Request request, size_t needed,
                       Duration patience) {
  const Inbox<Answer<NoReply>> answers(node.loop);
  request.to.config = config.id;
  request.driver = node.self.incarnation;
  for (const Identity& member : config.members) {
    request.to.member = member.id;
    node.ask(member.address, request, patience, answers);
  }
  for (size_t awaited = config.members.size(); needed > 0 && awaited >= needed; --awaited) {
    const Answer<NoReply> answer = co_await answers;
    if (answer.result) --needed;
  }
  co_return needed == 0;
}

}  // namespace

Task<bool> elect(Node& node, RunRef run, Turn& turn, Duration patience) {
  if (!turn.offered || turn.offered->parked()) co_return false;
  const LedgerConfig next = *turn.offered;
  const MemberRef ledger{.run = run->declaration.id};
  if (!turn.is_nominee) {
    const Pledge pledge{ledger, run->ledger.id};
    turn.is_nominee = co_await ask_members(node, next, pledge, next.members.size(), patience);
    if (!turn.is_nominee) co_return false;
  }
  const Nominate nomination{ledger, {turn.number, next}};
  co_return co_await ask_members(node, run->ledger, nomination, kQuorum, patience);
}

void announce(Node& node, const RunEntry& run, const LedgerConfig& next) {
  if (run.ledger.parked()) return;  // The store must name the new members first.
  for (const LedgerConfig* config : {&next, &run.ledger}) {
    for (const Identity& member : config->members) {
      node.rpc.tell(node.peers.link(member.address),
                    Superseded{{run.declaration.id, config->id, member.id}, next, node.self.incarnation});
    }
  }
}

Task<> ask_for_successor(Node& node, RunRef run, Duration patience) {
  const RunId& id = run->declaration.id;
  const Inbox<Answer<LedgerState>> answers(node.loop);
  for (const Identity& member : run->ledger.members) {
    const ReadLedger request{.to = {id, run->ledger.id, member.id}, .most_steps = 0};
    node.ask(member.address, request, patience, answers);
  }
  for (size_t awaited = run->ledger.members.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (answer.result && answer.result->newest && node.hearsay.note(id, *answer.result->newest)) break;
  }
}

}  // namespace tp
