// A driver's calls to the members of an epoch, which judge its successor: the two rounds of Paxos.
#pragma once

#include "helper/ledger/judging.hpp"
#include "helper/node/node.hpp"

namespace tp {

struct Sealed {
  Ballot ballot;
  MemberStates states;
  std::optional<Epoch> later;  // A member knows that this is decided, and the rest is then of no use.

  // One that may lack votes counts as wiped, though those that it has are used.
  [[nodiscard]] Standings answered() const;
  // The same, without those that have promised a higher ballot.
  [[nodiscard]] Standings promised() const;
  // True if it has made the store the judge of a bare epoch.
  [[nodiscard]] bool passes_on() const { return ballot.round >= kPassingRound; }
  // True if the answers have all that `epoch` has chosen, and it can choose no more votes.
  [[nodiscard]] bool shows_all(const Epoch& epoch) const;
  // Above every ballot that it has met.
  [[nodiscard]] uint64_t next_round() const;
};

// Seals the members, and with `page_votes` reads their votes, so many at a time. It ends once the answers
// suffice, or no more can come. An epoch without members needs none. Those at the positions `copied` are
// asked only for their changes, and those at `drained` not at all.
Task<Sealed> seal_members(Node& node, RunRef run, uint64_t round, size_t page_votes, std::set<size_t> copied,
                          std::set<size_t> drained);

// For an epoch of which a quorum is forgotten. They may have chosen a successor, which may be saving blocks
// on other helpers. Gives the latest that any helper knows. It fails until all have answered or are forgotten
// too, and while a forgotten member is still at work.
Task<Result<std::optional<Epoch>>> seek_successor(Node& node, RunRef run);

// True if members that suffice have synced `next` under the seal's ballot, which must have been promised.
Task<bool> nominate(Node& node, RunRef run, const Sealed& sealed, Epoch next);

// Tells the old and the new members that `next` is decided.
void announce(Node& node, const RunEntry& run, const Epoch& next);

}  // namespace tp
