// Earlier releases wrote neither a ledger's members nor its generation to a member's disk, and recorded only
// some configurations in the store. So no one copy is taken for the newest. The first handover merges the
// copies of all helpers, and a helper keeps its own until the ledger has those votes.
#pragma once

#include "ledger/members.hpp"
#include "ledger/proposer.hpp"

namespace tp {

struct OldCopy {
  ConfigId config{};
  Revision base = 0;
  StepIndex end = 0;  // Past the last step that is published or has a vote.
  JournalSpot spot;
  MSGPACK_DEFINE(config, base, end, spot)
};

struct ListOldCopies {
  static constexpr uint16_t kType = 47;
  using Reply = std::optional<std::vector<OldCopy>>;  // Nothing while the helper reads its disk.
  RunId run;
  MSGPACK_DEFINE(run)
};

using FoundCopies = std::vector<std::pair<Identity, OldCopy>>;

// A helper that does not answer passes its votes on later.
Task<Result<FoundCopies>> find_old_copies(Node& node, RunId run);

// Answers for the old copies on this helper's disk, and decides what becomes of each.
class OldCopies {
 public:
  // `wake` gives a parked ledger members.
  OldCopies(Node& node, Members& members, Proposer& proposer, std::function<void(const RunId&)> wake);

  // Call it again and again while the copy is in doubt.
  Task<Result<>> testify(std::shared_ptr<Member> member);

 private:
  void on_list(const ListOldCopies& request, const Caller& caller);
  // These are true once the copy's votes are not needed.
  Task<Result<bool>> is_spare(std::shared_ptr<Member> member);
  Task<Result<bool>> record(std::shared_ptr<Member> member, uint64_t generation);
  Task<Result<bool>> pass_on(std::shared_ptr<Member> member);

  Node& node_;
  Members& members_;
  Proposer& proposer_;
  std::function<void(const RunId&)> wake_;
};

}  // namespace tp
