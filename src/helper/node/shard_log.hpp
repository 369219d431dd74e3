// Packs go around a shard that is full, failing or slow, so the pool works on and nothing else would show it.
// This is how a helper's last write to each shard ended, for operators. No I/O.
#pragma once

#include <map>

#include "common/protocol/admin.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

// The store's own words, for a write that it did not take.
inline Trouble store_trouble(const Error& error) {
  return {error.code == Code::kNoSpace ? WaitCause::kStoreFull : WaitCause::kStoreFails, error.message};
}

class ShardLog {
 public:
  // It `is_late` if it took far longer than writes to the other shards do.
  void note_written(uint32_t shard, bool is_late, Duration took, Instant now) {
    Entry& entry = entries_[shard];
    const uint32_t late_writes = is_late ? entry.health.late_writes + 1 : 0;
    entry = {{.shard = shard, .late_writes = late_writes}, now};
    if (!is_late) return;
    entry.health.trouble = {WaitCause::kStoreSlow,
                            fmt::format("a pack has waited {:.1f} s for it", to_seconds(took))};
  }
  void note_failed(uint32_t shard, const Error& error, Instant now) {
    if (error.cause == WaitCause::kStoreFails) return;  // It was kept from the whole store.
    Entry& entry = entries_[shard];
    // The first may have been the last moment of an outage of the whole store.
    const bool is_repeated = entry.has_failed && now - entry.when < kLasts;
    entry = {{.shard = shard, .trouble = is_repeated ? store_trouble(error) : Trouble()}, now, true};
  }

  [[nodiscard]] std::vector<ShardHealth> recent(Instant now) const {
    std::vector<ShardHealth> shards;
    for (const auto& [shard, entry] : entries_) {
      if (now - entry.when < kLasts) shards.push_back(entry.health);
    }
    return shards;
  }

 private:
  // While there are packs, an ill shard is tried again well within it.
  static constexpr Duration kLasts = 2 * kLongestRest;

  struct Entry {
    ShardHealth health;
    Instant when;
    bool has_failed = false;
  };

  std::map<uint32_t, Entry> entries_;
};

}  // namespace tp
