#include "rank/client/history.hpp"

#include "common/protocol/names.hpp"

namespace tp {

void History::note_published(StepIndex steps) {
  published_ = std::max(published_, steps);
  committed_.erase(committed_.begin(), committed_.lower_bound({published_, 0}));
  doubted_.erase(doubted_.begin(), doubted_.lower_bound({published_, 0}));
}

void History::note_votes(const Declaration& declaration, const BlockSet& voted) {
  declaration_ = &declaration;
  voted_.merge(voted);
  awaits_votes_ = false;
}

std::shared_ptr<void> History::begin_commit(const OutgoingBlock& block) {
  return committed_[block.key()].calls;
}

void History::note_saved(const OutgoingBlock& block) {
  Heard& heard = committed_[block.key()];
  heard.saved = block.digest;
  heard.label = block.label;
}

void History::note_refused(const OutgoingBlock& block) {
  const auto earlier = committed_.find(block.key());
  if (earlier != committed_.end() && !earlier->second.saved) committed_.erase(earlier);
}

StepLabel History::label_for(const OutgoingBlock& block) const {
  const auto earlier = committed_.find(block.key());
  return earlier != committed_.end() && earlier->second.saved ? earlier->second.label : block.label;
}

bool History::may_refuse(const OutgoingBlock& block) const {
  return block.step >= std::max(published_, written_before_) && !committed_.contains(block.key()) &&
         !doubted_.contains(block.key()) && !is_inherited(block);
}

bool History::is_inherited(const OutgoingBlock& block) const {
  if (block.step < published_ || committed_.contains(block.key())) return false;
  return awaits_votes_ || (declaration_ != nullptr && voted_.contains(*declaration_, block.step, block.slot));
}

bool History::is_committing(const OutgoingBlock& block) const {
  const auto earlier = committed_.find(block.key());
  return earlier != committed_.end() && earlier->second.calls.use_count() > 1;
}

Result<SendReport> History::without_verdict(const Declaration& declaration, const OutgoingBlock& block,
                                            std::string reason) {
  const auto earlier = committed_.find(block.key());
  if (earlier == committed_.end()) {
    if (may_refuse(block)) return SendReport{Outcome::kBusy, std::move(reason)};
    doubted_.insert(block.key());
    return SendReport{Outcome::kInDoubt, std::move(reason)};
  }
  const auto& [saved, label, rejected, calls] = earlier->second;
  if (!saved && rejected != block.digest) return SendReport{Outcome::kInDoubt, std::move(reason)};
  if (saved == block.digest) return SendReport{Outcome::kSaved, {}};
  return fail(conflict_at(declaration, block.step, {block.slot, block.digest}, saved));
}

}  // namespace tp
