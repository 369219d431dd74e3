// What a writing process says of itself to a run's ledger.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

// One writer's place in a run that has a fixed number of them. It belongs to the first program that takes it.
struct Seat {
  uint32_t number = 0;
  uint32_t count = 1;    // Of the run's seats. 0 if that is not known.
  uint64_t holder = 0;   // The same in all the processes of one program.
  bool is_done = false;  // That program will send no more.
  // The programs that its process has run before it. Ranks that differ in this run different simulations.
  std::optional<uint32_t> earlier_programs;
  bool operator==(const Seat&) const = default;
  MSGPACK_DEFINE(number, count, holder, is_done, earlier_programs)
};

// Something wrong with a step that was published all the same.
struct StepRemark {
  StepIndex step = 0;
  std::string message;
  auto operator<=>(const StepRemark&) const = default;
  MSGPACK_DEFINE(step, message)
};

// A place in a stored array whose value no longer matters.
struct Skipped {
  void msgpack_pack(auto& packer) const { packer.pack_nil(); }
  void msgpack_unpack(const msgpack::object& /*anything*/) {}
};

struct Visit {
  uint64_t writer = 0;  // Random, for each process.
  uint64_t serial = 0;  // The highest counts.
  bool leaving = false;
  std::optional<Seat> seat;
  std::optional<StepIndex> last;     // The run ends with this step.
  std::optional<StepRemark> remark;  // From the step's assembler. Such a visit says nothing else.
  uint64_t launch = 0;  // Its key, if it has peers. With no `writer`, this only asks whether one has come.
  Skipped skipped;
  MSGPACK_DEFINE(writer, serial, leaving, skipped, skipped, last, skipped, skipped, remark, seat, launch)
};

}  // namespace tp
