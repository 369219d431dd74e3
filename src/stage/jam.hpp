// When a helper stages nothing because the links to the ledgers are full. No I/O.
//
// A commit cannot be taken back, and one that meets a full link ends in doubt. The prepare round takes the
// same way, so once one is late, the helper stages nothing more until the members answer promptly again.
#pragma once

#include "env/loop.hpp"

namespace tp {

class Jam {
 public:
  static constexpr Duration kLateRound = 300ms;

  // True if that begins a hold.
  bool note_late_round(Instant now) {
    late_until_ = now + kMemory;
    if (holds_ || now < next_hold_) return false;
    holds_ = true;
    began_ = now;
    denials_ = 0;
    return true;
  }
  // Another helper has said whether its own rounds are late.
  void note_word(Instant now, bool late) {
    if (late) shared_until_ = now + kMemory;
    denials_ = late ? 0 : denials_ + 1;
  }
  // A quorum of members `took` so long to answer. A delay that nobody shares, or that lasts, is no jam that
  // waiting would clear, so the hold then ends too, for a while.
  void note_poll(Instant now, Duration took) {
    const bool prompt = took <= kPrompt;
    const bool futile = now - began_ > kLongestHold || (!is_shared(now) && denials_ >= kDenialsToBelieve);
    late_until_ = prompt ? now : now + kMemory;
    holds_ = !prompt && !futile;
    if (!prompt && futile) next_hold_ = now + kMemory;
  }

  [[nodiscard]] bool holds() const { return holds_; }
  [[nodiscard]] bool is_late(Instant now) const { return now < late_until_; }
  // True if another helper's rounds are late too, so this is no single helper's fault.
  [[nodiscard]] bool is_shared(Instant now) const { return holds_ && now < shared_until_; }
  // True if its rounds are late and other helpers' are not, so its own link is slow.
  [[nodiscard]] bool is_alone(Instant now) const {
    return is_late(now) && denials_ >= 2 && now >= shared_until_;
  }

 private:
  static constexpr Duration kPrompt = 150ms;
  static constexpr Duration kMemory = 3s;
  static constexpr Duration kLongestHold = 30s;
  static constexpr uint32_t kDenialsToBelieve = 8;

  bool holds_ = false;
  uint32_t denials_ = 0;
  Instant began_;
  Instant late_until_;
  Instant shared_until_;
  Instant next_hold_;
};

}  // namespace tp
