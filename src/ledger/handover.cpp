#include "ledger/handover.hpp"

#include <spdlog/spdlog.h>

#include "ledger/acceptor.hpp"
#include "ledger/placement.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr int kMostRounds = 6;
constexpr Duration kDeference = 1s;
constexpr Duration kPatiencePerVote = 10us;
constexpr Duration kSealPatience = 3s;  // For a large ledger. It ends early once the answers suffice.

}  // namespace

Task<Result<>> Handover::attempt(std::function<bool()> may_seal) {
  const bool forced = sealed_ || run_->ledger.parked() || must_move(node_.directory, *run_);
  std::vector<Identity> targets;
  if (!run_->closed) targets = co_await find_targets();
  const bool pool_is_stopping = node_.draining && node_.directory.ring().size() < kQuorum;
  const bool parking = run_->closed || (pool_is_stopping && !run_->ledger.parked());
  if (targets.size() < kQuorum && !parking) co_return fail(Code::kUnavailable, "too few helpers answer");
  if (!parking && targets.size() < kLedgerMembers && node_.directory.ring().size() > kLedgerMembers) {
    // It may be this driver that is half cut off, and two members must both vote. So others get their turn.
    co_await sleep(node_.loop, kDeference);
  }
  if (!forced && !improves(node_.directory, *run_, targets, unfit_)) {
    co_return fail(Code::kUnavailable, "no better members are to be had");
  }
  if (!sealed_ && !run_->ledger.parked()) {
    const RunId& id = run_->declaration.id;
    const KvTransaction intent{{{keys::run(id), run_->modified}}, {{keys::intent(id), node_.self.id}}, {}};
    const Result<KvOutcome> written = co_await node_.transact(intent);
    if (!written) co_return fail(written.error());
    if (!written->won) co_return Result<>();
    if (!may_seal()) co_return fail(Code::kUnavailable, "its run is sending");
  }
  Result<ParkedLedger> old = co_await read_ledger();
  if (!old) co_return fail(old.error());
  Task<Result<LedgerConfig>> placing = parking ? park(std::move(*old)) : install(std::move(*old), targets);
  const Result<LedgerConfig> config = co_await placing;
  if (!config) co_return fail(config.error());
  co_return co_await switch_to(*config);
}

template <class Request>
Task<bool> Handover::ask_targets(const std::vector<Identity>& targets, Request request, Duration patience) {
  const Inbox<Answer<NoReply>> answers(node_.loop);
  for (size_t i = 0; i < targets.size(); ++i) {
    request.to = targets[i].incarnation;
    node_.ask(targets[i].address, request, patience, answers, i);
  }
  bool all = true;
  for (size_t awaited = targets.size(); awaited > 0; --awaited) {
    const Answer<NoReply> answer = co_await answers;
    if (answer.result) continue;
    node_.count("handover_target_replaced");
    unfit_.insert(targets[answer.from].incarnation);
    all = false;
  }
  co_return all;
}

Task<std::vector<Identity>> Handover::find_targets() {
  // A helper that refuses at once costs little, and in a large shrink most do.
  const Instant give_up = node_.loop.now() + kMostRounds * patience_;
  const Probe probe;
  while (node_.loop.now() < give_up) {
    std::vector<Identity> targets = choose_members(node_.directory, *run_, unfit_);
    const bool fit = co_await ask_targets(targets, probe, patience_);
    if (fit) co_return targets;
  }
  co_return std::vector<Identity>();
}

Task<Result<ParkedLedger>> Handover::read_ledger() {
  if (!run_->ledger.parked()) co_return co_await seal_members();
  node_.count("ledger_unparked");
  co_return co_await node_.in_store(Lane::kControl, take_parked, run_->declaration.id,
                                    run_->ledger.generation, node_.pool);
}

Task<Result<ParkedLedger>> Handover::seal_members() {
  const std::vector<Identity>& members = run_->ledger.members;
  MemberStates states(members.size());
  const Inbox<Answer<LedgerState>> answers(node_.loop);
  size_t awaited = 0;
  for (size_t i = 0; i < members.size(); ++i) {
    const HelperEntry* now = node_.directory.helper(members[i].id);
    if (now != nullptr && now->state == HelperState::kLost) {
      node_.count("handover_without_forgotten_member");
      states[i] = LedgerState{.standing = Standing::kForgotten};
      continue;
    }
    const ReadLedger seal{.to = {run_->declaration.id, run_->ledger.id, members[i].id}, .seal = true};
    node_.ask(now != nullptr ? now->identity.address : members[i].address, seal, kSealPatience, answers, i);
    ++awaited;
  }
  for (; !may_hand_over(states); --awaited) {
    if (awaited == 0) {
      node_.count("handover_waits_for_member");
      co_return fail(Code::kUnavailable,
                     "too few of its members answer with their disks; bring them back, or "
                     "declare them lost with `tidepool forget`");
    }
    Answer<LedgerState> answer = co_await answers;
    if (!answer.result) continue;
    if (answer.result->standing == Standing::kRestarted) node_.count("handover_read_restarted_member");
    if (answer.result->standing == Standing::kWiped) node_.count("handover_read_wiped_member");
    states[answer.from] = std::move(*answer.result);
  }
  ParkedLedger sealed{run_->ledger.generation, merge_states(states)};
  if (!lost_a_quorum(states)) co_return sealed;
  co_return co_await node_.in_store(Lane::kControl, catch_up, run_->declaration.id, std::move(sealed));
}

Task<Result<LedgerConfig>> Handover::install(ParkedLedger old, std::vector<Identity> targets) {
  Install install{.ledger = {run_->declaration.id,
                             {},
                             run_->modified,
                             open_step_limit(run_->declaration),
                             old.ledger.published,
                             std::move(old.ledger.votes)}};
  std::erase_if(install.ledger.votes, [&](const Vote& vote) { return vote.step < install.ledger.published; });
  for (Vote& vote : install.ledger.votes) vote.ballot = kDecided;
  const Duration patience =
      2 * patience_ + kPatiencePerVote * static_cast<int64_t>(install.ledger.votes.size());
  for (int round = 0; round < kMostRounds && targets.size() >= kQuorum; ++round) {
    install.ledger.config = ConfigId{node_.loop.random()};
    const bool installed = co_await ask_targets(targets, install, patience);
    if (installed) co_return LedgerConfig{install.ledger.config, old.generation + 1, std::move(targets)};
    targets = choose_members(node_.directory, *run_, unfit_);
  }
  co_return fail(Code::kUnavailable, "too few helpers took the ledger");
}

Task<Result<LedgerConfig>> Handover::park(ParkedLedger old) {
  const uint64_t generation = old.generation + 1;
  const Result<> written = co_await node_.in_store(Lane::kControl, write_parked, run_->declaration.id,
                                                   generation, old.ledger, node_.pool);
  if (!written) co_return fail(written.error());
  node_.count("ledger_parked");
  co_return LedgerConfig{ConfigId{node_.loop.random()}, generation, {}};
}

Task<Result<>> Handover::switch_to(LedgerConfig config) {
  RunEntry next = *run_;
  next.ledger = std::move(config);
  next.claimed |= run_->ledger.parked();
  next.problem = {};
  next.settlers.clear();
  if (next.ledger.parked()) {
    next.settlers.push_back(node_.self.id);
    for (const Identity& member : run_->ledger.members) {
      if (member.id != node_.self.id) next.settlers.push_back(member.id);
    }
  }
  KvTransaction change = replace(next);
  // A drainer marks itself and then looks for its ledgers, so none may reach it after the mark.
  for (const Identity& member : next.ledger.members) {
    const HelperEntry* now = node_.directory.helper(member.incarnation);
    if (now == nullptr || now->state != HelperState::kActive) {
      co_return fail(Code::kUnavailable, "new member {} is no longer active", member.id);
    }
    change.unchanged.emplace_back(keys::helper(member.id), now->modified);
  }
  const Result<KvOutcome> outcome = co_await node_.transact(change);
  if (!outcome) co_return fail(outcome.error());
  node_.count(outcome->won ? "handover_won" : "handover_lost");
  if (!outcome->won) co_return fail(Code::kUnavailable, "the run or a new member changed meanwhile");
  // Not waited for: a ledger must be able to move while the store is down.
  if (!next.claimed && !next.ledger.parked())
    node_.in_store(Lane::kControl, claim_live_run, next.declaration.id, node_.pool, next.ledger.generation);
  for (const Identity& old : run_->ledger.members) {
    node_.rpc.tell(node_.peers.link(old.address),
                   Superseded{{next.declaration.id, run_->ledger.id, old.id}, next.ledger});
  }
  if (next.ledger.members.size() == kQuorum) node_.count("ledger_of_two");
  spdlog::info("the ledger of {} now has {} members (generation {})", to_string(next.declaration.id),
               next.ledger.members.size(), next.ledger.generation);
  co_return Result<>();
}

}  // namespace tp
