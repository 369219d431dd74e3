// What a writing process says of itself to a run's ledger.
#pragma once

#include "format/declaration.hpp"

namespace tp {

using StepSlot = std::pair<StepIndex, Slot>;

// A rank's place in its launch.
struct Seat {
  uint64_t launch = 0;
  uint32_t rank = 0;
  uint32_t ranks = 1;
  StepIndex end = 0;                 // One past the last step that it has begun.
  bool returned = false;             // It has connected more than once, and so may again.
  std::optional<StepIndex> awaited;  // It will add nothing to this step until that is complete.
  bool exiting = false;              // Its process is ending, so it will not connect again.
  uint64_t program = 0;              // In a default run: greater for this rank's later programs.
  bool is_worker = false;            // Its program has started it, and may start another.
  bool operator==(const Seat&) const = default;
  MSGPACK_DEFINE(launch, rank, ranks, end, returned, awaited, exiting, program, is_worker)
};

// Something wrong with a step that was published all the same.
struct StepRemark {
  StepIndex step = 0;
  std::string message;
  auto operator<=>(const StepRemark&) const = default;
  MSGPACK_DEFINE(step, message)
};

struct Visit {
  uint64_t writer = 0;  // Random, for each process.
  uint64_t serial = 0;  // The highest counts.
  bool leaving = false;
  std::optional<Seat> seat;
  std::optional<StepSlot> slip;      // A block that it seems to have left out by mistake.
  std::optional<StepIndex> last;     // The run ends with this step.
  bool is_dead = false;              // The run went idle before it left.
  bool was_dead = false;             // It has spoken since, so it was only suspended.
  std::optional<StepRemark> remark;  // From the step's assembler. Such a visit says nothing else.
  MSGPACK_DEFINE(writer, serial, leaving, seat, slip, last, is_dead, was_dead, remark)
};

}  // namespace tp
