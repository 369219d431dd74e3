// Moves held records to the store in packs. It waits for a large pack until a ledger member asks for the
// step.
#pragma once

#include <deque>

#include "hold/holdings.hpp"
#include "hold/hooks.hpp"
#include "hold/messages.hpp"
#include "hold/pack_rules.hpp"

namespace tp {

class WriteBack {
 public:
  WriteBack(Node& node, Holdings& holdings, DepotHooks hooks);

  // Makes this helper the packer of those that are synced. They wait for more for at most `longest`.
  void take(const StepName& step, std::span<const HeldRef> records, Duration longest = kLongestWait);
  // The same, and writes all that it has to pack of the step.
  void take_now(const StepName& step, std::span<const HeldRef> records);
  // True while a pack is on its way, whose writer may have to remove it again.
  [[nodiscard]] bool writing() const { return writes_ > 0; }
  [[nodiscard]] bool store_failing() const { return store_error_ && holdings_.held_bytes() > 0; }

 private:
  // A step of which this helper has records to pack.
  struct Pending {
    std::deque<HeldRef> queue;  // In no pack yet. Some may be gone.
    uint64_t bytes = 0;         // Of those.
    Instant due = Instant::max();
    bool urgent = false;   // Something has failed or is leaving, so no remainder waits for more.
    bool asked = false;    // The same, since an assembler waits.
    bool resting = false;  // After a failed write.
    int writers = 0;
  };

  void enqueue(Pending& pending, const HeldRef& held);
  void schedule(Pending& pending, Instant due);
  [[nodiscard]] Duration wait_of(const StepName& step, const Pending& pending) const;
  Task<> run_writer();
  std::vector<HeldRef> next_pack(const StepName& step, Pending& pending);
  Task<Result<>> write_pack(StepName step, std::vector<HeldRef> mine, bool asked);
  Task<> rest_after_failure(StepName step, Pending& pending);
  void release(const StepName& step, std::span<const HeldRef> records);
  void on_stored(const Stored& notice, const Caller& caller);
  void on_still_packing(const StillPacking& question, const Caller& caller);
  void on_flush(const Flush& request, const Caller& caller);
  Task<> answer_flush(StepName step, std::vector<HeldRef> awaited, Caller caller);

  Node& node_;
  Holdings& holdings_;
  DepotHooks hooks_;
  std::map<StepName, Pending> pending_;
  std::optional<Error> store_error_;  // Of the last write.
  int writes_ = 0;                    // In progress.
  uint64_t last_name_ = 0;
  Instant last_move_;  // When a write last ended, or began with none in progress.
  Signal work_;
  Signal written_;
  Scope scope_;
};

}  // namespace tp
