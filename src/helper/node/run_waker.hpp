// What the parts that answer senders need of the one that opens runs.
#pragma once

#include "common/base/result.hpp"
#include "common/format/run_id.hpp"

namespace tp {

class RunWaker {
 public:
  virtual ~RunWaker() = default;

  // Brings back a run that has left the pool, and has a parked ledger given members, since a sender wants it.
  // A closed run comes back closed.
  virtual void wake(const RunId& run) = 0;
  // What to tell a sender whom the directory has refused with `unknown`: why the run has just failed to wake,
  // if it has.
  [[nodiscard]] virtual Error refusal(const RunId& run, const Error& unknown) const = 0;
};

}  // namespace tp
