#include "disk/segment_journal.hpp"

#include <algorithm>
#include <random>

#include "base/crew.hpp"
#include "disk/segment_folder.hpp"
#include "disk/segment_writer.hpp"
#include "env/courier.hpp"

namespace tp {
namespace disk {
namespace {

// Beyond this, the first entries of a group would wait long for the last.
constexpr uint64_t kMaxGroupBytes = uint64_t{8} << 20;

struct Append {
  std::vector<Buffers> entries;
  uint64_t size = 0;  // As stored.
  std::function<void(Result<Journal::EntryIds>)> done;
};

Salt random_salt() {
  std::random_device device;
  return std::uniform_int_distribution<Salt>()(device);
}

class SegmentJournal final : public Journal {
 public:
  SegmentJournal(Loop& loop, SegmentFolder folder, uint64_t segment_bytes)
      : courier_(loop), folder_(std::move(folder)), segment_bytes_(segment_bytes) {}
  SegmentJournal(const SegmentJournal&) = delete;
  SegmentJournal& operator=(const SegmentJournal&) = delete;
  ~SegmentJournal() override;

  Result<> recover();
  std::vector<EntryId> recovered() override { return recovered_; }
  void append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) override;
  void read(EntryId entry, std::function<void(Result<Buffer>)> done) override;
  void release(EntryId entry) override { catalog_.release(entry); }

 private:
  // On the writer's thread.
  void write_next_group();
  std::vector<Append> take_group();
  Result<std::vector<Place>> write(const std::vector<Append>& group);
  SystemResult<> make_room(uint64_t size);
  void leave_segment();

  Courier courier_;
  const SegmentFolder folder_;
  const uint64_t segment_bytes_;
  Catalog catalog_{
      [this](Salt segment) { reader_thread_.add([this, segment] { folder_.remove(segment); }); }};
  std::vector<EntryId> recovered_;
  bool opened_ = false;

  std::mutex mutex_;
  std::deque<Append> waiting_;
  bool group_due_ = false;

  // Only the writer's thread uses these.
  DirectBuffer stage_ = SegmentWriter::stage_for(segment_bytes_);
  std::optional<Salt> segment_;
  std::optional<SegmentWriter> writer_;
  Generation generation_ = 0;

  Crew reader_thread_{"tp-journal-read", 1};  // Deletes files too.
  Crew writer_thread_{"tp-journal", 1};
};

SegmentJournal::~SegmentJournal() {
  writer_thread_.stop();
  reader_thread_.stop();
  if (!opened_) return;
  // So that the next start does not find released entries in them.
  const std::set<Salt> needed = catalog_.segments_with_entries();
  for (const Salt segment : folder_.list().value_or(std::vector<Salt>())) {
    if (!needed.contains(segment)) folder_.remove(segment);
  }
}

Result<> SegmentJournal::recover() {
  const Result<std::vector<Salt>> segments = folder_.list();
  if (!segments) return fail(segments.error());
  std::vector<Place> places;
  for (const Salt segment : *segments) {
    const Result<std::vector<FoundEntry>> entries = folder_.recover(segment);
    if (!entries) return fail(entries.error());
    for (const FoundEntry& entry : *entries) places.push_back({entry, segment});
  }
  std::ranges::stable_sort(places, {}, &Place::generation);
  if (!places.empty()) generation_ = places.back().generation;

  for (const Salt segment : *segments) {
    catalog_.hold(segment);
    catalog_.condemn(segment);  // Its damage, if any, may be the disk's.
  }
  for (const Place& place : places) recovered_.push_back(catalog_.add(place));
  for (const Salt segment : *segments) catalog_.let_go(segment);
  opened_ = true;
  return {};
}

void SegmentJournal::append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) {
  uint64_t size = 0;
  for (const Buffers& entry : entries) size += stored_size(total_size(entry));
  std::unique_lock lock(mutex_);
  waiting_.push_back({std::move(entries), size, std::move(done)});
  if (std::exchange(group_due_, true)) return;
  lock.unlock();
  writer_thread_.add([this] { write_next_group(); });
}

void SegmentJournal::read(EntryId entry, std::function<void(Result<Buffer>)> done) {
  reader_thread_.add([this, place = catalog_.begin_read(entry), done = std::move(done)]() mutable {
    Result<Buffer> bytes =
        place ? folder_.read(*place) : fail(Code::kNotFound, "the journal has no such entry");
    if (place) catalog_.let_go(place->segment);
    courier_.deliver([done = std::move(done), bytes = std::move(bytes)] { done(bytes); });
  });
}

void SegmentJournal::write_next_group() {
  std::vector<Append> group = take_group();
  const Result<std::vector<Place>> places = write(group);
  // One delivery each, since a callback may destroy the journal.
  size_t next = 0;
  for (Append& append : group) {
    Result<EntryIds> ids = places.map([&](const std::vector<Place>& all) {
      EntryIds added(append.entries.size());
      for (EntryId& id : added) id = catalog_.add(all[next++]);
      return added;
    });
    courier_.deliver([append = std::move(append), ids = std::move(ids)]() mutable {
      append.entries.clear();
      append.done(std::move(ids));
    });
  }
  const std::lock_guard lock(mutex_);
  group_due_ = !waiting_.empty();
  if (group_due_) writer_thread_.add([this] { write_next_group(); });
}

std::vector<Append> SegmentJournal::take_group() {
  const uint64_t limit = std::min(kMaxGroupBytes, segment_bytes_ / 2);
  const std::lock_guard lock(mutex_);
  std::vector<Append> group;
  for (uint64_t total = 0; !waiting_.empty(); waiting_.pop_front()) {
    total += waiting_.front().size;
    if (total > limit && !group.empty()) break;
    group.push_back(std::move(waiting_.front()));
  }
  return group;
}

Result<std::vector<Place>> SegmentJournal::write(const std::vector<Append>& group) {
  uint64_t size = 0;
  for (const Append& append : group) size += append.size;
  if (size == 0) return {};
  if (size > stored_size(kMaxEntryBytes)) {
    return fail(Code::kInvalid, "a journal entry may have at most {} bytes", kMaxEntryBytes);
  }
  SystemResult<> outcome = make_room(size);
  std::vector<Place> places;
  for (const Append& append : group) {
    for (auto entry = append.entries.begin(); outcome && entry != append.entries.end(); ++entry) {
      places.push_back({{generation_, writer_->offset(), total_size(*entry)}, *segment_});
      outcome = writer_->add(*entry);
    }
  }
  if (outcome) outcome = writer_->commit();
  if (outcome) return places;

  // After a failed sync, a later one may succeed with the failed pages still missing.
  catalog_.condemn(*segment_);
  const auto failure = folder_.failure("write", *segment_, outcome.error());
  leave_segment();
  return failure;
}

SystemResult<> SegmentJournal::make_room(uint64_t size) {
  if (writer_ && writer_->offset() + size <= segment_bytes_) {
    if (catalog_.has_one_hold(*segment_)) writer_->rewind(++generation_);
    return {};
  }
  leave_segment();
  segment_ = size > segment_bytes_ ? std::nullopt : catalog_.take_spare();
  if (!segment_) segment_ = random_salt();
  catalog_.hold(*segment_);
  if (size > segment_bytes_) catalog_.condemn(*segment_);  // Too large to keep as a spare.
  return SegmentWriter::open(folder_.descriptor(), *segment_, ++generation_, stage_)
      .map([this](SegmentWriter writer) { writer_.emplace(std::move(writer)); });
}

void SegmentJournal::leave_segment() {
  writer_.reset();
  if (segment_) catalog_.let_go(*segment_);
  segment_.reset();
}

}  // namespace
}  // namespace disk

Result<std::unique_ptr<Journal>> open_segment_journal(Loop& loop, const std::filesystem::path& folder,
                                                      uint64_t segment_bytes) {
  Result<disk::SegmentFolder> files = disk::SegmentFolder::open(folder);
  if (!files) return fail(files.error());
  auto journal = std::make_unique<disk::SegmentJournal>(loop, std::move(*files), segment_bytes);
  if (const Result<> recovered = journal->recover(); !recovered) return fail(recovered.error());
  return journal;
}

}  // namespace tp
