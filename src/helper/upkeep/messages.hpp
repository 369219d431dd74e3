#pragma once

#include "helper/upkeep/visit.hpp"

namespace tp::upkeep {

// How long a caller waits for an answer or a heartbeat.
constexpr std::chrono::seconds kPatience{5};

// To the scheduler and its deputies: the run has published a step. It only saves time, so it may be lost.
struct StepNews {
  static constexpr uint16_t kType = 120;
  RunId run;
  MSGPACK_DEFINE(run)
};

struct AskScheduler {
  static constexpr uint16_t kType = 140;
  using Reply = bool;  // It acts as the scheduler, and that work moves.
  MSGPACK_DEFINE()
};

struct VisitRun {
  static constexpr uint16_t kType = 121;
  static constexpr uint64_t kAwaitsShares = 1;  // As its progress: it has begun a window.
  using Reply = VisitReport;
  std::string note;
  std::optional<RunId> run;
  uint32_t earlier_tries = 0;
  MSGPACK_DEFINE(note, run, earlier_tries)
};

struct ComputeShare {
  static constexpr uint16_t kType = 122;
  // With neither, the helper is busy.
  struct Reply {
    std::optional<WindowResult> result;
    std::string problem;
    MSGPACK_DEFINE(result, problem)
  };
  Share share;
  std::string owner;
  uint32_t earlier_tries = 0;  // At any share of the window, by helpers that fell silent.
  MSGPACK_DEFINE(share, owner, earlier_tries)
};

}  // namespace tp::upkeep
