#include "helper/disk/catalog.hpp"

#include <algorithm>
#include <utility>

namespace tp::disk {

void Catalog::hold(Salt segment) {
  const std::lock_guard lock(mutex_);
  ++segments_[segment].holds;
}

void Catalog::let_go(Salt segment) {
  const std::lock_guard lock(mutex_);
  let_go_locked(segment);
}

void Catalog::let_go_locked(Salt segment) {
  Segment& state = segments_.at(segment);
  if (--state.holds > 0) return;
  if (!state.condemned && spares_.size() < most_spares_) return spares_.push_back(segment);
  segments_.erase(segment);
  discard_(segment);
}

void Catalog::condemn(Salt segment) {
  const std::lock_guard lock(mutex_);
  segments_.at(segment).condemned = true;
}

bool Catalog::has_one_hold(Salt segment) const {
  const std::lock_guard lock(mutex_);
  return segments_.at(segment).holds == 1;
}

std::optional<Salt> Catalog::take_spare() {
  const std::lock_guard lock(mutex_);
  if (spares_.empty()) return std::nullopt;
  const Salt spare = spares_.back();
  spares_.pop_back();
  return spare;
}

void Catalog::keep_spares(bool keeps) {
  const std::lock_guard lock(mutex_);
  most_spares_ = keeps ? kMaxSpares : 0;
  for (; spares_.size() > most_spares_; spares_.pop_back()) {
    segments_.erase(spares_.back());
    discard_(spares_.back());
  }
}

void Catalog::note_final_size(Salt segment, uint64_t file_bytes) {
  const std::lock_guard lock(mutex_);
  uint64_t& bytes = segments_.at(segment).bytes;
  if (file_bytes < bytes) footprint_ -= std::exchange(bytes, file_bytes) - file_bytes;
}

std::set<Salt> Catalog::segments_with_entries() const {
  const std::lock_guard lock(mutex_);
  std::set<Salt> segments;
  for (const auto& [entry, place] : entries_) segments.insert(place.segment);
  return segments;
}

Journal::EntryId Catalog::add(const Place& place) {
  const std::lock_guard lock(mutex_);
  Segment& segment = segments_.at(place.segment);
  ++segment.holds;
  ++segment.entries;
  const uint64_t bytes = std::max({segment.bytes, segment_bytes_, place.offset + stored_size(place.size)});
  footprint_ += bytes - std::exchange(segment.bytes, bytes);
  entries_[++last_entry_] = place;
  return last_entry_;
}

std::optional<Place> Catalog::begin_read(Journal::EntryId entry) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(entry);
  if (found == entries_.end()) return std::nullopt;
  ++segments_.at(found->second.segment).holds;
  return found->second;
}

void Catalog::release(Journal::EntryId entry) {
  const std::lock_guard lock(mutex_);
  const auto node = entries_.extract(entry);
  if (!node) return;
  Segment& segment = segments_.at(node.mapped().segment);
  if (--segment.entries == 0) footprint_ -= std::exchange(segment.bytes, 0);
  let_go_locked(node.mapped().segment);
}

}  // namespace tp::disk
