// What a rank has heard of its blocks in one run, and so what it may tell its user without the pool. No I/O.
#pragma once

#include <map>
#include <set>

#include "common/protocol/check.hpp"
#include "rank/client/session.hpp"

namespace tp {

class History {
 public:
  // At least this many steps are published. Their blocks are forgotten.
  [[nodiscard]] StepIndex published() const { return published_; }
  void note_published(StepIndex steps);
  // What other processes had sent when this one opened the run. Between the two calls that may be any block.
  void await_votes() { awaits_votes_ = true; }
  void note_votes(const Declaration& declaration, const BlockSet& voted);
  // No vote speaks for the steps before this one, since they were published or their run had ended.
  void note_written_before(StepIndex step) { written_before_ = std::max(written_before_, step); }
  // True if it has no block to forget.
  [[nodiscard]] bool is_blank() const { return committed_.empty(); }

  // Call it before a COMMIT leaves. The commit is in progress for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<void> begin_commit(const OutgoingBlock& block);
  // The user has heard that it may be saved.
  void note_doubt(const OutgoingBlock& block) { committed_[block.key()]; }
  void note_saved(const OutgoingBlock& block);
  void note_rejected(const OutgoingBlock& block) { committed_[block.key()].rejected = block.digest; }
  // The run has ended without this block, whatever commits are still on their way.
  void note_refused(const OutgoingBlock& block);

  // A repeat's record may take the place of the saved one, so it must bear the same labels.
  [[nodiscard]] StepLabel label_for(const OutgoingBlock& block) const;
  // BUSY promises that the block is not saved.
  [[nodiscard]] bool may_refuse(const OutgoingBlock& block) const;
  // Another process may have sent it before this one opened the run, and this one has not.
  [[nodiscard]] bool is_inherited(const OutgoingBlock& block) const;
  [[nodiscard]] bool is_committing(const OutgoingBlock& block) const;
  // The answer to an attempt that got no verdict from the pool.
  [[nodiscard]] Result<SendReport> without_verdict(const Declaration& declaration, const OutgoingBlock& block,
                                                   std::string reason);

 private:
  struct Heard {
    std::optional<Digest> saved;
    StepLabel label;  // Of the saved one.
    std::optional<Digest> rejected;
    std::shared_ptr<void> calls = std::make_shared<bool>();  // Each commit in progress holds a copy.
  };

  StepIndex published_ = 0;
  const Declaration* declaration_ = nullptr;  // Set with the next.
  std::set<BlockKey> doubted_;                // Not committed, but the user has heard that they may be saved.
  BlockSet voted_;
  bool awaits_votes_ = false;
  StepIndex written_before_ = 0;
  std::map<BlockKey, Heard> committed_;
};

}  // namespace tp
