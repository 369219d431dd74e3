#include "ledger/proposer.hpp"

#include "ledger/parked.hpp"

namespace tp {
namespace {

constexpr Duration kConfigCheck = 25ms;
constexpr Duration kIdleCheck = 400ms;  // While no member has failed or refused, the rest are only slow.

}  // namespace

Task<Result<Decision>> Proposer::prepare(BlockName block, Digest digest, Instant deadline) {
  return drive({.block = std::move(block), .own = digest, .deadline = deadline});
}

Task<Result<Decision>> Proposer::commit(BlockName block, Binding binding, Holders holders, Instant deadline) {
  return drive({std::move(block), binding.digest, true, std::move(holders), binding, 1, deadline});
}

Task<Result<Decision>> Proposer::finish(BlockName block, Instant deadline) {
  return drive({.block = std::move(block), .deadline = deadline});
}

LedgerConfig Proposer::newest_config(const RunId& run) {
  const RunRef entry = node_.directory.run(run);
  LedgerConfig known = entry ? entry->ledger : LedgerConfig{};
  const auto heard = heard_.find(run);
  if (heard == heard_.end()) return known;
  if (heard->second.generation > known.generation) return heard->second;
  heard_.erase(heard);
  return known;
}

Task<Result<Decision>> Proposer::drive(Proposal proposal) {
  for (int attempt = 0;; ++attempt) {
    Result<Decision> decision = co_await try_once(proposal, newest_config(proposal.block.run));
    if (decision || decision.error().permanent()) co_return decision;
    proposal.binding.reset();
    if (attempt > 0)
      co_await sleep(node_.loop, jittered(node_.loop, node_.patience() / 15 * std::min(attempt, 5)));
    if (node_.loop.now() >= proposal.deadline) co_return decision;
    node_.count("proposal_retried");
  }
}

Task<Result<Decision>> Proposer::try_once(Proposal& proposal, LedgerConfig config) {
  using Kind = Decision::Kind;
  const BlockName& block = proposal.block;
  if (config.parked()) {
    const RunRef run = node_.directory.run(block.run);
    if (!run || !run->closed) co_return fail(Code::kUnavailable, "the run's ledger is being set up");
    co_return co_await look_up_closed(proposal, config.generation);
  }
  const MemberRef to{block.run, config.id, {}};
  if (!proposal.binding || proposal.binding->config != config.id) {
    const Prepare prepare{
        to, block.step, block.slot, {proposal.round, node_.self.incarnation, ++last_serial_}};
    const Tally promises = co_await poll(proposal, config, prepare);
    if (promises.published) co_return Decision{Kind::kPublished, {}, promises.published_steps};
    if (promises.yes < kQuorum) co_return fail(promises.cause);
    if (!promises.highest && !proposal.own) co_return Decision{Kind::kEmpty, {}, promises.published_steps};
    const Digest digest = promises.highest ? promises.highest->digest : *proposal.own;
    proposal.binding = Binding{config.id, prepare.ballot, digest};
    if (digest != proposal.own) {
      node_.count("earlier_commit_finished");
      proposal.holders = promises.highest->holders;
    } else if (!proposal.may_accept_own) {
      co_return Decision{Kind::kBound, *proposal.binding, promises.published_steps};
    }
  }
  const Binding binding = *proposal.binding;
  const Accept accept{to, {block.step, block.slot, binding.ballot, binding.digest, proposal.holders}};
  const Tally votes = co_await poll(proposal, config, accept);
  if (votes.yes >= kQuorum) co_return Decision{Kind::kChosen, binding, votes.published_steps};
  if (votes.published) co_return Decision{Kind::kPublished, {}, votes.published_steps};
  co_return fail(votes.cause);
}

Task<Result<Decision>> Proposer::look_up_closed(Proposal& proposal, uint64_t generation) {
  const BlockName& block = proposal.block;
  const Result<ParkedLedger> parked =
      co_await node_.in_store(Lane::kControl, read_parked, block.run, generation);
  if (!parked) co_return fail(Code::kUnavailable, "{}", parked.error().message);
  const StepIndex published = parked->ledger.published;
  if (block.step < published) co_return Decision{Decision::Kind::kPublished, {}, published};
  for (const Vote& vote : votes_in_step(parked->ledger, block.step)) {
    if (vote.slot == block.slot)
      co_return Decision{Decision::Kind::kChosen, {{}, {}, vote.digest}, published};
  }
  co_return fail(closed_error(block.run));
}

// Returns as soon as a quorum agrees or waiting is of no more use.
template <class Request>
Task<Proposer::Tally> Proposer::poll(Proposal& proposal, const LedgerConfig& config, Request request) {
  const Inbox<Answer<VoteReply>> answers(node_.loop);
  const Duration patience = std::max<Duration>(proposal.deadline - node_.loop.now(), kConfigCheck);
  for (const Identity& member : config.members) {
    request.to.member = member.id;
    node_.ask(member.address, request, patience, answers);
  }
  Tally tally;
  size_t awaited = config.members.size();
  while (tally.yes < kQuorum && tally.yes + awaited >= kQuorum && !tally.published) {
    const bool doubtful = tally.yes + awaited < config.members.size();
    const std::optional<Answer<VoteReply>> answer =
        co_await answers.within(doubtful ? kConfigCheck : kIdleCheck);
    if (answer) {
      --awaited;
      if (answer->result) count_reply(*answer->result, proposal, tally);
    } else if (tally.outbid || newest_config(proposal.block.run).id != config.id) {
      break;  // The missing answer may be a paused member's.
    }
  }
  co_return tally;
}

void Proposer::count_reply(const VoteReply& reply, Proposal& proposal, Tally& tally) {
  tally.published_steps = std::max(tally.published_steps, reply.published);
  members_view_ = std::max(members_view_, reply.view);
  switch (reply.verdict) {
    case Verdict::kYes:
      ++tally.yes;
      if (reply.vote && (!tally.highest || tally.highest->ballot < reply.vote->ballot))
        tally.highest = reply.vote;
      break;
    case Verdict::kOutbid:
      node_.count("ballot_outbid");
      tally.outbid = true;
      proposal.round = std::max(proposal.round, reply.promised_round + 1);
      tally.cause.message = "another helper is proposing the same block";
      break;
    case Verdict::kSealed:
      node_.count("member_sealed");
      if (reply.newest && reply.newest->generation > newest_config(proposal.block.run).generation) {
        node_.count("config_heard_from_member");
        heard_[proposal.block.run] = *reply.newest;
      }
      tally.cause.message = "the run's ledger is being handed over";
      break;
    case Verdict::kPublished:
      tally.published = true;
      break;
    case Verdict::kTooFarAhead:
      node_.count("too_far_ahead");
      tally.cause.message = "the run has too many open steps; `tidepool status` shows what the oldest lacks";
      break;
  }
}

}  // namespace tp
