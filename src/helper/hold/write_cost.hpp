// Writing to the store during a burst makes its results visible sooner, but ranks must not wait for it. It
// slows intake on a link whose two directions share one rate, or on a disk that the store shares, and costs
// nothing on others. No setting can tell which a helper has. So it compares the rate at which blocks arrive
// while it writes with the rate while it does not. No I/O.
#pragma once

#include <deque>

#include "common/env/loop.hpp"

namespace tp {

class WriteCost {
 public:
  static constexpr Duration kSampleTime = 50ms;

  // The bytes a second that arrived in about that time, all of which intake was pressed.
  void note(double rate, bool was_writing);
  // False if writes have shown a cost, or if it needs samples without any. Each verdict is tried again.
  [[nodiscard]] bool allows_writes() const;

 private:
  struct Samples {
    std::deque<double> rates;  // The latest.
    size_t age = 0;            // Samples of the other kind since the last of these.

    [[nodiscard]] bool are_wanted() const;
    [[nodiscard]] double mean() const;
    [[nodiscard]] double variance_of_mean() const;
  };

  Samples quiet_;
  Samples writing_;
};

}  // namespace tp
