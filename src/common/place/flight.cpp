#include "common/place/flight.hpp"

namespace tp {
namespace {

constexpr Duration kLongQueue = 2 * kQueueSlack;

}  // namespace

Flight::Flight(const Buffers& bytes, Instant now, bool asks_first)
    : bytes_(bytes),
      size_(total_size(bytes)),
      goes_with_offer_(size_ <= (asks_first ? 0 : kChunkBytes)),
      began_(now),
      heard_(now) {
  if (!goes_with_offer()) return;
  sent_ = size_;
  parts_.emplace_back(size_, now);
}

void Flight::start_slowly(uint64_t bytes, Duration distance, bool has_met_a_queue) {
  has_met_a_queue_ = has_met_a_queue;
  gentle_bytes_ = bytes;
  distance_ = distance;
  is_starting_ = true;
}

void Flight::end_start() {
  is_starting_ = false;
  gentle_bytes_.reset();
  *granted_ += std::exchange(on_its_way_, 0ms);  // Its pace counts from here.
}

bool Flight::is_held_back(Instant now) const {
  if (is_starting()) return granted_ && now - *granted_ >= 2 * distance_ + kQueueSlack;
  return last_part_queued_ && !has_arrived();
}

void Flight::go_gently(Duration distance) {
  gentle_bytes_ = kLeastPartBytes;
  distance_ = distance;
}

bool Flight::may_have_met_a_queue(Instant now) const {
  return is_starting() && on_wire() > 0 && now - waits_since() >= distance_ + kLongQueue;
}

Buffers Flight::next_part(uint64_t room, Instant now) {
  const uint64_t left = size_ - sent_;
  if (!granted_ || left == 0 || (on_wire() > 0 && (gentle_bytes_ || room < std::min(left, kChunkBytes))))
    return {};
  // A part ends where a raw chunk is likely to, so that the helper need not copy it together.
  uint64_t most = std::min(std::max(room, kChunkBytes), kPieceBytes - sent_ % kPieceBytes);
  if (left <= most + kChunkBytes) most = left;  // So that no crumb is left over.
  if (gentle_bytes_) most = std::min(most, *gentle_bytes_);
  Buffers part;
  for (uint64_t taken = 0; taken < most;) {
    const Buffer& buffer = bytes_[buffer_];
    const size_t size = std::min<uint64_t>(buffer.size() - offset_, most - taken);
    part.push_back(buffer.slice(offset_, size));
    taken += size;
    offset_ += size;
    if (offset_ < buffer.size()) continue;
    ++buffer_;
    offset_ = 0;
  }
  sent_ += total_size(part);
  parts_.emplace_back(sent_, now);
  return part;
}

std::optional<Flight::Delivery> Flight::note_arrived(uint64_t bytes, Instant now) {
  bytes = std::min(bytes, sent_);
  if (granted_ && bytes <= arrived_ && !has_arrived()) return std::nullopt;
  longest_wait_ = longest_wait(now);
  if (!has_arrived()) longest_wait_to_arrive_ = longest_wait_;
  heard_ = now;
  if (!granted_) granted_ = now;
  std::optional<Delivery> delivery;
  for (; !parts_.empty() && parts_.front().first <= bytes; parts_.pop_front()) {
    const auto [end, left] = parts_.front();
    if (!delivery) delivery.emplace();
    delivery->bytes += end - std::exchange(arrived_, end) + (end == size_ ? kMessageBytes : 0);
    delivery->latency = now - left;
    on_its_way_ = now - *granted_;
  }
  if (is_starting_ && delivery) {
    *gentle_bytes_ *= !has_met_a_queue_ && delivery->latency < distance_ + kQueueSlack / 2 ? 4 : 2;
    // Had a part waited so long on the link, the copy would have ended. A busy process needs few messages.
    if (*gentle_bytes_ >= kChunkBytes || delivery->latency > distance_ + kLongQueue + kQueueSlack)
      end_start();
  } else if (gentle_bytes_ && delivery) {
    last_part_queued_ = delivery->latency > distance_ + kLongQueue;
    if (delivery->latency > distance_ + 2 * kLongQueue) {  // As long as a lost packet takes.
      gentle_bytes_ = std::max(*gentle_bytes_ / 2, kLeastPartBytes / 4);
    } else {
      gentle_bytes_ = std::min(
          last_part_queued_ ? *gentle_bytes_ + kLeastPartBytes / 16 : *gentle_bytes_ * 3 / 2, kPieceBytes);
    }
  }
  return delivery;
}

// A large piece takes longer to check and sync.
double Flight::allowance() const {
  return has_arrived() ? 1 + static_cast<double>(size_) / static_cast<double>(kLongSyncBytes) : 1;
}

// A faulty helper costs all of this wait. So size alone adds at most kMostLate to it, and only what other
// helpers take for as many bytes can add more.
Duration Flight::stretched(Duration wait, Duration usual_long_receipt) const {
  const Duration others_take = from_seconds(to_seconds(usual_long_receipt) * allowance());
  return std::min(from_seconds(to_seconds(wait) * allowance()), wait + std::max(kMostLate, others_take));
}

Instant Flight::due(Duration late_after, Duration usual_long_receipt) const {
  return waits_since() + stretched(late_after, usual_long_receipt);
}

bool Flight::crawls(Duration late_after, Duration usual, Instant now) const {
  if (gentle_bytes_) return false;  // Its pace is its sender's choice.
  if (!seconds_per_byte(now) || has_arrived() || now - *granted_ < late_after) return false;
  const double rest = *seconds_per_byte(now) * static_cast<double>(size_ - arrived_);
  return rest > to_seconds(late_after + kLateFactor * usual);
}

// The helper may have to hedge the second copy itself, which takes up to kMostLate.
bool Flight::lingers(Duration late_after, Duration usual, Duration usual_receipt, Duration usual_long_receipt,
                     Instant now) const {
  if (!has_arrived() || now - arrival() < stretched(late_after / 2, usual_long_receipt)) return false;
  return now - *granted_ - 2 * usual > stretched(kMostLate + 2 * usual_receipt, usual_long_receipt);
}

std::optional<Duration> Flight::wait_for_receipt(Instant now) const {
  if (!has_arrived()) return std::nullopt;
  return from_seconds(to_seconds(now - arrival()) / allowance());
}

Duration Flight::longest_wait(Instant now) const {
  return std::max(longest_wait_, from_seconds(to_seconds(now - waits_since()) / allowance()));
}

std::optional<Duration> Flight::longest_wait_to_arrive(Instant now) const {
  if (goes_with_offer()) return std::nullopt;
  return has_arrived() ? longest_wait_to_arrive_ : longest_wait(now);
}

std::optional<double> Flight::seconds_per_byte(Instant now) const {
  if (size_ <= kChunkBytes || !granted_) return std::nullopt;
  return to_seconds(has_arrived() ? on_its_way_ : now - *granted_) /
         static_cast<double>(std::max(arrived_, kChunkBytes));
}

}  // namespace tp
