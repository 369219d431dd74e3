#include "ledger/old_copies.hpp"

#include <spdlog/spdlog.h>

#include "ledger/old_runs.hpp"
#include "ledger/parked.hpp"
#include "ledger/succession.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

constexpr Duration kCopyPatience = 1s;
constexpr size_t kVotesAtOnce = 1024;
// The copies do not say which generation they have reached, and a backup with a higher one would outrank
// them.
constexpr uint64_t kUpgradeLeap = kAdoptionLeap / 10;

// True if the newest snapshot, or a manifest, has each block that `member` has a vote for.
Task<Result<bool>> is_in_store(Node& node, std::shared_ptr<Member> member) {
  const Result<ParkedLedger> parked = co_await node.in_store(Lane::kControl, read_parked, member->run(), 0);
  if (!parked) co_return fail(parked.error());
  co_return std::ranges::all_of(member->acceptor().votes(UINT64_MAX), [&](const Vote& vote) {
    return vote.step < parked->ledger.published ||
           std::ranges::binary_search(votes_in_step(parked->ledger, vote.step), vote.slot, {}, &Vote::slot);
  });
}

}  // namespace

Task<Result<FoundCopies>> find_old_copies(Node& node, RunId run) {
  std::vector<Identity> helpers;
  const Inbox<Answer<ListOldCopies::Reply>> answers(node.loop);
  for (const auto& [id, helper] : node.directory.helpers()) {
    const HelperState state = node.directory.state_of(helper);
    if (state != HelperState::kActive && state != HelperState::kDraining) continue;
    node.ask(helper.identity.address, ListOldCopies{run}, kCopyPatience, answers, helpers.size());
    helpers.push_back(helper.identity);
  }
  FoundCopies found;
  for (size_t awaited = helpers.size(); awaited > 0; --awaited) {
    const Answer<ListOldCopies::Reply> answer = co_await answers;
    if (!answer.result) continue;
    const ListOldCopies::Reply& copies = *answer.result;
    if (!copies) co_return fail(Code::kUnavailable, "helper {} is reading its disk", helpers[answer.from].id);
    for (const OldCopy& copy : *copies) found.emplace_back(helpers[answer.from], copy);
  }
  co_return found;
}

OldCopies::OldCopies(Node& node, Members& members, Proposer& proposer, std::function<void(const RunId&)> wake)
    : node_(node), members_(members), proposer_(proposer), wake_(std::move(wake)) {
  node_.serve(this, &OldCopies::on_list);
}

void OldCopies::on_list(const ListOldCopies& request, const Caller& caller) {
  if (!members_.recovered()) return caller.reply(ListOldCopies::Reply());
  std::vector<OldCopy> copies;
  for (const std::shared_ptr<Member>& member : members_.all()) {
    if (member->run() == request.run && member->holds_votes() && member->name().origin.id == ConfigId{})
      copies.push_back({member->config(), member->name().base, member->acceptor().end(), member->spot()});
  }
  caller.reply(ListOldCopies::Reply(std::move(copies)));
}

Task<Result<>> OldCopies::testify(std::shared_ptr<Member> member) {
  const Result<bool> spare = co_await is_spare(member);
  if (!spare) co_return fail(spare.error());
  if (*spare && member->name().generation == 0 && members_.fate(*member) == Fate::kInDoubt)
    members_.drop(*member);
  co_return Result<>();
}

// The note of a merge is read last, since it is written before the ledger that comes of that merge.
Task<Result<bool>> OldCopies::is_spare(std::shared_ptr<Member> member) {
  const RunId id = member->run();
  const RunRef run = node_.directory.run(id);
  if (run && (is_old(run->ledger) || run->unrecorded)) co_return false;  // A handover is to read it.
  const uint64_t parked = run && run->ledger.parked() ? run->ledger.generation : 0;
  const Result<OldLedger> old =
      co_await node_.in_store(Lane::kControl, find_old_ledger, id, node_.pool, parked);
  if (!old) co_return fail(old.error());
  if (*old == OldLedger::kEnded) co_return true;
  const Result<LedgerConfig> newest =
      co_await node_.in_store(Lane::kControl, newest_in_store, id, node_.pool);
  if (!newest) co_return fail(newest.error());
  if (newest->id == member->config()) {
    member->confirm(*newest);
    co_return false;
  }
  const Result<std::optional<OldMerge>> merge =
      co_await node_.in_store(Lane::kControl, read_old_merge, id, node_.pool);
  if (!merge) co_return fail(merge.error());
  if (const std::optional<OldMerge>& made = *merge) {
    if (member->name().base < made->floor || std::ranges::count(made->outlived, member->config()) > 0)
      co_return true;
    co_return co_await pass_on(member);
  }
  if (run && run->takes_votes()) co_return true;
  if (!newest->parked()) co_return !is_old(*newest);
  if (*old == OldLedger::kAccountedFor) co_return true;
  if (*old == OldLedger::kUnsettled) {
    const Result<bool> is_stored = co_await is_in_store(node_, member);
    if (!is_stored || *is_stored) co_return is_stored;
  }
  co_return co_await record(member, newest->generation + kUpgradeLeap);
}

// Any configuration will do, since the record only brings about the handover that reads them all.
Task<Result<bool>> OldCopies::record(std::shared_ptr<Member> member, uint64_t generation) {
  const RunId id = member->run();
  const std::string successor = layout::successor(id, static_cast<uint64_t>(member->config()));
  const Result<bool> has_moved = co_await node_.in_store(Lane::kControl, has_file, successor);
  if (!has_moved || *has_moved) co_return has_moved;
  const Result<FoundCopies> found = co_await find_old_copies(node_, id);
  if (!found) co_return fail(found.error());
  LedgerConfig config{member->config(), generation};
  for (const auto& [helper, copy] : *found) {
    if (copy.config == config.id && config.members.size() < kLedgerMembers)
      config.members.push_back({.id = helper.id});
  }
  if (config.members.size() < kQuorum)
    co_return fail(Code::kUnavailable, "no other member of its ledger has been started yet");
  const Result<LedgerConfig> first =
      co_await node_.in_store(Lane::kControl, record_members, id, config, node_.pool);
  if (!first) co_return fail(first.error());
  if (first->id == config.id) member->confirm(*first);
  co_return false;
}

// Commits each vote again, as its rank might. The handover that has won may not have heard this helper.
Task<Result<bool>> OldCopies::pass_on(std::shared_ptr<Member> member) {
  const RunId id = member->run();
  const RunRef run = node_.directory.run(id);
  if (!run || run->ledger.parked()) {
    const Result<bool> is_stored = co_await is_in_store(node_, member);
    if (is_stored && !*is_stored) wake_(id);
    co_return is_stored;
  }
  for (VotePage page{.most = kVotesAtOnce};;) {
    std::vector<Vote> votes = member->acceptor().votes(page);
    if (votes.empty()) co_return true;
    const StepName step{id, votes.front().step};
    std::erase_if(votes, [&](const Vote& vote) { return vote.step != step.step; });
    std::vector<Proposal> proposals;
    proposals.reserve(votes.size());
    for (const Vote& vote : votes) proposals.push_back({vote.slot, vote.digest, true, vote.holders});
    const Decisions decisions = co_await proposer_.propose(step, proposals, node_.loop.now() + kCopyPatience);
    size_t refused = 0;
    for (size_t i = 0; i < votes.size(); ++i) {
      const Result<Decision>& decision = decisions[i];
      if (!decision && decision.error().code != Code::kClosed) co_return fail(decision.error());
      if (!decision ||
          (decision->kind == Decision::Kind::kChosen && decision->binding.digest != votes[i].digest))
        ++refused;
    }
    if (refused > 0) {
      spdlog::error("{} has gone on without {} blocks of step {} that this helper had votes for",
                    to_string(id), refused, run->declaration.step_number(step.step));
    }
    page = {step.step, votes.back().slot + 1, kVotesAtOnce};
  }
}

}  // namespace tp
