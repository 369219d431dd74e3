// Gets a run declared or brought back, and its ledger given members. Many helpers may be asked for that at
// once, so each hands the work to the same one, which the run's name picks, and to others only when that one
// has had its turn. Helpers that work at once do no harm: the store picks the winner.
#pragma once

#include "common/async/semaphore.hpp"
#include "helper/core/askers.hpp"
#include "helper/core/keeper.hpp"
#include "helper/core/removed_runs.hpp"
#include "helper/core/run_admission.hpp"
#include "helper/core/run_looks.hpp"
#include "helper/node/run_waker.hpp"

namespace tp {

struct Arranged {
  std::optional<Code> refusal;  // In the reply, since the errors of a call are no verdict on the run.
  std::string message;
  std::optional<RunEntry> run;  // Otherwise.
  bool is_unproved = false;
  MSGPACK_DEFINE(refusal, message, run, is_unproved)
};

struct ArrangeRun {
  static constexpr uint16_t kType = 81;
  using Reply = Arranged;
  RunId run;
  std::optional<Declaration> declaration;  // Without one, `run` has a uid, and kClosed means removed.
  std::string user;
  // The pool may still have runs of that name whose folders have gone. So a name leads only to a run that the
  // store has shown since the open began, or to a live one if the store is down.
  RunUid stored{};
  std::set<RunUid> removed;
  uint32_t ahead = 0;  // Helpers that were asked before this one, and may still be at work.
  Askers::Wish wish = 0;
  bool is_unproved = false;   // `stored` is only a live run, as in Opened.
  bool awaits_store = false;  // As in Open.
  MSGPACK_DEFINE(run, declaration, user, stored, removed, ahead, wish, is_unproved, awaits_store)
};

class Opener final : public RunWaker {
 public:
  Opener(Node& node, Members& members, Keeper& keeper, RunLooks& looks, UserMeter& users);

  // The run, once it takes blocks. If its ledger is still parked after a few seconds, the run as it is.
  Task<Result<RunRef>> open(Declaration declaration, bool awaits_store, Caller caller, bool& is_unproved);
  void wake(const RunId& run) override;
  [[nodiscard]] Error refusal(const RunId& run, const Error& unknown) const override {
    return removed_.refusal(run, unknown, node_.loop.now());
  }

 private:
  using Verdict = std::optional<Result<RunRef>>;

  Task<> await_change(RunId run, Instant deadline);
  void note_change(const RunId& run);
  // The run in the directory that the request may mean, if any.
  [[nodiscard]] RunRef candidate(const ArrangeRun& request) const;
  [[nodiscard]] bool lacks_proof(const ArrangeRun& request) const;
  // Asks the store until no candidate is in doubt. That time is added to the deadline.
  Task<Result<>> prove(ArrangeRun& request, Instant& deadline);
  // Nothing while there is work to do, or to wait for.
  [[nodiscard]] Verdict verdict(const ArrangeRun& request, Instant deadline) const;
  Task<Result<RunRef>> pursue(ArrangeRun& request);
  Task<Result<>> delegate(ArrangeRun& request, Instant deadline);
  Task<> reopen(RunId run);
  Task<> answer(ArrangeRun request, Caller caller);
  Task<Result<RunRef>> arrange(ArrangeRun& request);
  bool gives_way(const ArrangeRun& request);
  Task<> give_way(ArrangeRun request);
  Task<> tell_if_awaited(Askers::Wish wish, std::function<void(bool)> tell);
  template <class T>
  Task<Result<T>> await_store(Inbox<Result<T>> work);
  Task<Result<RunEntry>> find_or_declare(ArrangeRun& request, Instant deadline);
  Task<Result<>> enter(ArrangeRun& request, Instant deadline);

  Node& node_;
  Members& members_;
  Keeper& keeper_;
  RunLooks& looks_;
  RunAdmission admission_;
  Askers senders_{node_};
  Askers delegators_{node_};
  RemovedRuns removed_;
  std::map<RunId, Signal> delegated_;  // With the opens that wait behind the one at work.
  std::set<RunId> declaring_;
  std::map<RunId, bool> giving_way_;  // False for a while after the others have had their time.
  std::multimap<RunId, Bell> waiting_;
  Semaphore entering_;
  Semaphore creating_;
  Semaphore pacing_;
  Scope scope_;
};

}  // namespace tp
