#include "helper/disk/segment_journal.hpp"

#include <algorithm>
#include <random>

#include "common/base/crew.hpp"
#include "common/env/courier.hpp"
#include "helper/disk/segment_folder.hpp"
#include "helper/disk/segment_writer.hpp"

namespace tp {
namespace disk {
namespace {

// Beyond this, the first entries of a group would wait long for the last.
constexpr uint64_t kMaxGroupBytes = uint64_t{8} << 20;

// Less waits for the sync that is under way, to share a write with what comes meanwhile.
constexpr uint64_t kWorthAWriteBytes = uint64_t{1} << 20;

constexpr Duration kLookAtSpaceInterval = 50ms;
constexpr uint64_t kLookAtSpaceBytes = uint64_t{256} << 10;

struct Append {
  std::vector<Buffers> entries;
  uint64_t size = 0;  // As stored.
  std::function<void(Result<Journal::EntryIds>)> done;
  Journal::EntryIds ids;
};

// A segment that is being written or synced.
struct OpenSegment {
  OpenSegment(Catalog& owner, Salt name) : catalog(owner), salt(name) { catalog.hold(salt); }
  OpenSegment(const OpenSegment&) = delete;
  OpenSegment& operator=(const OpenSegment&) = delete;
  ~OpenSegment() { catalog.let_go(salt); }

  Catalog& catalog;
  const Salt salt;
  std::optional<SegmentWriter> writer;
  // After a failed sync, a later one may succeed with the failed pages still missing.
  std::atomic<bool> broken = false;
};

// Appends that succeed or fail together. Their files are synced side by side, and only after the last
// round's.
struct Round {
  std::vector<Append> appends;
  std::vector<std::shared_ptr<OpenSegment>> segments;
  bool has_new_file = false;
  std::mutex mutex;  // For the next two, once its syncs have begun.
  size_t syncs_left = 0;
  std::optional<Error> error;
};

Salt random_salt() {
  std::random_device device;
  return std::uniform_int_distribution<Salt>()(device);
}

class SegmentJournal final : public Journal {
 public:
  SegmentJournal(Loop& loop, SegmentFolder folder, uint64_t segment_bytes)
      : loop_(loop), courier_(loop), folder_(std::move(folder)), segment_bytes_(segment_bytes) {}
  SegmentJournal(const SegmentJournal&) = delete;
  SegmentJournal& operator=(const SegmentJournal&) = delete;
  ~SegmentJournal() override;

  Result<> recover(Reserve reserve);
  std::vector<EntryId> recovered() override { return recovered_; }
  void append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) override;
  void read(EntryId entry, std::function<void(Result<Buffer>)> done) override;
  void probe(EntryId entry, std::function<void(Result<>)> done) override {
    examine(&SegmentFolder::probe, entry, std::move(done));
  }
  void verify(EntryId entry, std::function<void(Result<>)> done) override {
    examine(&SegmentFolder::verify, entry, std::move(done));
  }
  void try_writing(const std::function<void(Result<>)>& done) override {
    crew_.add([this, done] {
      courier_.deliver(std::bind_front(done, folder_.try_writing(trial_salt_, segment_bytes_)));
    });
  }
  void release(EntryId entry) override { catalog_.release(entry); }
  [[nodiscard]] uint64_t footprint() const override { return catalog_.footprint() + waiting_bytes_; }
  [[nodiscard]] uint64_t room_on_disk() override;
  [[nodiscard]] bool has_unread_parts() const override { return !unreadable_.empty(); }
  [[nodiscard]] bool could_read_all() const override {
    return std::ranges::all_of(unreadable_, [this](Salt segment) {
      const Result<SegmentFolder::Recovered> found = folder_.recover(segment);
      return found && found->unreadable_pages == 0;
    });
  }
  [[nodiscard]] bool is_on_reserve() const override { return is_on_reserve_; }

 private:
  void examine(Result<> (SegmentFolder::*how)(const Place&) const, EntryId entry,
               std::function<void(Result<>)> done);
  // One is taken whenever the disk is full, and the other only by the first write after a start.
  static constexpr size_t kForNextStart = 0;
  static constexpr size_t kAtWork = 1;
  [[nodiscard]] bool make_reserves() const;
  // With the mutex held. True if there is something to write and no writer. The caller must then see to it.
  [[nodiscard]] bool appoint_writer();
  void add_writer();
  // Waking a thread costs more than writing a vote, so a thread syncs what it has written, and writes what
  // has come during its sync. Another takes over only what could not wait for that.
  void write_and_sync();
  void look_at_space();
  // As the writer. It gives the round that it is to sync, if no other is being synced.
  std::shared_ptr<Round> write_next_group();
  std::vector<Append> take_group();
  SystemResult<> write(std::vector<Append>& group);
  SystemResult<> make_room(uint64_t size);
  // These two are true if their thread has ended the round, and is now the writer.
  [[nodiscard]] bool sync(const std::shared_ptr<Round>& round);
  [[nodiscard]] bool end_sync(Round& round, const SystemResult<>& outcome);

  Loop& loop_;
  Courier courier_;
  const SegmentFolder folder_;
  const uint64_t segment_bytes_;
  const Salt trial_salt_ = random_salt();
  Crew readers_{"tp-journal-read", 2, Crew::Started()};  // They delete files too.
  Catalog catalog_{segment_bytes_,
                   [this](Salt segment) { readers_.add([this, segment] { folder_.remove(segment); }); }};
  std::vector<EntryId> recovered_;
  std::set<Salt> unreadable_;  // In part. They may have more entries for another start.
  bool opened_ = false;
  Instant next_look_at_space_;
  std::atomic<bool> looking_at_space_ = false;
  std::atomic<bool> writer_has_looked_ = false;  // Since the last look was due.
  std::atomic<uint64_t> room_ = 0;
  std::atomic<bool> is_on_reserve_ = false;

  std::mutex mutex_;
  std::deque<Append> waiting_;
  std::atomic<uint64_t> waiting_bytes_ = 0;
  bool has_writer_ = false;
  bool syncing_ = false;
  bool unsynced_ = false;  // The next round has appends.

  // Only the writer uses these.
  DirectBuffer stage_ = SegmentWriter::stage_for(segment_bytes_);
  std::shared_ptr<OpenSegment> segment_;
  std::shared_ptr<Round> round_ = std::make_shared<Round>();
  Generation generation_ = 0;
  uint64_t bytes_since_look_ = 0;
  bool has_reserves_ = false;
  bool has_written_ = false;
  bool has_found_no_room_ = false;

  Crew crew_{"tp-journal", 9, Crew::Started()};
};

SegmentJournal::~SegmentJournal() {
  crew_.stop();
  readers_.stop();
  if (!opened_) return;
  // So that the next start does not find released entries in them.
  const std::set<Salt> needed = catalog_.segments_with_entries();
  for (const Salt segment : folder_.list().value_or(std::vector<Salt>())) {
    if (!needed.contains(segment) && !unreadable_.contains(segment)) folder_.remove(segment);
  }
}

Result<> SegmentJournal::recover(Reserve reserve) {
  const Result<std::vector<Salt>> segments = folder_.list();
  if (!segments) return fail(segments.error());
  std::vector<Place> places;
  std::map<Salt, uint64_t> file_bytes;
  for (const Salt segment : *segments) {
    const Result<SegmentFolder::Recovered> found = folder_.recover(segment);
    if (!found) return fail(found.error());
    file_bytes[segment] = found->file_bytes;
    if (found->unreadable_pages > 0) unreadable_.insert(segment);
    for (const FoundEntry& entry : found->entries) places.push_back({entry, segment});
  }
  if (places.empty() && !unreadable_.empty())  // The whole disk may be away.
    return folder_.failure("recover", *unreadable_.begin(), std::make_error_code(std::errc::io_error));
  std::ranges::stable_sort(places, {}, &Place::generation);
  if (!places.empty()) generation_ = places.back().generation;

  for (const Salt segment : *segments) {
    catalog_.hold(segment);
    catalog_.condemn(segment);  // Its damage, if any, may be the disk's.
  }
  for (const Place& place : places) recovered_.push_back(catalog_.add(place));
  for (const Salt segment : *segments) {
    catalog_.note_final_size(segment, file_bytes.at(segment));
    if (!unreadable_.contains(segment)) catalog_.let_go(segment);
  }
  has_reserves_ = reserve == Reserve::kForAFullDisk;
  if (has_reserves_) std::ignore = make_reserves();
  room_ = folder_.room();
  opened_ = true;
  return {};
}

bool SegmentJournal::make_reserves() const {
  return folder_.make_reserve(kForNextStart, segment_bytes_) && folder_.make_reserve(kAtWork, segment_bytes_);
}

uint64_t SegmentJournal::room_on_disk() {
  if (loop_.now() < next_look_at_space_) return room_;
  // The writer's look may be as old as the last one that was due.
  const bool is_recent = loop_.now() < next_look_at_space_ + kLookAtSpaceInterval;
  next_look_at_space_ = loop_.now() + kLookAtSpaceInterval;
  if ((writer_has_looked_.exchange(false) && is_recent) || looking_at_space_.exchange(true)) return room_;
  readers_.add([this] {
    look_at_space();
    looking_at_space_ = false;
  });
  return room_;
}

void SegmentJournal::look_at_space() {
  room_ = folder_.room();
  catalog_.keep_spares(room_ > 0);
}

void SegmentJournal::append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) {
  uint64_t size = 0;
  for (const Buffers& entry : entries) size += stored_size(total_size(entry));
  if (size > stored_size(kMaxEntryBytes)) {
    return courier_.deliver([done = std::move(done)] {
      done(fail(Code::kInvalid, "an append to a journal may have at most {} bytes", kMaxEntryBytes));
    });
  }
  std::unique_lock lock(mutex_);
  waiting_.push_back({std::move(entries), size, std::move(done)});
  waiting_bytes_ += size;
  if (!appoint_writer()) return;
  lock.unlock();
  add_writer();
}

bool SegmentJournal::appoint_writer() {
  const bool has_work = syncing_ ? waiting_bytes_ >= kWorthAWriteBytes : unsynced_ || !waiting_.empty();
  return has_work && !std::exchange(has_writer_, true);
}

void SegmentJournal::add_writer() {
  crew_.add([this] { write_and_sync(); });
}

void SegmentJournal::write_and_sync() {
  for (bool is_writer = true; is_writer;) {
    const std::shared_ptr<Round> round = write_next_group();
    std::unique_lock lock(mutex_);
    has_writer_ = false;
    is_writer = appoint_writer();
    lock.unlock();
    if (!round) continue;
    if (is_writer) add_writer();
    is_writer = sync(round);
  }
}

void SegmentJournal::read(EntryId entry, std::function<void(Result<Buffer>)> done) {
  readers_.add([this, place = catalog_.begin_read(entry), done = std::move(done)]() mutable {
    Result<Buffer> bytes =
        place ? folder_.read(*place) : fail(Code::kNotFound, "the journal has no such entry");
    if (place) catalog_.let_go(place->segment);
    courier_.deliver([done = std::move(done), bytes = std::move(bytes)] { done(bytes); });
  });
}

void SegmentJournal::examine(Result<> (SegmentFolder::*how)(const Place&) const, EntryId entry,
                             std::function<void(Result<>)> done) {
  readers_.add([this, how, place = catalog_.begin_read(entry), done = std::move(done)]() mutable {
    Result<> outcome = place ? (folder_.*how)(*place) : Result<>();
    if (place) catalog_.let_go(place->segment);
    courier_.deliver([done = std::move(done), outcome = std::move(outcome)] { done(outcome); });
  });
}

std::shared_ptr<Round> SegmentJournal::write_next_group() {
  std::vector<Append> group = take_group();
  if (const SystemResult<> written = write(group); !written) {
    round_->error = folder_.failure("write", segment_->salt, written.error()).value();
    catalog_.condemn(segment_->salt);
    segment_.reset();
    has_found_no_room_ = written.error().value() == ENOSPC || written.error().value() == EDQUOT;
  } else if (segment_) {
    has_written_ = true;
    // It is not kept as a spare, and on a full disk no next write may come to close it.
    if (segment_->writer->offset() > segment_bytes_) segment_.reset();
  }
  if (is_on_reserve_ && !has_found_no_room_) is_on_reserve_ = !make_reserves();
  for (Append& append : group) {
    waiting_bytes_ -= append.size;
    bytes_since_look_ += append.size;
    round_->appends.push_back(std::move(append));
  }
  // Before the appends are answered, or a fast sender could use up what is kept free between two looks.
  if (bytes_since_look_ >= kLookAtSpaceBytes) {
    bytes_since_look_ = 0;
    look_at_space();
    writer_has_looked_ = true;
  }
  const std::lock_guard lock(mutex_);
  unsynced_ = syncing_ && !round_->appends.empty();
  if (round_->appends.empty() || std::exchange(syncing_, true)) return nullptr;
  return std::exchange(round_, std::make_shared<Round>());
}

std::vector<Append> SegmentJournal::take_group() {
  const std::lock_guard lock(mutex_);
  std::vector<Append> group;
  for (uint64_t total = 0; !waiting_.empty() && total < kMaxGroupBytes; waiting_.pop_front()) {
    total += waiting_.front().size;
    group.push_back(std::move(waiting_.front()));
  }
  return group;
}

SystemResult<> SegmentJournal::write(std::vector<Append>& group) {
  if (segment_ && segment_->broken) segment_.reset();
  if (segment_ && catalog_.has_one_hold(segment_->salt)) segment_->writer->rewind(++generation_);
  for (Append& append : group) {
    for (const Buffers& entry : append.entries) {
      const uint64_t size = total_size(entry);
      if (const SystemResult<> room = make_room(stored_size(size)); !room) return room;
      if (round_->segments.empty() || round_->segments.back() != segment_)
        round_->segments.push_back(segment_);
      append.ids.push_back(catalog_.add({{generation_, segment_->writer->offset(), size}, segment_->salt}));
      if (const SystemResult<> added = segment_->writer->add(entry); !added) return added;
    }
  }
  return segment_ ? segment_->writer->end_group(segment_bytes_) : SystemResult<>();
}

SystemResult<> SegmentJournal::make_room(uint64_t size) {
  if (segment_) {
    if (segment_->writer->offset() + size <= segment_bytes_) return {};
    if (const SystemResult<> ended = segment_->writer->end_group(0); !ended) return ended;
    catalog_.note_final_size(segment_->salt, segment_->writer->file_size());
    segment_.reset();
  }
  const std::optional<Salt> spare = catalog_.take_spare();
  segment_ = std::make_shared<OpenSegment>(catalog_, spare ? *spare : random_salt());
  if (std::exchange(has_found_no_room_, false) && has_reserves_) {
    is_on_reserve_ = true;
    std::ignore = folder_.take_reserve(kAtWork, segment_->salt) ||
                  (!has_written_ && folder_.take_reserve(kForNextStart, segment_->salt));
  }
  if (size > segment_bytes_) catalog_.condemn(segment_->salt);  // Too large to keep as a spare.
  return SegmentWriter::open(folder_.descriptor(), segment_->salt, ++generation_, stage_)
      .map([this](SegmentWriter writer) {
        round_->has_new_file |= writer.file_size() == 0;  // Also a spare that has been deleted.
        segment_->writer.emplace(std::move(writer));
      });
}

bool SegmentJournal::sync(const std::shared_ptr<Round>& round) {
  std::vector<std::function<SystemResult<>()>> syncs;
  for (const std::shared_ptr<OpenSegment>& segment : round->segments) {
    syncs.emplace_back([&open = *segment] {
      return open.broken ? tl::unexpected(std::make_error_code(std::errc::io_error)) : open.writer->sync();
    });
  }
  if (round->has_new_file) syncs.emplace_back([this] { return sync_folder(folder_.descriptor()); });
  if (syncs.empty()) syncs.emplace_back([] { return SystemResult<>(); });
  round->syncs_left = syncs.size();
  for (; syncs.size() > 1; syncs.pop_back()) {
    crew_.add([this, round, other = std::move(syncs.back())] {
      if (end_sync(*round, other())) write_and_sync();
    });
  }
  return end_sync(*round, syncs.front()());
}

bool SegmentJournal::end_sync(Round& round, const SystemResult<>& outcome) {
  {
    const std::lock_guard lock(round.mutex);
    if (!outcome && !round.error)
      round.error = folder_.failure("sync", round.segments.front()->salt, outcome.error()).value();
    if (--round.syncs_left > 0) return false;
  }
  for (const std::shared_ptr<OpenSegment>& segment : std::exchange(round.segments, {})) {
    if (!round.error) continue;
    segment->broken = true;
    catalog_.condemn(segment->salt);
  }
  // One delivery each, since a callback may destroy the journal.
  for (Append& append : round.appends) {
    Result<EntryIds> ids = std::move(append.ids);
    if (round.error) {
      for (const EntryId id : *ids) catalog_.release(id);
      ids = fail(*round.error);
    }
    courier_.deliver([append = std::move(append), ids = std::move(ids)]() mutable {
      append.entries.clear();
      append.done(std::move(ids));
    });
  }
  const std::lock_guard lock(mutex_);
  syncing_ = false;
  return appoint_writer();
}

}  // namespace
}  // namespace disk

Result<std::unique_ptr<Journal>> open_segment_journal(Loop& loop, const std::filesystem::path& folder,
                                                      uint64_t segment_bytes, Reserve reserve) {
  Result<disk::SegmentFolder> files = disk::SegmentFolder::open(folder);
  if (!files) return fail(files.error());
  segment_bytes = files->fitting_segment_bytes(segment_bytes);
  auto journal = std::make_unique<disk::SegmentJournal>(loop, std::move(*files), segment_bytes);
  if (const Result<> recovered = journal->recover(reserve); !recovered) return fail(recovered.error());
  return journal;
}

}  // namespace tp
