// One kind of work on a record or a stripe, which is tried until it succeeds. No I/O.
#pragma once

#include "common/env/loop.hpp"

namespace tp {

struct Attempts {
  Instant rests_until;
  int failures = 0;  // In a row.
  bool is_under_way = false;

  [[nodiscard]] bool may_begin(Instant now) const { return !is_under_way && rests_until <= now; }

  // The first failure costs no pause, and each further one a longer.
  void end(bool is_done, Instant now, Duration longest_pause) {
    constexpr Duration kPause = 100ms;
    is_under_way = false;
    if (is_done) return start_afresh();
    rests_until = now + std::min(kPause * failures++, longest_pause);
  }

  void start_afresh() {
    rests_until = {};
    failures = 0;
  }
};

}  // namespace tp
