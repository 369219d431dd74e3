// One copy of a piece on its way to one helper: what has been sent, what has arrived, and whether it is
// late. No I/O.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "common/base/buffer.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

class Flight {
 public:
  // The piece's bytes must outlive it. A small piece goes with its offer unless it `asks_first`, and so
  // counts as sent.
  Flight(const Buffers& bytes, Instant now, bool asks_first = false);
  // With either of these two it has one small part on the wire at a time. A round trip takes `distance` with
  // no queue. The first is for a sender that may have hundreds like it on its link: parts grow quickly to a
  // chunk. They grow half as fast after a queue, since all its senders find the link empty at the same
  // moment.
  void start_slowly(uint64_t bytes, Duration distance, bool has_met_a_queue = false);
  void end_start();
  // For a sender whose own link is full: parts grow slowly while a queue forms.
  void go_gently(Duration distance = 0ms);
  [[nodiscard]] bool is_starting() const { return is_starting_ && !has_arrived(); }
  // True if its small parts cost it time.
  [[nodiscard]] bool is_held_back(Instant now) const;
  [[nodiscard]] bool may_have_met_a_queue(Instant now) const;

  [[nodiscard]] bool goes_with_offer() const { return goes_with_offer_; }
  [[nodiscard]] bool is_granted() const { return granted_.has_value(); }
  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] uint64_t sent() const { return sent_; }
  [[nodiscard]] uint64_t on_wire() const { return sent_ - arrived_; }
  [[nodiscard]] uint64_t owed() const { return has_arrived() ? 0 : size_ - arrived_ + kMessageBytes; }
  [[nodiscard]] bool has_arrived() const { return granted_ && arrived_ == size_; }

  // The bytes to send now, if the window has so much room. Each copy may have one chunk on the wire whatever
  // the room, so that a slow helper cannot starve the others.
  Buffers next_part(uint64_t room, Instant now);

  struct Delivery {
    uint64_t bytes = 0;
    Duration latency{0};
  };
  // The helper has granted credit, and has so many bytes.
  std::optional<Delivery> note_arrived(uint64_t bytes, Instant now);

  // When the helper is late with the credit, the oldest part or the receipt. `usual_long_receipt` is
  // the wait_for_receipt() of others' pieces of over kLongSyncBytes. Small ones show only a sync's latency.
  [[nodiscard]] Instant due(Duration late_after, Duration usual_long_receipt = 0ms) const;
  // True if it makes headway, but the rest would take too long. Others take `usual` for as many bytes.
  [[nodiscard]] bool crawls(Duration late_after, Duration usual, Instant now) const;
  // True if it has arrived, and the receipt is late whatever headway the helper reports: a helper on a slow
  // link makes headway with the second copy for seconds. Others take `usual`, and then `usual_receipt`.
  [[nodiscard]] bool lingers(Duration late_after, Duration usual, Duration usual_receipt,
                             Duration usual_long_receipt, Instant now) const;
  // Since it arrived, and scaled as the other waits are.
  [[nodiscard]] std::optional<Duration> wait_for_receipt(Instant now) const;
  // The longest of those waits, up to now.
  [[nodiscard]] Duration longest_wait(Instant now) const;
  // The same until it had arrived. Nothing if it went with its offer, since only the receipt tells of that.
  [[nodiscard]] std::optional<Duration> longest_wait_to_arrive(Instant now) const;
  [[nodiscard]] Duration age(Instant now) const { return now - began_; }
  [[nodiscard]] Duration wait_for_credit(Instant now) const { return granted_.value_or(now) - began_; }
  // Nothing for a piece that is too small to tell.
  [[nodiscard]] std::optional<double> seconds_per_byte(Instant now) const;

 private:
  [[nodiscard]] Instant waits_since() const { return parts_.empty() ? heard_ : parts_.front().second; }
  [[nodiscard]] Instant arrival() const { return goes_with_offer() ? began_ : *granted_ + on_its_way_; }
  [[nodiscard]] double allowance() const;
  [[nodiscard]] Duration stretched(Duration wait, Duration usual_long_receipt) const;

  const Buffers& bytes_;
  uint64_t size_;
  bool goes_with_offer_;
  std::optional<uint64_t> gentle_bytes_;
  bool is_starting_ = false;
  bool has_met_a_queue_ = false;
  bool last_part_queued_ = false;
  Duration distance_{0};
  uint64_t sent_ = 0;
  uint64_t arrived_ = 0;
  size_t buffer_ = 0;  // With the next byte to send, which is at `offset_`.
  size_t offset_ = 0;
  std::deque<std::pair<uint64_t, Instant>> parts_;  // On the wire: where each ends, and when it left.
  Instant began_;
  Instant heard_;
  std::optional<Instant> granted_;
  Duration on_its_way_{0};  // From the grant until the last bytes that arrived.
  Duration longest_wait_{0};
  Duration longest_wait_to_arrive_{0};
};

}  // namespace tp
