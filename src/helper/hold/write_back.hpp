// Moves held records to the store in packs. It waits for a large pack until a ledger member asks for the
// step, and leaves the link to intake if writing would slow that.
#pragma once

#include <deque>

#include "helper/hold/head_starts.hpp"
#include "helper/hold/holdings.hpp"
#include "helper/hold/hooks.hpp"
#include "helper/hold/kept_copies.hpp"
#include "helper/hold/late_files.hpp"
#include "helper/hold/messages.hpp"
#include "helper/hold/pack_limit.hpp"
#include "helper/hold/pack_queue.hpp"
#include "helper/hold/pack_rules.hpp"
#include "helper/hold/pack_writer.hpp"
#include "helper/hold/store_room.hpp"
#include "helper/hold/write_cost.hpp"
#include "helper/hold/written_packs.hpp"

namespace tp {

class WriteBack {
 public:
  WriteBack(Node& node, Journal& journal, Holdings& holdings, Stripes& stripes, LateFiles& late_files,
            UserMeter& users, std::function<IntakeState()> intake);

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
  void wake();
  // Call it when a drain begins.
  void drain();
  // Whether records could wait long for the store: it fails, hangs or has no room for them.
  [[nodiscard]] bool is_stuck() const;
  [[nodiscard]] bool intake_is_busy() const { return intake_().load != IntakeLoad::kIdle; }
  [[nodiscard]] bool intake_is_pressed() const { return intake_().load == IntakeLoad::kPressed; }
  [[nodiscard]] bool store_failing() const {
    return (store_error_ && holdings_.held_bytes() > 0) || store_full();
  }
  // True while records wait because the store has said that it has no space.
  [[nodiscard]] bool store_full() const { return !lacking_room_.empty(); }
  // What senders have chosen this helper to pack, and is in no pack yet.
  [[nodiscard]] std::map<RunId, WaitingBytes> to_pack() const;
  [[nodiscard]] const std::optional<Error>& store_error() const { return store_error_; }
  [[nodiscard]] const std::string& refused_user() const { return refused_user_; }
  [[nodiscard]] const StoreRoom& room() const { return room_; }
  [[nodiscard]] ShardWatch& shards() { return shards_; }
  [[nodiscard]] StoreRoom& room() { return room_; }

 private:
  using Takes = PackQueue::Takes;
  enum class Next : uint8_t { kRetry, kAwaitBallast };  // For those of a pack's records that are left.
  // A step of which this helper has records to pack.
  struct Pending {
    std::deque<HeldRef> queue;      // In no pack yet. Some may be gone.
    uint64_t bytes = 0;             // Of those.
    uint64_t first_copy_bytes = 0;  // What they add to the store, if every packer writes its own.
    uint64_t bytes_in_packs = 0;    // That are being written.
    Instant due = Instant::max();
    bool whole = false;    // No remainder waits for more.
    bool urgent = false;   // It does not yield to intake.
    bool awaited = false;  // By an assembler.
    bool behind = false;   // The step before it is awaited.
    bool resting = false;  // After a write that failed, or that must wait for ballast.
    int writers = 0;
    PackLimit limit;
  };

  void enqueue(Pending& pending, const HeldRef& held);
  void requeue(const StepName& step, Pending& pending);
  [[nodiscard]] bool is_light(const RunId& run) const;
  [[nodiscard]] Duration flush_limit() const;
  [[nodiscard]] Duration wait_of(const StepName& step, const Pending& pending) const;
  [[nodiscard]] const std::deque<HeldRef>* queue_for_a_head_start(const StepName& step) const;
  Task<std::optional<PackPlace>> place_for_a_head_start(StepName step, uint64_t bytes);
  Task<> measure_cost();
  [[nodiscard]] bool yields() const;
  Task<> run_writer(Takes takes);
  std::vector<HeldRef> next_pack(const StepName& step, Pending& pending);
  Task<> see_to(StepName step, Pending& pending);
  Task<Next> try_pack(StepName step, std::vector<HeldRef> mine, bool awaited, bool is_first_awaited);
  Task<Result<bool>> find_room(StepName step, uint64_t bytes, bool is_first_awaited);
  Task<> rest(StepName step);
  [[nodiscard]] uint64_t room_on_link() const;
  Task<> release_repeats(StepName step, std::vector<HeldRef> mine);
  Task<Result<>> write_pack(StepName step, std::vector<HeldRef> mine, bool awaited);
  void note_outcome(const StepName& step, const Result<>& written, bool awaited);
  void put_back(Pending& pending, std::span<const HeldRef> records, bool only_waits);
  void on_stored(const Stored& notice, const Caller& caller);
  void on_published(const StepIsPublished& notice, const Caller& caller);
  void on_still_packing(const StillPacking& question, const Caller& caller);
  Task<> flush_once_back(Flush request, Caller caller);
  Task<> answer_flush(Flush request, std::vector<HeldRef> awaited, Caller caller);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  LateFiles& late_files_;
  std::function<IntakeState()> intake_;
  WriteCost cost_;
  bool writes_are_free_ = false;  // Its verdict.
  bool is_measuring_ = false;
  ShardWatch shards_{node_};
  StoreRoom room_;
  KeptCopies kept_;
  PackWriter writer_{node_, shards_, late_files_};
  WrittenPacks packs_{node_.loop, [this](const StepName& step) {
                        return holdings_.batches().contains(step) || kept_.has(step);
                      }};
  HeadStarts head_starts_{node_,
                          holdings_,
                          late_files_,
                          {std::bind_front(&WriteBack::queue_for_a_head_start, this),
                           [this] { return writes_ > 0; }, [this] { return yields() && !writes_are_free_; },
                           std::bind_front(&WriteBack::place_for_a_head_start, this)}};
  std::map<StepName, Pending> pending_;
  PackQueue schedule_;                  // Of those. Call requeue() after each change.
  std::set<StepName> lacking_room_;     // Those of them whose last write found no space.
  std::set<StepName> lacking_ballast_;  // Those whose last write has waited for it.
  std::optional<Error> store_error_;    // Of the last write.
  std::string refused_user_;            // Whose pack that was.
  int writes_ = 0;                      // In progress.
  int puts_ = 0;                        // Those of them that have got as far as the store.
  uint64_t puts_ended_ = 0;
  uint64_t failures_ = 0;
  Instant last_move_;                     // When a write last ended, or began with none in progress.
  uint64_t bytes_in_packs_ = 0;           // That are being written.
  uint64_t drainers_share_ = UINT64_MAX;  // The most of those while other helpers can take its records.
  Signal work_;
  Signal written_;
  Scope scope_;
};

}  // namespace tp
