#include "helper/ledger/early_copy.hpp"

#include "helper/ledger/ask_members.hpp"

namespace tp {
namespace {

constexpr auto kBlockOfVote = [](const Vote& vote) { return std::pair(vote.step, vote.slot); };

// The pages of the first quorum of `members` that still vote, or nothing.
Task<std::optional<MemberStates>> read_voters(Node& node, RunRef run, std::set<size_t> members, VotePage page,
                                              Duration patience) {
  const Epoch& epoch = run->ledger;
  const Inbox<Answer<LedgerState>> answers(node.loop);
  size_t awaited = 0;
  for (const size_t i : members) {
    const HelperEntry* now = node.directory.helper(epoch.members[i].id);
    if (now == nullptr || now->state == HelperState::kLost) continue;
    const ReadLedger request{
        .to = member_ref(node, run->declaration.id, epoch, i), .most_steps = 0, .to_copy = page};
    node.ask(now->identity.address, request, patience, answers, i);
    ++awaited;
  }
  MemberStates pages(epoch.members.size());
  for (size_t read = 0; read < epoch.quorum(); --awaited) {
    if (read + awaited < epoch.quorum()) co_return std::nullopt;
    Answer<LedgerState> answer = co_await answers;
    if (!answer.result) continue;
    pages[answer.from] = std::move(*answer.result);
    ++read;
  }
  co_return pages;
}

}  // namespace

MergedLedger EarlyCopy::take(MemberStates pages, uint64_t most) {
  // The members may lack different votes, so only what every page reaches is judged now.
  std::optional<std::pair<StepIndex, Slot>> last;
  for (const auto& page : pages) {
    if (page && page->votes.size() >= most && (!last || kBlockOfVote(page->votes.back()) < *last))
      last = kBlockOfVote(page->votes.back());
  }
  next_ = last ? std::optional(VotePage{last->first, last->second + 1}) : std::nullopt;
  for (auto& page : pages) {
    if (page && last)
      page->votes.erase(std::ranges::upper_bound(page->votes, *last, {}, kBlockOfVote), page->votes.end());
  }
  const size_t quorum = std::ranges::count_if(pages, &std::optional<LedgerState>::has_value);
  MergedLedger merged = merge_states(pages, quorum);
  std::erase_if(merged.votes, [](const Vote& vote) { return !vote.synced; });
  chosen_.insert(chosen_.end(), merged.votes.begin(), merged.votes.end());
  for (size_t i = 0; i < pages.size(); ++i) {
    if (!pages[i]) continue;
    std::ranges::set_difference(pages[i]->votes, merged.votes, std::back_inserter(unproved_[i]), {},
                                kBlockOfVote, kBlockOfVote);
  }
  return merged;
}

std::set<size_t> EarlyCopy::sources() const {
  std::set<size_t> positions;
  for (const auto& [position, votes] : unproved_) positions.insert(position);
  return positions;
}

void EarlyCopy::complete(MemberStates& sealed) const {
  for (const auto& [position, unproved] : unproved_) {
    std::optional<LedgerState>& state = sealed[position];
    if (!state || state->standing != Standing::kIntact) continue;
    const std::vector<Vote> changed = std::exchange(state->votes, {});
    std::ranges::set_union(changed, unproved, std::back_inserter(state->votes), {}, kBlockOfVote,
                           kBlockOfVote);
  }
}

// A vote that has lost is no longer outbid in the merge, which lacks the chosen one. Only new holders are
// news.
MergedLedger EarlyCopy::rest_of(MergedLedger merged) const {
  std::erase_if(merged.votes, [this](const Vote& vote) {
    const auto chosen = std::ranges::lower_bound(chosen_, kBlockOfVote(vote), {}, kBlockOfVote);
    if (chosen == chosen_.end() || kBlockOfVote(*chosen) != kBlockOfVote(vote)) return false;
    return vote.ballot < chosen->ballot || vote.holders == chosen->holders;
  });
  return merged;
}

MergedLedger EarlyCopy::whole_of(MergedLedger merged) const {
  merged = rest_of(std::move(merged));
  const std::vector<Vote> rest = std::exchange(merged.votes, {});
  const std::ranges::subrange unpublished(
      std::ranges::lower_bound(chosen_, merged.published, {}, &Vote::step), chosen_.end());
  std::ranges::set_union(rest, unpublished, std::back_inserter(merged.votes), {}, kBlockOfVote, kBlockOfVote);
  return merged;
}

Task<Result<std::optional<EarlyCopy>>> copy_early(Node& node, RunRef run, Targets& targets, Epoch next) {
  EarlyCopy copy;
  copy.epoch = targets.with_members(std::move(next));
  std::set<size_t> asked;
  while (asked.size() < run->ledger.members.size()) asked.insert(asked.size());
  while (std::optional<VotePage> page = copy.next()) {
    page->most = targets.page_votes();
    std::optional<MemberStates> pages =
        co_await read_voters(node, run, asked, *page, targets.patience_for(page->most));
    if (!pages && copy.sources().empty()) co_return std::nullopt;
    if (!pages) co_return fail(Code::kUnavailable, "a member has stopped voting while it was copied");
    const bool is_taken = co_await targets.add(copy.epoch, copy.take(std::move(*pages), page->most));
    if (!is_taken) co_return fail(Code::kUnavailable, "a helper did not take the ledger");
    asked = copy.sources();
  }
  node.count("ledger_copied_early");
  co_return copy;
}

}  // namespace tp
