// Moves held records to the store in packs. It waits for a large pack until a ledger member asks for the
// step, and leaves the link to intake while it can.
#pragma once

#include <deque>

#include "helper/hold/holdings.hpp"
#include "helper/hold/hooks.hpp"
#include "helper/hold/messages.hpp"
#include "helper/hold/pack_queue.hpp"
#include "helper/hold/pack_rules.hpp"
#include "helper/hold/store_room.hpp"

namespace tp {

class WriteBack {
 public:
  WriteBack(Node& node, Holdings& holdings, Stripes& stripes, UserMeter& users,
            std::function<IntakeLoad()> intake_load);

  // Makes this helper the packer of those that are synced. They wait for more for at most `longest`.
  void take(const StepName& step, std::span<const HeldRef> records, Duration longest = kLongestWait);
  // The same, and writes all that it has to pack of the step.
  void take_now(const StepName& step, std::span<const HeldRef> records);
  // Gives the records that the request is about.
  std::vector<HeldRef> start_flush(const Flush& request);
  // The same, and answers it.
  void flush(const Flush& request, const Caller& caller);
  // Drops records that are durable in the store or published, and tells their other holders.
  void release(const StepName& step, std::span<const HeldRef> records);
  // Call it when the holdings have become crowded.
  void wake() { work_.notify(); }
  // Whether records could wait long for the store: it fails, hangs or has no room for them.
  [[nodiscard]] bool is_stuck() const;
  [[nodiscard]] bool intake_is_busy() const { return intake_load_() != IntakeLoad::kIdle; }
  // True while a pack is on its way, whose writer may have to remove it again, unless it hangs.
  [[nodiscard]] bool writing() const { return puts_ > 0 && node_.loop.now() <= last_put_ + kHungWrite; }
  [[nodiscard]] bool store_failing() const {
    return (store_error_ && holdings_.held_bytes() > 0) || store_full();
  }
  // True while records wait because the store has said that it has no space.
  [[nodiscard]] bool store_full() const { return !lacking_room_.empty(); }
  // What senders have chosen this helper to pack, and is in no pack yet.
  [[nodiscard]] std::map<RunId, WaitingBytes> to_pack() const;
  [[nodiscard]] const StoreRoom& room() const { return room_; }

 private:
  using Takes = PackQueue::Takes;
  // A step of which this helper has records to pack.
  struct Pending {
    std::deque<HeldRef> queue;      // In no pack yet. Some may be gone.
    uint64_t bytes = 0;             // Of those.
    uint64_t first_copy_bytes = 0;  // What they add to the store, if every packer writes its own.
    Instant due = Instant::max();
    bool whole = false;    // No remainder waits for more.
    bool urgent = false;   // It does not yield to intake.
    bool awaited = false;  // By an assembler.
    bool behind = false;   // The step before it is awaited.
    bool resting = false;  // After a write that failed.
    int writers = 0;
  };

  void enqueue(Pending& pending, const HeldRef& held);
  void requeue(const StepName& step, Pending& pending);
  [[nodiscard]] Duration wait_of(const StepName& step, const Pending& pending) const;
  Task<> run_writer(Takes takes);
  std::vector<HeldRef> next_pack(const StepName& step, Pending& pending);
  Task<> see_to(StepName step, Pending& pending);
  Task<> release_repeats(StepName step, std::vector<HeldRef> mine);
  Task<Result<>> write_pack(StepName step, std::vector<HeldRef> mine, bool awaited);
  void note_outcome(const StepName& step, const Result<>& written, bool awaited);
  void put_back(Pending& pending, std::span<const HeldRef> records);
  void on_stored(const Stored& notice, const Caller& caller);
  void on_still_packing(const StillPacking& question, const Caller& caller);
  Task<> answer_flush(StepName step, std::vector<HeldRef> awaited, Caller caller);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  std::function<IntakeLoad()> intake_load_;
  StoreRoom room_;
  std::map<StepName, Pending> pending_;
  PackQueue schedule_;                // Of those. Call requeue() after each change.
  std::set<StepName> lacking_room_;   // Those of them whose last write found no space.
  std::optional<Error> store_error_;  // Of the last write.
  int writes_ = 0;                    // In progress.
  int puts_ = 0;                      // Those of them that have got as far as the store.
  uint64_t failures_ = 0;
  uint64_t last_name_ = 0;
  Instant last_move_;  // When a write last ended, or began with none in progress.
  Instant last_put_;   // When one last began.
  Signal work_;
  Signal written_;
  Scope scope_;
};

}  // namespace tp
