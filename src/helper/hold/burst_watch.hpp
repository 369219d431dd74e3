// Whether repair competes with new blocks for this helper's link and disk. Senders falter for a moment when a
// helper goes, which is just when repair asks. So it goes by when a piece last had to compete. No I/O.
#pragma once

#include "common/protocol/tuning.hpp"

namespace tp {

class BurstWatch {
 public:
  void note_piece(bool is_pressed, Instant now) {
    if (is_pressed) ends_ = now + kIdleTime;
  }
  // At that time, or at any since.
  [[nodiscard]] bool has_been_on(Instant since) const { return since < ends_; }

 private:
  Instant ends_ = Instant::min();
};

}  // namespace tp
