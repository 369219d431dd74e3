#pragma once

#include <functional>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp {

// A bag of checksummed entries on a helper's own disk. No call blocks.
class Journal {
 public:
  using EntryId = uint64_t;
  using EntryIds = std::vector<EntryId>;
  virtual ~Journal() = default;

  // What the disk held at start, less torn and corrupt entries. Entries that were released, or whose append
  // failed, may be among them.
  virtual std::vector<EntryId> recovered() = 0;
  // Succeeds only once the entries are synced, all by one sync. Appends complete in order, even empty ones.
  virtual void append_all(std::vector<Buffers> entries, std::function<void(Result<EntryIds>)> done) = 0;
  void append(Buffers entry, std::function<void(Result<EntryId>)> done) {
    std::vector<Buffers> entries;
    entries.push_back(std::move(entry));
    append_all(std::move(entries), [done = std::move(done)](const Result<EntryIds>& ids) {
      done(ids.map([](const EntryIds& all) { return all.front(); }));
    });
  }
  // kCorrupt if the entry is damaged; kUnavailable if the disk failed this time.
  virtual void read(EntryId entry, std::function<void(Result<Buffer>)> done) = 0;
  // Fails if the disk itself, and no cache, cannot read the start of the entry.
  virtual void probe(EntryId entry, std::function<void(Result<>)> done) { verify(entry, std::move(done)); }
  // The same for all of the entry, and kCorrupt if it is damaged.
  virtual void verify(EntryId entry, std::function<void(Result<>)> done) {
    read(entry,
         [done = std::move(done)](const Result<Buffer>& bytes) { done(bytes.map([](const Buffer&) {})); });
  }
  // Fails if the disk takes no write. It leaves nothing behind. A journal that cannot tell says so at once.
  virtual void try_writing(const std::function<void(Result<>)>& done) {
    done(fail(Code::kInvalid, "it cannot tell"));
  }
  // Lets the entry's space be reused. A read that was started before still completes.
  virtual void release(EntryId entry) = 0;
  // Bytes of the disk that its entries keep from reuse, or will once they are written. A few small entries
  // may keep much. Its files never take more than the most that this has been, and one segment.
  [[nodiscard]] virtual uint64_t footprint() const = 0;
  // What its file system, which others may share, has free beyond a reserve. It may lag a little.
  [[nodiscard]] virtual uint64_t room_on_disk() { return kEndlessRoom; }
  // True if the disk failed to read some of it at the start, so that recovered() may lack entries.
  [[nodiscard]] virtual bool has_unread_parts() const { return false; }
  // Tries those parts again, for the next start. True if all can be read. Blocks; any thread may call it.
  [[nodiscard]] virtual bool could_read_all() const { return true; }
  // True while it uses the room that was kept for a start on a full disk, and can keep no more.
  [[nodiscard]] virtual bool is_on_reserve() const { return false; }
  [[nodiscard]] bool is_short_of_space() { return room_on_disk() == 0; }
  static constexpr uint64_t kEndlessRoom = uint64_t{1} << 62;
};

}  // namespace tp
