// The result store: immutable files under '/'-separated keys.
#pragma once

#include <memory>
#include <optional>

#include "common/base/buffer.hpp"
#include "common/base/parallel.hpp"

namespace tp {

class Shards;
class StoreRoot;
class Upload;
struct RunId;

struct StoreEntry {
  std::string name;  // Relative to the listed folder.
  uint64_t size = 0;
  bool is_folder = false;

  // True for a finished file. An upload that was cut short can leave a folder of its name on MinIO.
  [[nodiscard]] bool is_file_ending(std::string_view suffix) const {
    return !is_folder && !name.starts_with('.') && name.ends_with(suffix);
  }
};

// Of the file system that a store is on.
struct StoreSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

// The end of a store or of the staging space, which is kept for users who have little.
constexpr uint64_t last_part_of(uint64_t bytes) { return bytes / 10; }

// Every call blocks, for a bounded time where the medium allows, and is thread-safe. A write that fails
// with kUnavailable, kTimeout or kNoSpace may still have taken effect. A file is never visible half written,
// and a write succeeds only if the medium has shown that it got the very bytes.
class Store {
 public:
  virtual ~Store() = default;

  // Writes a file, durably, replacing any other. Makes the folders it needs, durably too.
  virtual Result<> put(const std::string& key, const Buffers& contents) = 0;
  // The same, but kNoSpace unless so many bytes stay free, or the last part of the file system if that is
  // less. That holds among racing writers too. A store that cannot tell its space just writes.
  virtual Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t /*free_bytes*/) {
    return put(key, contents);
  }
  // Sends what `start`, the first bytes of a pack, has beyond `upload`, which is null at first. See
  // upload.hpp. `start` is whole pages of 4 KiB. After an error the upload can only be discarded.
  virtual Result<> send_ahead(const std::string& /*key*/, const Buffers& /*start*/,
                              std::unique_ptr<Upload>& /*upload*/) {
    return fail(Code::kInvalid, "the store takes only whole files");
  }
  // Nothing if the medium does not tell.
  virtual std::optional<StoreSpace> space() { return std::nullopt; }
  // Writes a file unless the key exists. On success, whichever file has the key is durable. False means that
  // one was there already, which may be this caller's own from a retry: read it back to find out.
  virtual Result<bool> create(const std::string& key, const Buffers& contents) = 0;
  // A create in three calls, of which only the second makes the file visible, and takes one request.
  //
  // The first gives the bytes that the file is to have: `mine`, unless the store has racing callers agree,
  // and another's are chosen. Nothing if it finds the file there. Any later creator of the key may write
  // them.
  virtual Result<std::optional<Buffer>> agree(const std::string& /*key*/, const Buffer& mine) { return mine; }
  // Like create(), with those bytes.
  virtual Result<bool> create_agreed(const std::string& key, const Buffers& contents) {
    return create(key, contents);
  }
  // Removes what agree() has written, once the file exists.
  virtual Result<> end_agreement(const std::string& /*key*/) { return {}; }
  // Whether agree() takes requests, and is worth calling early. It does not block.
  virtual bool agrees_first() { return false; }

  // A hint that the caller has found this key free, and will soon create it. A store whose create takes
  // several requests begins those that do not depend on the contents. It does not block, and decides nothing.
  virtual void expect_create(const std::string& /*key*/) {}
  // Up to `size` bytes from `offset`; fewer only at the end of the file. kNotFound if absent.
  virtual Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) = 0;
  // Sorted by name; empty if the folder is absent. "" is the root. Unfinished writes may show, under names
  // that start with a dot; removing one makes that write fail.
  virtual Result<std::vector<StoreEntry>> list(const std::string& folder) = 0;
  // Succeeds if the file is absent.
  virtual Result<> remove(const std::string& key) = 0;
  // Makes durable every file that list() or read() has shown in this folder, even if its writer has died.
  virtual Result<> sync(const std::string& folder) = 0;
  // For a pack or a manifest that read() has shown, and for which its writer has not vouched to the caller.
  // True if it is known to be durable in this very store. If not, nothing may rest on it: only a write of the
  // caller's own, under a new name, makes a pack's bytes safe.
  virtual Result<bool> confirm(const std::string& /*key*/) { return true; }

  // Copies of a run share its uid. A store whose user is at work on one of them fails with removed_error() if
  // another is in its place.
  virtual Result<> check_copy(const RunId& /*run*/) { return {}; }

  // Null for a folder or a single bucket. It does not block. shards.hpp has the calls that serve both.
  virtual Result<Shards*> shards() { return nullptr; }
  // The independent stores that this one spreads its files over.
  virtual std::vector<Store*> parts() { return {this}; }
  // Of one of those: its folder, or null if it is no folder store.
  virtual Result<StoreRoot*> root() { return nullptr; }
  // Of one that is not: its server's time of day, if it tells.
  virtual Result<std::optional<int64_t>> server_unix_ms() { return std::nullopt; }
  // And when its marker was written, by that clock.
  virtual Result<std::optional<int64_t>> marker_unix_ms() { return std::nullopt; }
  // How many small calls are worth a thread each.
  [[nodiscard]] virtual size_t calls_at_once() const { return 1; }

  Result<Buffer> read_all(const std::string& key) { return read(key, 0, UINT64_MAX); }
  // For calls that do not depend on each other. As for_each_in_parallel().
  Result<> overlap(size_t count, const std::function<Result<>(size_t)>& call) const {
    return for_each_in_parallel(count, calls_at_once(), call);
  }
};

}  // namespace tp
