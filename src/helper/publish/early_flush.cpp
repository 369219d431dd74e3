#include "helper/publish/early_flush.hpp"

#include "helper/publish/learner.hpp"

namespace tp {
namespace {

// Between looks at a wide step, so that they take little of the loop.
constexpr Duration kPausePerVote = 10us;

}  // namespace

void EarlyFlush::forget_before(StepIndex published) {
  flushed_ahead_.erase(flushed_ahead_.begin(), flushed_ahead_.lower_bound(published));
  filling_.erase(filling_.begin(), filling_.lower_bound(published));
}

void EarlyFlush::watch_filling(StepIndex step) {
  const size_t least = flusher_.least_for_a_round();
  if (member_.acceptor().votes_in(step) < least) return;
  Filling& filling = filling_.try_emplace(step, Filling{FinishedHolders(least)}).first->second;
  if (!std::exchange(filling.watched, true)) scope_.spawn(flush_early(step));
}

// Ends when no more votes come.
Task<> EarlyFlush::flush_early(StepIndex step) {
  for (size_t seen = 0; filling_.contains(step) && !has_all_votes(member_, *run_, step);) {
    const std::vector<Vote> votes = member_.acceptor().votes_of(step);
    const std::vector<const Vote*> finished = filling_.at(step).holders.take(votes);
    if (!finished.empty()) {
      node_.count("blocks_flushed_early", finished.size());
      flush(step, finished);
    }
    if (std::exchange(seen, votes.size()) == votes.size()) {
      filling_.at(step).watched = false;
      break;
    }
    co_await sleep(node_.loop, std::max<Duration>(kLull, kPausePerVote * std::ssize(votes)));
  }
}

void EarlyFlush::flush_ahead(StepIndex step) {
  if (!flushed_ahead_.insert(step).second) return;
  const std::vector<Vote> votes = member_.acceptor().votes_of(step);
  const auto filling = filling_.find(step);
  flush(step,
        filling == filling_.end() ? FinishedHolders(0).rest(votes) : filling->second.holders.rest(votes));
}

// Nobody waits for the outcome: the assembler asks for whatever it does not find.
void EarlyFlush::flush(StepIndex step, std::span<const Vote* const> votes) {
  scope_.spawn(send(flusher_.plan({run_->declaration.id, step}, votes, {},
                                  has_all_votes(member_, *run_, step) ? Need::kComplete : Need::kFilling)));
}

Task<> EarlyFlush::send(std::vector<FlushOrder> orders) { co_await flusher_.flush(std::move(orders)); }

}  // namespace tp
