// The identifiers that ranks and helpers share.
#pragma once

#include "common/format/seats.hpp"

namespace tp {

// One life of one helper process. Random, so an old disk cannot bring one back.
enum class Incarnation : uint64_t {};
// One attempt to give a run's ledger to a set of members. Random.
enum class ConfigId : uint64_t {};

struct StepName {
  RunId run;
  StepIndex step = 0;
  auto operator<=>(const StepName&) const = default;
  MSGPACK_DEFINE(run, step)
};

struct BlockName {
  RunId run;
  StepIndex step = 0;
  Slot slot = 0;
  auto operator<=>(const BlockName&) const = default;
  MSGPACK_DEFINE(run, step, slot)
};

// Names a record within its step.
struct RecordKey {
  Slot slot = 0;
  Digest digest;
  auto operator<=>(const RecordKey&) const = default;
  MSGPACK_DEFINE(slot, digest)
};

// "block 3 of field 'rho' in step 50", for messages.
inline std::string describe_block(const Declaration& declaration, StepIndex step, Slot slot) {
  if (declaration.writers > 0) return fmt::format("a part from writer {}", seat_of(slot));
  const FieldBlock place = declaration.block_at(slot);
  return fmt::format("block {} of field '{}' in step {}", place.block, declaration.fields[place.field].name,
                     declaration.step_number(step));
}

// `saved`: what the register holds, if that is known.
inline Error conflict_at(const Declaration& declaration, StepIndex step, const RecordKey& offered,
                         std::optional<Digest> saved) {
  const Slot slot = offered.slot;
  if (const int64_t number = number_in(offered.digest); declaration.writers > 0) {
    const std::string what = !saved
                                 ? fmt::format("step {} with other contents, or another in its place", number)
                             : number_in(*saved) == number
                                 ? fmt::format("step {} with other contents", number)
                                 : fmt::format("step {} in the place of step {}", number_in(*saved), number);
    return {Code::kConflict,
            fmt::format("writer {} of {} has already ended {}", slot, to_string(declaration.id), what)};
  }
  return {Code::kConflict, fmt::format("{} of {} is already saved with other values or another box",
                                       describe_block(declaration, step, slot), to_string(declaration.id))};
}

inline Error closed_error(const RunId& run) {
  return {Code::kClosed, fmt::format("run {} is closed; go on under another run name", to_string(run))};
}

// Unique to one prepare round, so it is never bound to two digests. Round 0 is "none".
struct Ballot {
  uint64_t round = 0;
  Incarnation proposer{};
  uint64_t serial = 0;
  auto operator<=>(const Ballot&) const = default;
  MSGPACK_DEFINE(round, proposer, serial)
};

// A prepared ballot, and the only digest that may be accepted under it.
struct Binding {
  ConfigId config{};
  Ballot ballot;
  Digest digest;
  MSGPACK_DEFINE(config, ballot, digest)
};

// Who held a block's record when it was staged, the one that will pack it first. Only a hint.
using Holders = std::vector<Incarnation>;
constexpr size_t kCopies = 2;

inline Holders holders_in(const EarlierPart& part) {
  Holders holders;
  for (const uint64_t holder : part.holders) holders.push_back(Incarnation{holder});
  return holders;
}

}  // namespace tp
