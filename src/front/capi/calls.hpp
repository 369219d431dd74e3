// What surrounds every call of the writing interface.
#pragma once

#include "front/capi/boundary.hpp"
#include "front/capi/exit_guard.hpp"

namespace tp::capi {

template <class Body>
tidepool_status as_call(Body body, Activity::Kind kind = Activity::kInCall) {
  if (Activity::is_interrupted())
    return report(TIDEPOOL_CLOSED, "a signal handler has interrupted another call of this thread");
  const Activity call(kind);
  return guarded(body);
}

template <class Body>
tidepool_status with_writer(tidepool_pool* pool, Body body, Activity::Kind kind = Activity::kInCall) {
  return as_call(
      [&] {
        if (pool == nullptr) return report(TIDEPOOL_INVALID, "the pool or simulation is null");
        if (pool->inherited()) {
          return report(TIDEPOOL_CLOSED,
                        "this connection belongs to the parent process: connect again after fork");
        }
        arm_exit_guard();
        const tidepool_status status = status_of(body(pool->writer));
        pool->latest_status = status;
        return status;
      },
      kind);
}

// A solver spends most of its time in the library on these calls, and they touch no file.
template <class Body>
tidepool_status with_writer(tidepool_sim* sim, Body body) {
  return with_writer(sim == nullptr ? nullptr : &sim->pool, body, Activity::kShielded);
}

inline tidepool_status status_of_send(const Result<SendReport>& answer) {
  if (!answer) return status_of(fail(answer.error()));
  if (answer->outcome == Outcome::kSaved) return TIDEPOOL_OK;
  return report(answer->outcome == Outcome::kBusy ? TIDEPOOL_BUSY : TIDEPOOL_IN_DOUBT, answer->reason);
}

}  // namespace tp::capi
