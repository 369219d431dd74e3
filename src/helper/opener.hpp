// Gets a run declared, and its ledger given members. Many helpers may be asked for that at once, so each
// hands the work to the same one, which the run's name picks, and to others only when that one has had its
// turn. Helpers that work at once do no harm: the store and etcd pick the winner.
#pragma once

#include "helper/keeper.hpp"

namespace tp {

struct Arranged {
  std::optional<Code> refusal;  // In the reply, since the errors of a call are no verdict on the run.
  std::string message;
  MSGPACK_DEFINE(refusal, message)
};

struct ArrangeRun {
  static constexpr uint16_t kType = 81;
  using Reply = Arranged;
  Declaration declaration;
  std::string user;
  MSGPACK_DEFINE(declaration, user)
};

class Opener {
 public:
  Opener(Node& node, Keeper& keeper);

  // The run, once it takes blocks. If its ledger is still parked after a few seconds, the run as it is.
  Task<Result<RunRef>> open(Declaration declaration, Principal who);
  // Asks for a parked ledger to be given members, since a rank wants it.
  void wake(const RunId& run);

 private:
  using Verdict = std::optional<Result<RunRef>>;

  // Nothing while there is work to do, or to wait for.
  [[nodiscard]] Verdict verdict(const Declaration& declaration, const Principal& who, Instant deadline) const;
  Task<Result<>> delegate(const ArrangeRun& request, const Principal& who, Instant deadline);
  Task<> reopen(RunRef run);
  Task<> answer(ArrangeRun request, Caller caller);
  Task<Result<RunRef>> arrange(Declaration declaration, Principal who);
  Task<Result<>> declare(Declaration declaration, Principal who);

  Node& node_;
  Keeper& keeper_;
  std::map<RunId, Signal> delegated_;  // With the opens that wait behind the one at work.
  std::set<RunId> declaring_;
  Signal changed_;
  Scope scope_;
};

}  // namespace tp
