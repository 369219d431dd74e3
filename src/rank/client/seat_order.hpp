// When a writer's ending may go on, in one run of whole steps. No I/O.
//
// It is staged only after the parts that it names are saved, so a decided step is whole. It is committed only
// after the seat's previous ending is decided, so a seat's steps have no gaps, and their numbers rise. And
// the pool must just have shown that it still has those parts.
#pragma once

#include <map>

#include "common/protocol/find_parts.hpp"
#include "common/protocol/find_step.hpp"
#include "rank/client/block.hpp"

namespace tp {

class SeatOrder {
 public:
  void note_place(uint32_t seat, const SeatPlace& place);
  // With no binding, the run is closed and has not taken it.
  void note_part(const OutgoingBlock& part, const Staged& staged, Instant now);
  void begin_attempt(const OutgoingBlock& ending);
  void end_attempt(const OutgoingBlock& ending);
  void note_saved(const OutgoingBlock& ending);
  void note_refused(const OutgoingBlock& ending, const Error& why);
  void forget_before(StepIndex step);

  // The question to put before the ending is committed, unless none is needed or one is under way.
  std::optional<FindParts> begin_search(const RunId& run, const OutgoingBlock& ending, Instant now);
  void end_search(const FindParts& question, const Result<FindParts::Reply>& answer, Instant now);

  // These three give kUnavailable while the ending must wait.
  // Its record, with the pool's word on each part. kClosed if it can only be compared with what the run has.
  [[nodiscard]] Result<Buffers> record_to_stage(const OutgoingBlock& ending) const;
  [[nodiscard]] Result<> check_turn(const OutgoingBlock& ending) const;
  // kCorrupt if a part is lost.
  [[nodiscard]] Result<> check_parts(const OutgoingBlock& ending, Instant now) const;

 private:
  struct Place {
    StepIndex next = 0;
    std::optional<int64_t> last;
    std::map<StepIndex, Error> refusals;  // A conflict is found at staging, so it may come before its turn.
    // With the refusal of an earlier step meanwhile. The writer has dropped such an ending, so it must not go
    // on when other steps take the places before it.
    std::map<std::pair<StepIndex, Digest>, std::optional<Error>> attempts;
  };

  struct Part {
    enum class State : uint8_t { kHeld, kSought, kStored, kLost };
    Staged staged;
    Holders holders;  // As they were last found.
    Instant found;
    State state = State::kHeld;
    std::string trouble;  // Of the last search.

    [[nodiscard]] bool is_in_doubt(Instant now) const;
  };
  using PartName = std::pair<BlockKey, Digest>;

  static std::vector<PartName> parts_of(const Record& ending);

  std::map<uint32_t, Place> seats_;
  std::map<PartName, Part> parts_;
};

}  // namespace tp
