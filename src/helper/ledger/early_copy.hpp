// A run waits while its ledger is sealed. So a driver copies the chosen votes, which no ballot can change,
// while the members still vote, and after the seal moves only the others and what has changed.
#pragma once

#include <deque>

#include "helper/ledger/targets.hpp"

namespace tp {

// The driver's account of that. No I/O.
class EarlyCopy {
 public:
  // Takes a page of up to `most` votes from each of a quorum, all asked for from next() on, and always of the
  // same members. Gives the votes that they prove chosen, which the caller must install.
  MergedLedger take(MemberStates pages, uint64_t most);
  // Where the next pages begin. Nothing once all are read.
  [[nodiscard]] std::optional<VotePage> next() const { return next_; }
  // The positions of the members that were read. While intact, they need tell a seal only their changes.
  [[nodiscard]] std::set<size_t> sources() const;

  // Gives such answers back the votes that were read and not installed.
  void complete(MemberStates& sealed) const;
  // Of the merge of those answers, these two make what the new members lack, and the whole ledger.
  [[nodiscard]] MergedLedger rest_of(MergedLedger merged) const;
  [[nodiscard]] MergedLedger whole_of(MergedLedger merged) const;

  Epoch epoch;  // In which the chosen votes are installed.

 private:
  std::optional<VotePage> next_ = VotePage();
  std::deque<Vote> chosen_;
  std::map<size_t, std::vector<Vote>> unproved_;  // By source.
};

// Installs the chosen votes on the targets that have been found, as `next`. Nothing if no quorum votes.
Task<Result<std::optional<EarlyCopy>>> copy_early(Node& node, RunRef run, Targets& targets, Epoch next);

}  // namespace tp
