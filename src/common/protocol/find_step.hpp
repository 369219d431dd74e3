// How a writer of whole steps learns where its seat stands. Type 9.
#pragma once

#include "common/base/digest.hpp"
#include "common/format/declaration.hpp"

namespace tp {

struct SeatPlace {
  StepIndex next = 0;               // The seat has ended all the steps before this one.
  std::optional<int64_t> last;      // The number of the latest of them.
  std::optional<StepIndex> sought;  // The one with the number asked for.
  MSGPACK_DEFINE(next, last, sought)
};

// Any helper takes it, any number of times, also for a closed run. kNotFound: the run may need opening again.
struct FindStep {
  static constexpr uint16_t kType = 9;
  using Reply = SeatPlace;
  RunId run;
  uint32_t seat = 0;
  std::optional<int64_t> number;
  // The seat is known to have come this far. If it has come no further, that is the answer, and needs no
  // store.
  std::optional<SeatPlace> presumed;
  MSGPACK_DEFINE(run, seat, number, presumed)
};

}  // namespace tp
