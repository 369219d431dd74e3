// The records that a helper holds until they are in the store: on its disk, and in memory while there is
// room.
#pragma once

#include "env/journal.hpp"
#include "format/record.hpp"
#include "node/node.hpp"
#include "stage/messages.hpp"

namespace tp {

constexpr uint64_t kHeaderBytes = 4096;  // Roughly what a record takes beyond its body.

struct Held {
  enum class Role : uint8_t {
    kStaging,  // Its copies are being made.
    kPacker,   // This helper will write it to the store.
    kBackup,   // The origin will, and this helper does if it does not.
    kGone,
  };
  StepName step;
  CopyId id;
  uint64_t serial = 0;  // Names the copies that this helper sends of it.
  Slot slot = 0;
  uint64_t size = 0;
  Role role = Role::kStaging;
  Instant since;
  bool fresh = false;    // Staged here in this life. The step of any other record may well be published.
  bool in_pack = false;  // One that is being written, here or by another helper.
  bool alone = false;    // It has lost a partner.
  Instant moved;         // When the writer of its shared pack last reported progress.
  // A write that fails may still leave a file. So one record of each pack stays until a write has succeeded,
  // and looked at the step's folder, whatever other holders have stored.
  bool owes_tidying = false;
  std::optional<Record> cached;
  std::optional<Journal::EntryId> entry;
  std::vector<Identity> asked;  // Helpers that were sent a copy.
  Holders partners;             // Helpers that are known to have synced one.
};
using HeldRef = std::shared_ptr<Held>;

inline bool is_gone(const HeldRef& held) { return held->role == Held::Role::kGone; }

inline uint64_t total_size(const std::vector<HeldRef>& records) {
  uint64_t bytes = 0;
  for (const HeldRef& held : records) bytes += held->size;
  return bytes;
}

class Holdings {
 public:
  using Batch = std::map<CopyId, HeldRef>;

  Holdings(Node& node, Journal& journal, uint64_t disk_bytes, uint64_t cache_bytes)
      : node_(node), journal_(journal), disk_limit_(disk_bytes), cache_limit_(cache_bytes) {}

  // Starts to hold a record. One that is staged here stays in memory at least until it is on disk.
  HeldRef add(Record record, Held::Role role, std::optional<CopyId> copy_of = {});
  // Appends the record to the journal. `done` runs once it is synced.
  void write(const HeldRef& held, Buffers encoded, std::function<void(Result<>)> done);
  // From memory or disk. A record that is damaged on disk is dropped: another helper has a copy.
  Task<Result<Record>> load(HeldRef held);
  // Call it only if the record is durable elsewhere, or its step is published.
  void drop(const HeldRef& held);
  // Reads the journal back, and hands each record to `found` as a packer's.
  Task<> recover(std::function<void(const HeldRef&)> found);

  [[nodiscard]] bool recovered() const { return recovered_; }
  [[nodiscard]] const std::map<StepName, Batch>& batches() const { return batches_; }
  [[nodiscard]] std::vector<HeldRef> of(const StepName& step) const;
  [[nodiscard]] HeldRef find(const StepName& step, const CopyId& id) const;
  [[nodiscard]] bool crowded() const { return held_bytes_ > disk_limit_ / 2; }
  [[nodiscard]] bool cache_crowded() const { return cached_bytes_ > cache_limit_ / 2; }
  // Records that are not on this disk cannot leave the cache.
  [[nodiscard]] bool cache_overrun() const { return cached_bytes_ > cache_limit_ + cache_limit_ / 4; }
  [[nodiscard]] bool full() const { return held_bytes_ > disk_limit_ || cached_bytes_ > 2 * cache_limit_; }
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }
  [[nodiscard]] uint64_t cached_bytes() const { return cached_bytes_; }

 private:
  void uncache(Held& held);

  Node& node_;
  Journal& journal_;
  uint64_t disk_limit_;
  uint64_t cache_limit_;
  bool recovered_ = false;
  uint64_t last_serial_ = 0;
  uint64_t held_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  std::map<StepName, Batch> batches_;
};

}  // namespace tp
