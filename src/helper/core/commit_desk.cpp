#include "helper/core/commit_desk.hpp"

#include "common/async/side_by_side.hpp"
#include "common/protocol/tuning.hpp"
#include "helper/hold/vouching.hpp"
#include "helper/ledger/judging.hpp"
#include "helper/publish/recall.hpp"

namespace tp {
namespace {

constexpr size_t kPreparesAtOnce = 4;  // Batches of one run.

}  // namespace

CommitDesk::CommitDesk(Node& node, Proposer& proposer, const Signer& signer, RunWaker& runs,
                       TrafficLog& traffic, const ForwardingNotes& forwarding_notes)
    : node_(node),
      presence_(node, forwarding_notes),
      proposer_(proposer),
      signer_(signer),
      runs_(runs),
      traffic_(traffic) {
  node_.rpc.serve<PrepareBlocks>(Access::kAnyKey, [this](PrepareBlocks request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
  node_.rpc.serve<CommitBlocks>(Access::kAnyKey, [this](CommitBlocks request, const Caller& caller) {
    scope_.spawn(answer(std::move(request), caller));
  });
}

Result<RunRef> CommitDesk::admit(const RunId& id, const Principal& who) {
  Result<RunRef> run = node_.directory.run_for(id, who);
  if (run ? (*run)->ledger.parked() && !(*run)->closed() : run.error().code == Code::kNotFound)
    runs_.wake(id);
  if (!run) return fail(runs_.refusal(id, run.error()));
  return run;
}

template <class Request>
Result<RunRef> CommitDesk::screen(const Request& request, const Principal& who) {
  Result<RunRef> run = admit(request.step.run, who);
  if (!run) return run;
  if (request.blocks.size() > kMaxBatchBlocks)
    return fail(Code::kInvalid, "a batch has at most {} blocks", kMaxBatchBlocks);
  std::set<Slot> slots;
  for (const auto& block : request.blocks) {
    if (const Result<> valid = (*run)->declaration.check_block(request.step.step, block.key.slot, {}); !valid)
      return fail(valid.error());
    if (!slots.insert(block.key.slot).second) return fail(Code::kInvalid, "a batch names a block twice");
  }
  return run;
}

template <class Request>
Task<> CommitDesk::answer(Request request, Caller caller) {
  caller.expedite_next();
  const Result<RunRef> run = screen(request, caller.principal());
  if (!run) co_return caller.refuse(run.error());
  Outcomes<Request> outcomes = co_await decide(request, *run);
  // Another helper may do better.
  const auto is_undecided = [](const auto& outcome) {
    return !outcome && outcome.error().code == Code::kTimeout;
  };
  if (!outcomes.empty() && std::ranges::all_of(outcomes, is_undecided))
    co_return caller.refuse({Code::kUnavailable, outcomes.front().error().message});
  typename Request::Reply reply{node_.directory.view_version(), proposer_.members_view(), {}};
  for (auto& outcome : outcomes)
    reply.blocks.push_back(PerBlock<typename Request::Outcome>::of(std::move(outcome)));
  caller.expedite_next();  // A commit may follow, however long this took.
  caller.reply(reply);
}

// An earlier part counts through the ending that names it, so the ledger need not hear of it.
Task<Decisions> CommitDesk::propose(RunRef run, const StepName& step, const std::vector<Proposal>& proposals,
                                    Instant deadline) {
  const auto has_register = [&run](const Proposal& one) {
    return run->declaration.writers == 0 || is_ending(one.slot);
  };
  std::vector<Proposal> voted;
  std::ranges::copy_if(proposals, std::back_inserter(voted), has_register);
  std::map<Slot, Error> refusals;
  const auto check_turn = [&](size_t index) -> Task<> {
    if (!voted[index].is_committed) co_return;
    const RecordKey ending{voted[index].slot, *voted[index].own};
    const Result<> fits = co_await seat_desk_.check_turn(run, step.step, ending);
    if (!fits)
      refusals[ending.slot] = {fits.error().permanent() ? fits.error().code : Code::kTimeout,
                               fits.error().message};
  };
  if (run->declaration.writers > 0 && has_lost_votes(run->ledger))
    co_await side_by_side(node_.loop, voted.size(), voted.size(), check_turn);
  std::erase_if(voted, [&](const Proposal& one) { return refusals.contains(one.slot); });
  Decisions of_ledger = co_await proposer_.propose(step, std::move(voted), deadline);
  Decisions decisions;
  decisions.reserve(proposals.size());
  for (auto next = of_ledger.begin(); const Proposal& proposal : proposals) {
    if (refusals.contains(proposal.slot)) {
      decisions.emplace_back(fail(refusals.at(proposal.slot)));
    } else if (has_register(proposal)) {
      decisions.push_back(std::move(*next++));
    } else if (proposal.own) {
      decisions.emplace_back(Decision{Decision::Kind::kChosen, Signer::binding_of_part(*proposal.own)});
    } else {
      decisions.emplace_back(fail(closed_error(step.run)));
    }
  }
  co_return decisions;
}

// Commits share the members' queues with prepares, and follow at their pace. So a crowd waits here, where
// that costs it only a BUSY. A turn has its full time, or a long queue would let in only those that must
// fail.
Task<Decisions> CommitDesk::prepare_in_turn(RunRef run, const StepName& step,
                                            const std::vector<Proposal>& proposals) {
  const Instant given_up = node_.loop.now() + kLongestRest - kAnswerBy;
  const auto gate = gates_.try_emplace(step.run, node_.loop, kPreparesAtOnce).first;
  ++gate->second.users;
  const std::shared_ptr<void> leave(nullptr, [this, gate](void* /*nothing*/) {
    if (--gate->second.users == 0) gates_.erase(gate);
  });
  const Semaphore::Permit permit = co_await gate->second.take();
  if (node_.loop.now() >= given_up)
    co_return Decisions(proposals.size(), fail(Code::kTimeout, "the run's ledger is busy with other blocks"));
  co_return co_await propose(run, step, proposals, node_.loop.now() + kAnswerBy - kQueueSlack);
}

Task<CommitDesk::Outcomes<PrepareBlocks>> CommitDesk::decide(const PrepareBlocks& request, RunRef run) {
  const StepName& step = request.step;
  std::vector<Proposal> proposals;
  Outcomes<PrepareBlocks> outcomes;
  for (const PrepareBlocks::Block& block : request.blocks) {
    Result<Holders> holders = signer_.holders_of(step, block.key, block.receipts, node_.directory.failures());
    outcomes.push_back(holders.map([](const Holders& /*enough*/) { return Staged(); }));
    if (holders) proposals.push_back({block.key.slot, block.key.digest, false, std::move(*holders), {}});
  }
  // A link that is first opened at the commit would wait behind the whole burst.
  for (const Proposal& proposal : proposals) {
    for (const Incarnation holder : proposal.holders) presence_.is_there(holder);
  }
  const Decisions decisions = co_await prepare_in_turn(run, step, proposals);

  size_t next = 0;
  for (size_t i = 0; i < outcomes.size(); ++i) {
    if (!outcomes[i]) continue;
    const PrepareBlocks::Block& block = request.blocks[i];
    const Holders& holders = proposals[next].holders;
    outcomes[i] = decisions[next++].and_then([&](const Decision& decision) -> Result<Staged> {
      if (decision.kind == Decision::Kind::kPublished) return Staged();
      if (decision.binding.digest != block.key.digest)
        return fail(conflict_at(run->declaration, step.step, block.key, decision.binding.digest));
      return signer_.staged(step, block.key.slot, decision.binding, holders);
    });
  }
  co_return outcomes;
}

// All holders may have gone since they gave their receipts, or even since the vote began.
Task<> CommitDesk::confirm_holders(const StepName& step, const std::vector<Proposal>& proposals,
                                   Decisions& decisions, Instant came, Instant deadline) {
  std::vector<size_t> positions;
  std::vector<HeldBlock> blocks;
  for (size_t i = 0; i < proposals.size(); ++i) {
    if (!decisions[i] || decisions[i]->kind == Decision::Kind::kPublished || proposals[i].holders.empty())
      continue;
    if (decisions[i]->binding.digest != proposals[i].own) continue;  // A conflict.
    positions.push_back(i);
    blocks.push_back({{proposals[i].slot, *proposals[i].own}, proposals[i].holders});
  }
  const std::vector<bool> confirmed =
      co_await confirm_blocks(node_, presence_, step, std::move(blocks), came, deadline);
  for (size_t i = 0; i < positions.size(); ++i) {
    if (confirmed[i]) continue;
    node_.count("holders_late_for_a_commit");
    decisions[positions[i]] = fail(Code::kNotFound, "no holder of the block answers");
  }
}

Task<CommitDesk::Outcomes<CommitBlocks>> CommitDesk::decide(const CommitBlocks& request, RunRef run) {
  const StepName& step = request.step;
  const Instant came = node_.loop.now();
  std::vector<Proposal> proposals;
  for (const auto& [key, staged, waited_ms, is_decided] : request.blocks) {
    if (staged.binding && signer_.is_genuine(step, key, staged))
      proposals.push_back({key.slot, key.digest, true, staged.holders, staged.binding});
    if (!staged.binding && run->closed()) proposals.push_back({.slot = key.slot});
  }
  Instant deadline = came + kAnswerBy - kQueueSlack;
  Decisions decisions;
  // A rank that claims a vote falsely deceives only itself.
  const auto is_decided = [](const CommitBlocks::Block& block) {
    return block.is_decided && block.staged.binding;
  };
  if (std::ranges::all_of(request.blocks, is_decided)) {
    for (const Proposal& proposal : proposals)
      decisions.emplace_back(Decision{Decision::Kind::kChosen, *proposal.binding});
  } else {
    decisions = co_await propose(run, step, proposals, deadline);
    // A rank must hear of late holders while it still has the time to place its block again. Where the
    // vote was slow, so are sound holders.
    deadline = std::min(deadline, node_.loop.now() + std::max(kLeastLate, node_.loop.now() - came));
  }
  co_await confirm_holders(step, proposals, decisions, came, deadline);

  Outcomes<CommitBlocks> outcomes;
  std::optional<Result<Digests>> published;
  size_t next = 0;
  for (const CommitBlocks::Block& block : request.blocks) {
    const Slot slot = block.key.slot;
    Result<Decision> decision = Decision{Decision::Kind::kPublished, {}, step.step + 1};
    if (next < proposals.size() && proposals[next].slot == slot) {
      decision = decisions[next++];
    } else if (block.staged.binding) {
      decision = fail(Code::kInvalid, "the commit does not match what was staged");
    }
    if (decision && decision->kind == Decision::Kind::kPublished) {
      if (!published) {
        std::vector<Slot> slots;
        slots.reserve(request.blocks.size());
        for (const CommitBlocks::Block& any : request.blocks) slots.push_back(any.key.slot);
        published = co_await recall_digests(node_, run, step.step, std::move(slots));
      }
      if (!*published)
        decision = fail(Error{published->error().permanent() ? published->error().code : Code::kTimeout,
                              published->error().message});
      if (decision) decision->binding.digest = (**published)[slot];
    }
    if (decision && decision->binding.digest != block.key.digest)
      decision = fail(conflict_at(run->declaration, step.step, block.key, decision->binding.digest));
    outcomes.push_back(decision.map([](const Decision& chosen) { return Saved{chosen.published}; }));
    if (!decision) continue;
    node_.count("commits_saved");
    // If this helper has been held up for longer, the rank has most likely had its answer from another.
    const Duration took = node_.loop.now() - came;
    traffic_.saved(step.run, step.step, block.waited_ms * 1ms + (took < kAnswerBy ? took : 0ms),
                   node_.loop.now());
  }
  co_return outcomes;
}

}  // namespace tp
