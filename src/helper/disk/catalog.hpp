#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <unordered_map>

#include "common/env/journal.hpp"
#include "helper/disk/segment_format.hpp"

namespace tp::disk {

struct Place : FoundEntry {
  Salt segment = 0;
};

// Where each entry is, and which segments are still needed. No I/O; thread-safe.
//
// A segment is kept by holds: one for each of its entries, each read in progress, and its open file.
class Catalog {
 public:
  static constexpr size_t kMaxSpares = 4;

  // `discard` gets each segment whose file should be deleted.
  Catalog(uint64_t segment_bytes, std::function<void(Salt)> discard)
      : segment_bytes_(segment_bytes), discard_(std::move(discard)) {}

  void hold(Salt segment);
  void let_go(Salt segment);
  // The segment is deleted once it is free, and not recycled.
  void condemn(Salt segment);
  [[nodiscard]] bool has_one_hold(Salt segment) const;
  std::optional<Salt> take_spare();
  // If not, those that it has are deleted too.
  void keep_spares(bool keeps);
  // The segment gets no more entries, so it counts only as what its file takes.
  void note_final_size(Salt segment, uint64_t file_bytes);
  [[nodiscard]] std::set<Salt> segments_with_entries() const;
  // The size of those.
  [[nodiscard]] uint64_t footprint() const { return footprint_; }

  Journal::EntryId add(const Place& place);
  // Also holds the entry's segment.
  std::optional<Place> begin_read(Journal::EntryId entry);
  void release(Journal::EntryId entry);

 private:
  struct Segment {
    size_t holds = 0;
    size_t entries = 0;
    uint64_t bytes = 0;  // Its part of the footprint.
    bool condemned = false;
  };
  void let_go_locked(Salt segment);

  const uint64_t segment_bytes_;
  std::function<void(Salt)> discard_;
  std::atomic<uint64_t> footprint_ = 0;
  mutable std::mutex mutex_;
  std::map<Salt, Segment> segments_;
  std::vector<Salt> spares_;
  size_t most_spares_ = kMaxSpares;
  std::unordered_map<Journal::EntryId, Place> entries_;
  Journal::EntryId last_entry_ = 0;
};

}  // namespace tp::disk
