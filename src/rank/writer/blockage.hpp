// A spell in which the pool refuses a connection's blocks of one run: when to ask why, and what to tell those
// who wait. No I/O.
#pragma once

#include <optional>

#include "common/env/loop.hpp"
#include "common/format/declaration.hpp"

namespace tp {

struct Blockage {
  static constexpr Duration kNoticeAfter = 5s;
  static constexpr Duration kForgottenAfter = 10s;
  static constexpr Duration kQuestionPeriod = 2s;
  static constexpr Duration kCallerGoneAfter = 1500ms;  // One that waits says so three times as often.

  [[nodiscard]] bool is_over(Instant now) const { return now - refused > kForgottenAfter; }
  [[nodiscard]] bool has_caller(Instant now) const { return now - waited <= kCallerGoneAfter; }

  Instant since;
  Instant refused;  // Last.
  Instant waited;   // When a caller last did.
  StepIndex step = 0;
  std::string reason;
  std::string cause;  // What the run waits for, if that is why.
  Instant next_notice;
  Instant next_question;
  bool wants_answer = false;
  bool is_closing = false;  // The caller will then hang up.
  std::optional<Error> dead_end;
};

}  // namespace tp
