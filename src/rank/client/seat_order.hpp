// When a writer's ending may go on, in one run of whole steps. No I/O.
//
// It is staged only after the parts that it names are saved, so a decided step is whole. It is committed only
// after the seat's previous ending is decided, so a seat's steps have no gaps, and their numbers rise.
#pragma once

#include <map>

#include "common/protocol/find_step.hpp"
#include "rank/client/block.hpp"

namespace tp {

class SeatOrder {
 public:
  void note_place(uint32_t seat, const SeatPlace& place);
  // With no binding, the run is closed and has not taken it.
  void note_part(const OutgoingBlock& part, const Staged& staged);
  void note_attempt(const OutgoingBlock& ending);
  void note_saved(const OutgoingBlock& ending);
  void note_refused(const OutgoingBlock& ending, const Error& why);
  void forget_before(StepIndex step);

  // These two give kUnavailable while the ending must wait.
  // Its record, with the pool's word on each part. kClosed if it can only be compared with what the run has.
  [[nodiscard]] Result<Buffers> record_to_stage(const OutgoingBlock& ending) const;
  [[nodiscard]] Result<> check_turn(const OutgoingBlock& ending) const;

 private:
  struct Place {
    StepIndex next = 0;
    std::optional<int64_t> last;
    std::map<StepIndex, Error> refusals;  // A conflict is found at staging, so it may come before its turn.
  };

  std::map<uint32_t, Place> seats_;
  std::map<std::pair<BlockKey, Digest>, Staged> parts_;
};

}  // namespace tp
