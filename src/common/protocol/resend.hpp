// How a helper has a sender replace what a stripe has lost. Both messages go over the link on which the
// sender placed the stripe. Either may be lost, and a sender of an earlier release ignores the first.
#pragma once

#include "common/protocol/send.hpp"

namespace tp {

// That helper had the record, or a parity of the record's stripe.
struct Loss {
  RecordKey key;
  Incarnation holder{};
  auto operator<=>(const Loss&) const = default;
  MSGPACK_DEFINE(key, holder)
};

// To the sender.
struct Resend {
  static constexpr uint16_t kType = 13;
  StepName step;
  std::vector<Loss> losses;
  uint32_t within_ms = 0;  // Then the helper repairs them itself.
  MSGPACK_DEFINE(step, losses, within_ms)
};

// Its answer for one loss. It is only a hint of whom to ask.
struct Resent {
  static constexpr uint16_t kType = 14;
  StepName step;
  Loss loss;
  Incarnation successor{};  // That has it now. None if the sender cannot replace it.
  MSGPACK_DEFINE(step, loss, successor)
};

}  // namespace tp
