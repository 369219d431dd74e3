// Rebuilding a lost byte takes six transfers, so the repair of one domain of eight needs nearly as long on
// the links as the burst has had so far. It would also overfill them, so that commits lose their messages.
// While new blocks press in, repair therefore has a few small jobs under way, and a share of what they get.
// No I/O.
#pragma once

#include <deque>

#include "common/protocol/tuning.hpp"

namespace tp {

class RepairShare {
 public:
  // Of a piece from a sender.
  void note_new_bytes(uint64_t bytes, bool intake_is_pressed, Instant now);
  // Whether new blocks have lately pressed in and still come, and repair has not yielded to them for too
  // long.
  [[nodiscard]] bool applies(Instant now);
  // What a job may move over the links. It takes at least one record, unless this is 0.
  [[nodiscard]] uint64_t job_bytes() const;
  void note_begun(uint64_t bytes, Instant now);
  // A job that went much faster than new blocks come has had a link with room to spare, and is free.
  void note_ended(uint64_t bytes, Duration took);
  // Repair has nothing more to do.
  void note_idle() { yields_since_ = Instant::max(); }

 private:
  void forget_old(Instant now);
  void add_credit(uint64_t bytes);

  std::deque<std::pair<Instant, uint64_t>> recent_;
  uint64_t recent_bytes_ = 0;
  int64_t credit_ = 0;
  Instant pressed_until_ = Instant::min();
  Instant yields_since_ = Instant::max();
};

}  // namespace tp
