// The records that a helper holds until they are in the store: on its disk, and in memory while there is
// room.
#pragma once

#include "common/env/journal.hpp"
#include "common/format/record.hpp"
#include "helper/hold/stripes.hpp"
#include "helper/node/node.hpp"

namespace tp {

constexpr uint64_t kLeastRecordBytes = 4096;      // Of staging space, that a record counts for.
constexpr size_t kMostRecords = size_t{1} << 20;  // Each takes memory, also while it is only on the disk.

struct Held {
  enum class Role : uint8_t {
    kUnplaced,  // Its sender has not said who else has it. Only such a record may be unsynced.
    kPacker,    // This helper will write it to the store.
    kBackup,    // `packer` will, and this helper does if it does not.
    kGone,
  };
  StepName step;
  RecordVersion version;
  uint64_t size = 0;           // Of staging space.
  uint64_t header_memory = 0;  // Once it is decoded, which can take many times its bytes.
  uint64_t memory = 0;         // Of the whole record, while it is cached or loaded.
  Instant since;
  uint64_t packed_size = 0;             // About what it takes in the store.
  bool counts_to_pack = false;          // In the queue of the one helper that its sender chose for that.
  Instant repair_due = Instant::max();  // If it is on the watchlist.
  Instant exposed_since = Instant::max();
  Instant lacks_since = Instant::max();  // A copy.
  Attempts copying;
  LinkId sender = 0;  // On which its stripe was placed.
  SendersTurn turn;
  bool awaits_a_copy = false;  // So it is not written at once, although it has lost a partner.
  Role role = Role::kUnplaced;
  Holding held_as = Holding::kCopy;
  bool stored = false;     // Why it is gone.
  bool recovered = false;  // So it has forgotten its partners.
  bool fresh = false;      // Its sender chose this helper to pack it. Any other's step may well be published.
  // A write that fails may still leave a file. So one record of each pack stays until a write has succeeded,
  // and looked at the step's folder, whatever other holders have stored.
  bool owes_tidying = false;
  bool is_unsound = false;     // Its entry failed its last check.
  bool is_unreadable = false;  // The last attempt to load it failed.
  std::unique_ptr<Record> cached;
  uint64_t cache_turn = 0;     // Later ones leave the cache first.
  uint64_t head_checksum = 0;  // Of what preceded the cached body when it was staged.
  std::optional<Journal::EntryId> entry;
  Incarnation packer{};  // If its sender chose another helper.
  Holders partners;      // Other helpers that are said to have synced it, the latest last.
  // Those of them that have only a parity of its stripe, each with its row.
  std::vector<std::pair<Incarnation, uint32_t>> parities;
  struct Asker {
    Incarnation helper{};
    uint64_t stripe = 0;
  };
  // By row, the holder of a parity that has last asked after it, also if that has a copy too.
  std::array<Asker, kMaxStripeRows> askers;
  bool is_in_several_stripes = false;  // As a block that was sent twice may be.
  bool doubts_partners = false;        // They are to be asked: it has only heard of one, or has lost one.
  // A stripe that has lost its copy of this record counts on those that are left, so no other parity may
  // replace them. The last one could be on the disk of another of its records.
  bool stays_copied = false;
  Holders leavers;  // Partners that drain, and have asked this helper to replace their copies or parity.
  uint32_t times_counted_on = 0;     // By others than the one who first brought it here.
  bool is_repair = false;            // A helper has brought it here, after its sender had placed it.
  bool is_reinforced = false;        // So a third copy is no surplus: see helper/hold/reinforcer.hpp.
  bool is_in_a_pack = false;         // That is being written.
  bool has_only_attributes = false;  // Such records share no pack with others.

  // Only then may others count on it.
  [[nodiscard]] bool is_on_disk() const { return entry && !is_unsound; }
  // That have the record itself.
  void add_partners(const Holders& others);
  void remove_partner(Incarnation partner);
  void add_parity(Incarnation holder, uint32_t row);
  [[nodiscard]] Holders partners_with_copies() const;
};
using HeldRef = std::shared_ptr<Held>;

inline bool is_gone(const HeldRef& held) { return held->role == Held::Role::kGone; }

// What each of their partners that is still known holds of them.
std::map<Address, std::vector<RecordVersion>> by_partner(const Directory& directory,
                                                         std::span<const HeldRef> records);

struct Loaded {
  std::vector<HeldRef> held;
  std::vector<Record> records;
  std::shared_ptr<void> memory;  // While it lasts, what was read from the disk takes room from the cache.
};

class Holdings {
 public:
  using Batch = std::map<RecordVersion, HeldRef>;

  Holdings(Node& node, Journal& journal, uint64_t disk_bytes, uint64_t cache_bytes)
      : node_(node), journal_(journal), disk_limit_(disk_bytes), cache_limit_(cache_bytes) {}

  // Starts to hold those that it does not, and gives them. Unsound ones are written again. `done` runs later,
  // and succeeds if all are synced or stored.
  std::vector<HeldRef> add(std::vector<Record> records, std::function<void(Result<>)> done);
  // From memory or disk. A record that is damaged on disk is dropped: another helper has a copy.
  Task<Loaded> load(std::vector<HeldRef> records);
  // What a check of its entry has shown. The partners of an unsound one are told not to count on it.
  void note_check(const HeldRef& held, const Result<>& outcome);
  // Only if the record is synced.
  // Since the last call.
  std::set<StepName> take_steps_with_failed_reads() { return std::exchange(failed_reads_, {}); }
  void uncache(Held& held);
  // Only if the record is durable elsewhere, its step is published, or nobody was told that it is synced.
  void drop(const HeldRef& held);
  // Drops records, and tells their partners. They are synced on all `heirs`, or with none, damaged or spare.
  void give_up(const StepName& step, std::span<const HeldRef> records, const Holders& heirs);
  // The same, and has the first of the `keepers` write them.
  void leave_to(const StepName& step, std::span<const HeldRef> records, const Holders& keepers);
  // Reads the journal back, and hands each record to `found`.
  Task<> recover(Stripes& stripes, std::function<void(const HeldRef&)> found);

  [[nodiscard]] bool recovered() const { return recovered_; }
  [[nodiscard]] bool has_unread_records() const { return has_unread_records_ || journal_.has_unread_parts(); }
  [[nodiscard]] const std::map<StepName, Batch>& batches() const { return batches_; }
  [[nodiscard]] std::vector<StepName> steps() const;
  [[nodiscard]] std::vector<HeldRef> of(const StepName& step) const;
  // Null unless it holds it.
  [[nodiscard]] HeldRef find(const StepName& step, const RecordVersion& version) const;
  // Those that it holds, in every version.
  [[nodiscard]] std::vector<HeldRef> find(const StepName& step, std::span<const RecordKey> keys) const;
  [[nodiscard]] bool crowded() const;
  // The margin is for the last records that it takes.
  [[nodiscard]] bool disk_full() const { return disk_room() == 0 || count_ > kMostRecords; }
  [[nodiscard]] uint64_t disk_room() const { return intake_limit() - std::min(intake_limit(), disk_bytes()); }
  // Its file system is nearly full, and it is within its own limits.
  [[nodiscard]] bool only_disk_is_short() const {
    return journal_.is_short_of_space() && disk_bytes() < disk_limit_ / 8 * 7 && count_ <= kMostRecords;
  }
  // Half of the margin, for the blocks of next steps.
  [[nodiscard]] uint64_t lane_bytes() const { return std::min(disk_limit() / 16, room_on_disk()); }
  [[nodiscard]] uint64_t cache_limit() const { return cache_limit_; }
  [[nodiscard]] bool cache_crowded() const { return cached_bytes_ > cache_limit_ / 2; }
  // For records that are saved already. Those that are not synced yet cannot leave the cache.
  [[nodiscard]] bool full_for_repairs() const { return disk_full() || cached_bytes_ > 2 * cache_limit_; }
  // For new ones. They leave room for this helper's share of a repair, within its limit and on its disk.
  // `owed` counts as used.
  [[nodiscard]] bool full(uint64_t owed = 0) const;
  // The room that senders must leave for third copies and second parities.
  [[nodiscard]] uint64_t owed_room() const;
  // Whether the pool is one that reinforces, and the backlog too large to repair in a few round trips.
  [[nodiscard]] bool needs_reinforcing() const;
  void count_as(Held& held, Holding kind);
  [[nodiscard]] ReinforcingRoom& reinforcing_room() { return reinforcing_room_; }
  // A piece has been refused for want of room. That can be well before it is full, and counts for a second.
  void note_refusal() { refuses_until_ = node_.loop.now() + 1s; }
  [[nodiscard]] bool refuses() const { return node_.loop.now() < refuses_until_; }
  [[nodiscard]] size_t count() const { return count_; }
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }
  [[nodiscard]] const std::map<RunId, uint64_t>& held_by_run() const { return held_by_run_; }
  // How much new records may take in all, and how much of that is left before it is full().
  [[nodiscard]] std::pair<uint64_t, uint64_t> room_for_new() const;
  // The part of so much room that new records leave to repairs and drains.
  [[nodiscard]] uint64_t reserve_of(uint64_t room) const;
  // Those of this machine that can be left to do a repair. They may all count the same free bytes.
  [[nodiscard]] uint64_t helpers_on_disk() const { return pool_shape().helpers_on_disk; }
  [[nodiscard]] uint64_t room_on_disk() const { return journal_.room_on_disk(); }
  [[nodiscard]] uint64_t cached_bytes() const { return cached_bytes_; }

  std::function<void(const StepName&, const Holders& heirs)> on_left;
  std::function<void(Held&)> on_recovered = [](Held& /*held*/) {};

 private:
  struct PoolShape {
    int64_t view = 0;
    double share_for_repairs = 0;
    uint64_t helpers_on_disk = 1;
    uint64_t repairable_limit = UINT64_MAX;
    uint64_t stripe_records = 0;
  };

  [[nodiscard]] const PoolShape& pool_shape() const;
  [[nodiscard]] uint64_t limit_for_new() const;
  [[nodiscard]] uint64_t room_to_reinforce() const;
  void tell_partners(const StepName& step, std::span<const HeldRef> records, const Holders& heirs);
  // What is left of a disk must serve to write records back, which frees more than it takes.
  [[nodiscard]] uint64_t disk_limit() const { return journal_.is_short_of_space() ? 0 : disk_limit_; }
  [[nodiscard]] uint64_t intake_limit() const { return disk_limit() / 8 * 7; }
  [[nodiscard]] uint64_t disk_bytes() const { return std::max(held_bytes_, journal_.footprint()); }
  // The second is true if it was not held before.
  std::pair<HeldRef, bool> emplace(const Record& record, uint64_t encoded_size);
  void note_synced(const HeldRef& held, Journal::EntryId entry);
  [[nodiscard]] bool memory_is_exceeded() const;
  std::shared_ptr<void> take_from_cache(uint64_t bytes);

  Node& node_;
  Journal& journal_;
  std::set<StepName> failed_reads_;
  uint64_t disk_limit_;
  uint64_t cache_limit_;
  bool recovered_ = false;
  bool has_unread_records_ = false;
  Instant refuses_until_ = Instant::min();
  size_t count_ = 0;
  uint64_t held_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  std::map<uint64_t, Held*> cache_;  // By turn.
  uint64_t last_cache_turn_ = 0;
  std::shared_ptr<uint64_t> read_back_bytes_ = std::make_shared<uint64_t>();
  ReinforcingRoom reinforcing_room_;
  std::map<StepName, Batch> batches_;
  std::map<RunId, uint64_t> held_by_run_;
  mutable std::optional<PoolShape> pool_shape_;
};

}  // namespace tp
