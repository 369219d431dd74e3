#include "fake/disk.hpp"

namespace tp::sim {

using EntryState = Disk::Entry::State;

std::vector<Label> Disk::held() const {
  std::vector<Label> labels;
  for (const auto& [id, entry] : entries_) {
    if (entry.state == EntryState::kSynced) labels.push_back(entry.label);
  }
  return labels;
}

bool Disk::answers_for(Label label) const {
  const auto [first, last] = written_.equal_range(label);
  return destroyed_.contains(label) || std::any_of(first, last, [this](const auto& item) {
           const auto entry = entries_.find(item.second);
           return entry != entries_.end() && entry->second.state == EntryState::kSynced;
         });
}

bool Disk::has_corrupt_entries() const {
  return std::ranges::any_of(entries_, [](const auto& item) { return item.second.corrupt; });
}

void Disk::replace_with(Image image) {
  for (const Label label : held()) destroyed_.insert(label);
  entries_ = std::move(image);
}

void Disk::revive_only(const Image& earlier) {
  std::erase_if(entries_, [&](const auto& item) {
    return item.second.state == EntryState::kReleased && !earlier.contains(item.first);
  });
  for (auto& [id, entry] : entries_) {
    if (entry.state == EntryState::kReleased) entry.state = EntryState::kSynced;
  }
}

void Disk::corrupt(Random& random, double share) {
  for (auto& [id, entry] : entries_) {
    if (entry.state == EntryState::kReleased || !random.chance(share)) continue;
    entry.corrupt = true;
    destroyed_.insert(entry.label);
  }
}

FakeJournal::FakeJournal(Disk& disk, Process& process)
    : disk_(disk), process_(process), random_(process.scheduler.random) {
  const double revived = random_.chance(0.5) ? 0 : random_.fraction();
  for (auto& [id, entry] : std::exchange(disk_.entries_, {})) {
    if (entry.corrupt && random_.chance(0.5)) continue;
    if (entry.state != EntryState::kSynced && !random_.chance(revived)) continue;
    if (entry.state == EntryState::kReleased) process.scheduler.count("released_entry_came_back");
    if (entry.state == EntryState::kUnsynced) disk_.observer_.on_synced(process.site, entry.label);
    entry.state = EntryState::kSynced;
    disk_.entries_.emplace(id, std::move(entry));
    recovered_.push_back(id);
  }
}

void FakeJournal::append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) {
  constexpr uint64_t kBytesOfAWrite = uint64_t{32} << 10;  // What even the smallest costs.
  unwritten_bytes_ += kBytesOfAWrite;
  EntryIds ids;
  for (const Buffers& entry : entries) {
    const Buffer bytes = join(entry);
    unwritten_bytes_ += bytes.size();
    const Label label = disk_.observer_.on_write(process_.site, bytes);
    disk_.entries_[ids.emplace_back(++disk_.last_id_)] = {bytes, label};
    disk_.written_.emplace(label, ids.back());
  }
  if (disk_.writes_hang) return;
  enqueue([this, ids, done = std::move(done)] {
    const Site& site = process_.site;
    if (site.full_disk || (site.failing_disk && random_.chance(0.5)))
      return process_.post([done] { done(fail(Code::kUnavailable, "the disk cannot write")); });
    for (const EntryId id : ids) {
      Disk::Entry& written = disk_.entries_.at(id);
      written.state = EntryState::kSynced;
      disk_.observer_.on_synced(site, written.label);
    }
    process_.post([done, ids] { done(ids); });
  });
}

void FakeJournal::read(EntryId entry, std::function<void(Result<Buffer>)> done) {
  const Disk::Entry& stored = disk_.entries_.at(entry);
  process_.scheduler.require(stored.state == EntryState::kSynced, "journal_is_used_as_documented",
                             "{} reads a released entry", process_.site.name);
  Result<Buffer> result = stored.bytes;
  if (stored.corrupt) result = fail(Code::kCorrupt, "the checksum is wrong");
  if (process_.site.failing_disk && random_.chance(0.5))
    result = fail(Code::kUnavailable, "the disk cannot read");
  enqueue([this, result, done = std::move(done)] { process_.post([done, result] { done(result); }); });
}

void FakeJournal::probe(EntryId entry, std::function<void(Result<>)> done) {
  const Site& site = process_.site;
  if (site.stuck_disk) return process_.after(200ms, [this, entry, done] { probe(entry, done); });
  const Result<> outcome = site.failing_disk ? fail(Code::kUnavailable, "the disk cannot read") : Result<>();
  process_.post([done, outcome] { done(outcome); });
}

void FakeJournal::release(EntryId entry) {
  Disk::Entry& stored = disk_.entries_.at(entry);
  process_.scheduler.require(stored.state == EntryState::kSynced, "journal_is_used_as_documented",
                             "{} releases an entry twice", process_.site.name);
  stored.state = EntryState::kReleased;
  disk_.observer_.on_released(process_.site, stored.label);
}

uint64_t FakeJournal::footprint() const {
  uint64_t bytes = 0;
  if (!disk_.tells_footprint) return bytes;
  for (const auto& [id, entry] : disk_.entries_)
    bytes += entry.state == EntryState::kReleased ? 0 : entry.bytes.size();
  return bytes;
}

void FakeJournal::enqueue(std::function<void()> operation) {
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) run_next();
}

// One sync covers all that was waiting for it.
void FakeJournal::run_next() {
  const Site& site = process_.site;
  Duration time = site.slow_disk ? random_.around(20ms, 2s) : site.sync_time + random_.around(100us, 8ms);
  const auto bytes = static_cast<double>(std::exchange(unwritten_bytes_, 0));
  if (disk_.bytes_per_second > 0) time += from_seconds(bytes / disk_.bytes_per_second);
  process_.scheduler.after(site.stuck_disk ? 200ms : time, [this, batch = operations_.size()] {
    if (!process_.alive()) return;
    for (size_t i = 0; i < batch && !process_.site.stuck_disk; ++i) {
      operations_.front()();
      operations_.pop_front();
    }
    if (!operations_.empty()) run_next();
  });
}

}  // namespace tp::sim
