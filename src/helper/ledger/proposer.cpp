#include "helper/ledger/proposer.hpp"

#include <sodium.h>

#include "common/format/seats.hpp"
#include "common/protocol/cause.hpp"
#include "common/protocol/tuning.hpp"
#include "helper/ledger/ask_members.hpp"
#include "helper/ledger/chain.hpp"

namespace tp {
namespace {

// BLAKE2b, since a sender chooses the digests. Nothing unless each proposal has one.
std::optional<Digest> hash_of_proposals(const std::vector<Proposal>& proposals) {
  std::vector<std::tuple<Slot, Digest, Holders>> values;
  values.reserve(proposals.size());
  for (const Proposal& proposal : proposals) {
    if (!proposal.own) return std::nullopt;
    values.emplace_back(proposal.slot, *proposal.own, proposal.holders);
  }
  const std::string text = serialize(values);
  std::array<unsigned char, sizeof(Digest)> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), nullptr, 0);
  return std::bit_cast<Digest>(hash);
}

}  // namespace

using Kind = Decision::Kind;

void Proposer::Batch::settle(Slot slot, Result<Decision> decision) {
  if (decision) decision->published = published;
  decisions[open.extract(slot).mapped().position] = std::move(decision);
}

void Proposer::Batch::settle_all(const Result<Decision>& decision) {
  while (!open.empty()) settle(open.begin()->first, decision);
}

void Proposer::Batch::settle_closed(std::span<const Vote> votes) {
  if (step.step < published) return settle_all(Decision{Kind::kPublished});
  for (const Vote& vote : votes) {
    if (open.contains(vote.slot)) settle(vote.slot, Decision{Kind::kChosen, {{}, {}, vote.digest}});
  }
  settle_all(fail(closed_error(step.run)));
}

Task<Decisions> Proposer::propose(StepName step, std::vector<Proposal> proposals, Instant deadline) {
  Batch batch{.step = std::move(step), .deadline = deadline, .decisions = Decisions(proposals.size())};
  for (size_t i = 0; i < proposals.size(); ++i)
    batch.open[proposals[i].slot] = {proposals[i], i, proposals[i].holders};
  batch.hash = hash_of_proposals(proposals);
  for (uint32_t attempt = 0; !batch.open.empty(); ++attempt) {
    if (attempt > 0) node_.count("proposal_retried");
    if (attempt > 1)
      co_await sleep(node_.loop, jittered(node_.loop, std::min(pause_after(attempt * attempt), kQueueSlack)));
    const Epoch config = newest_config(batch.step.run);
    if (attempt > 0 && node_.loop.now() >= deadline) {
      batch.settle_all(fail(batch.cause));
    } else if (config.kind == EpochKind::kClosing) {
      co_await look_up_closing(batch, config);
    } else if (!config.parked()) {
      co_await prepare(batch, config);
      co_await accept(batch, config);
    } else if (config.closed()) {
      co_await look_up_closed(batch, config.snapshot);
    } else {
      batch.cause.message = "the run's ledger is being set up";
    }
  }
  co_return std::move(batch.decisions);
}

Task<Result<Decision>> Proposer::finish(BlockName block, Instant deadline) {
  const StepName step{block.run, block.step};
  const std::vector<Proposal> one{{.slot = block.slot}};
  const Decisions decisions = co_await propose(step, one, deadline);
  co_return decisions.front();
}

Epoch Proposer::newest_config(const RunId& run) const {
  const RunRef entry = node_.directory.run(run);
  return entry ? entry->ledger : Epoch();
}

// An uplink gives a late batch to further helpers. With ballots of their own, they would outbid each other.
Ballot Proposer::next_ballot(const Batch& batch) {
  if (batch.hash) return {batch.round, Incarnation{batch.hash->high}, batch.hash->low};
  return {batch.round, node_.self.incarnation, ++last_serial_};
}

// Gives a binding to each proposal that lacks one, if a quorum promises.
Task<> Proposer::prepare(Batch& batch, Epoch config) {
  Prepare request{{}, batch.step.step, {}, next_ballot(batch)};
  const bool is_shared = batch.hash.has_value();
  for (auto& [slot, open] : batch.open) {
    std::optional<Binding>& binding = open.proposal.binding;
    if (binding && binding->config != config.id) binding.reset();
    if (!binding) request.slots.push_back(slot);
  }
  if (request.slots.empty()) co_return;
  batch.is_last = false;
  batch.lowest.reset();
  co_await poll(batch, config, request, request.slots);
  if (batch.open.empty()) co_return;
  if (batch.is_last && batch.lowest) {
    std::vector<Slot> empty = request.slots;
    std::erase_if(empty, [&](Slot slot) {
      return batch.open.at(slot).yes < config.quorum() || batch.open.at(slot).highest;
    });
    co_await refuse_later_numbers(batch, *batch.lowest, std::move(empty));
  }
  for (const Slot slot : request.slots) {
    if (!batch.open.contains(slot)) continue;
    Open& open = batch.open.at(slot);
    Proposal& proposal = open.proposal;
    if (open.yes < config.quorum()) continue;
    if (!open.highest && !proposal.own) {
      batch.settle(slot, Decision{Kind::kEmpty});
      continue;
    }
    const Binding binding{config.id, request.ballot, open.highest ? open.highest->digest : *proposal.own};
    const bool is_own = binding.digest == proposal.own;
    if (!is_own && is_shared) {  // Another helper's quorum may have shown no vote.
      batch.hash.reset();
      batch.round = std::max(batch.round, request.ballot.round + 1);
      continue;
    }
    if (!is_own) node_.count("earlier_commit_finished");
    proposal.binding = binding;
    open.holders = is_own ? proposal.holders : open.highest->holders;
    if (is_own && !proposal.is_committed) batch.settle(slot, Decision{Kind::kBound, binding});
  }
}

// The run's end is an index, which a writer of whole steps reaches with a later number if it skips one.
// Whoever finished the run had saved an ending there, so every quorum shows that number or a lower one. It
// may not be chosen yet.
Task<> Proposer::refuse_later_numbers(Batch& batch, SeatNumber lowest, std::vector<Slot> empty) {
  const RunRef run = node_.directory.run(batch.step.run);
  if (!run || run->declaration.writers == 0) co_return;
  std::erase_if(empty, [&](Slot slot) {
    const Proposal& proposal = batch.open.at(slot).proposal;
    return proposal.is_committed || !proposal.own || number_in(*proposal.own) <= lowest.number;
  });
  if (empty.empty()) co_return;
  const BlockName ending{batch.step.run, batch.step.step, lowest.seat};
  const Result<Decision> other = co_await finish(ending, batch.deadline);
  Error refusal{Code::kTimeout, "the number of the run's last step is not decided yet"};
  if (other && other->kind == Kind::kChosen && number_in(other->binding.digest) == lowest.number) {
    refusal = {Code::kConflict, fmt::format("{} has been declared finished, and writer {} has ended step {} "
                                            "last: no later step can take its place",
                                            to_string(ending.run), lowest.seat, lowest.number)};
  }
  for (const Slot slot : empty) batch.settle(slot, fail(refusal));
}

// Uses up every binding.
Task<> Proposer::accept(Batch& batch, Epoch config) {
  Accept request{{}, batch.step.step, {}};
  std::vector<Slot> slots;
  for (auto& [slot, open] : batch.open) {
    const std::optional<Binding> binding = std::exchange(open.proposal.binding, std::nullopt);
    if (!binding) continue;
    request.votes.push_back({batch.step.step, slot, binding->ballot, binding->digest, open.holders});
    slots.push_back(slot);
  }
  if (slots.empty()) co_return;
  co_await poll(batch, config, request, slots);
  if (batch.open.empty()) co_return;
  for (const Vote& vote : request.votes) {
    if (batch.open.at(vote.slot).yes >= config.quorum())
      batch.settle(vote.slot,
                   Decision{Kind::kChosen, {config.id, vote.ballot, vote.digest}, 0, vote.holders});
  }
}

Task<> Proposer::look_up_closed(Batch& batch, uint64_t snapshot) {
  const Result<MergedLedger> parked =
      co_await node_.in_store(Lane::kControl, read_snapshot, batch.step.run, snapshot);
  if (!parked) {
    batch.cause.message = parked.error().message;
    co_return;
  }
  batch.published = parked->published;
  batch.settle_closed(votes_in_step(*parked, batch.step.step));
}

// Its members take no votes, and each was given them all. So any that is intact can answer, sealed or not.
Task<> Proposer::look_up_closing(Batch& batch, Epoch epoch) {
  ReadLedger request{.only = SomeBlocks{batch.step.step}};
  for (const auto& [slot, open] : batch.open) request.only->slots.push_back(slot);
  const auto answers = ask_members(node_, batch.step.run, epoch, std::move(request), kMostLate);
  for (size_t awaited = epoch.members.size(); awaited > 0; --awaited) {
    const Answer<LedgerState> answer = co_await answers;
    if (!answer.result) continue;
    if (answer.result->standing == Standing::kIntact) {
      batch.published = answer.result->published;
      co_return batch.settle_closed(answer.result->votes);
    }
    if (answer.result->newest) node_.directory.learn(batch.step.run, *answer.result->newest);
    if (newest_config(batch.step.run).id != epoch.id) break;
  }
}

// Returns as soon as a quorum agrees on each slot, or waiting is of no more use. It settles either the whole
// batch or none of it.
template <class Request>
Task<> Proposer::poll(Batch& batch, const Epoch& config, Request request, const std::vector<Slot>& slots) {
  const Duration patience = std::max<Duration>(batch.deadline - node_.loop.now(), kQueueSlack);
  const auto answers = ask_members(node_, batch.step.run, config, std::move(request), patience);
  for (const Slot slot : slots) {
    Open& open = batch.open.at(slot);
    open.yes = 0;
    open.highest.reset();
  }
  Tally tally{.next_round = batch.round + 1};
  size_t awaited = config.members.size();
  const auto is_undecided = [&](Slot slot) {
    const size_t yes = batch.open.at(slot).yes;
    return yes < config.quorum() && yes + awaited >= config.quorum();
  };
  const auto may_prove_end = [&] { return tally.ended > 0 && tally.ended < config.quorum() && awaited > 0; };
  while (batch.published <= batch.step.step &&
         (std::ranges::any_of(slots, is_undecided) || may_prove_end())) {
    const std::optional<Answer<VoteReply>> answer = co_await answers.within(kQueueSlack / 2);
    if (answer) {
      --awaited;
      if (answer->result) count_reply(*answer->result, batch, slots, tally);
    } else if (tally.outbid || tally.too_far > 0 || tally.ended > 0 ||
               newest_config(batch.step.run).id != config.id) {
      break;  // The missing answer may be a paused member's.
    }
  }
  const auto lacks_quorum = [&](Slot slot) { return batch.open.at(slot).yes < config.quorum(); };
  if (!std::ranges::any_of(slots, lacks_quorum)) co_return;
  if (batch.published > batch.step.step) {
    batch.settle_all(Decision{Kind::kPublished});
  } else if (tally.is_past_the_end) {
    // A rank whose staging is refused for good asks the manifest, which such a step lacks.
    const Proposal& any = batch.open.begin()->second.proposal;
    const bool is_final = tally.ended >= config.quorum() && (any.is_committed || !any.own);
    batch.settle_all(fail(is_final ? Code::kClosed : Code::kUnavailable,
                          "a writer has declared the run finished with an earlier step"));
  } else if (tally.too_far > 0) {
    node_.count("too_far_ahead");
    batch.settle_all(fail({Code::kUnavailable,
                           "the run has too many open steps; `tidepool status` shows what the oldest lacks",
                           WaitCause::kOpenSteps}));
  }
}

void Proposer::count_reply(const VoteReply& reply, Batch& batch, const std::vector<Slot>& slots,
                           Tally& tally) {
  batch.published = std::max(batch.published, reply.published);
  members_view_ = std::max(members_view_, reply.view);
  if (reply.verdict == Verdict::kTooFarAhead) ++tally.too_far;
  if (reply.verdict == Verdict::kEnded) ++tally.ended;
  tally.is_past_the_end |= reply.verdict == Verdict::kPastTheEnd || reply.verdict == Verdict::kEnded;
  if (reply.verdict == Verdict::kSealed) {
    node_.count("member_sealed");
    if (const RunRef run = node_.directory.run(batch.step.run);
        run && reply.newest && reply.newest->number > run->ledger.number) {
      node_.count("config_heard_from_member");
      node_.directory.learn(batch.step.run, *reply.newest);
    }
    batch.cause.message = "the run's ledger is being handed over";
  }
  if (reply.verdict != Verdict::kYes) return;

  batch.is_last |= reply.is_last;
  if (reply.lowest && (!batch.lowest || reply.lowest->number < batch.lowest->number))
    batch.lowest = reply.lowest;
  if (!reply.outbid.empty()) {
    node_.count("ballot_outbid");
    tally.outbid = true;
    // The higher ballot may be this very batch's, from a helper that is a round ahead.
    batch.round = std::max({batch.round, tally.next_round, reply.promised_round + (batch.hash ? 0 : 1)});
    batch.cause.message = "another helper is proposing the same block";
  }
  for (const Slot slot : slots)
    batch.open.at(slot).yes += std::ranges::binary_search(reply.outbid, slot) ? 0 : 1;
  for (const Vote& vote : reply.votes) {
    const auto open = batch.open.find(vote.slot);
    if (open == batch.open.end()) continue;
    std::optional<Vote>& highest = open->second.highest;
    if (!highest || highest->ballot < vote.ballot) highest = vote;
  }
}

}  // namespace tp
