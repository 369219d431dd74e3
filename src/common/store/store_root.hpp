// Tells a folder store from its absence. A store can be moved or unmounted at any moment, which leaves
// nothing at its path, or a bare mount point. That is an outage and not an empty store, and files written
// there would be lost when the store comes back. So each call opens the root here, once, and then uses no
// path outside it.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>

#include "common/base/fork_lock.hpp"
#include "common/store/open.hpp"
#include "common/store/posix_file.hpp"

namespace tp {

// A file in the root of every store that Tidepool has made. It holds a random id.
constexpr const char* kStoreMarker = ".tidepool-store";
// Has the id if that file is empty, as one is that was made by hand or by an earlier release.
constexpr const char* kLateStoreId = ".tidepool-id";
constexpr uint64_t kMostStoreIdBytes = 64;

// Thread-safe.
class StoreRoot {
 public:
  StoreRoot(std::filesystem::path path, StoreAge age)
      : path_(std::move(path)), age_(age), marked_(age == StoreAge::kMustExist) {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool is_a_readers() const { return age_ == StoreAge::kMayBeCopy; }

  // kUnavailable unless what is at the path is the store. kNotFound if a new store has no folder yet.
  Result<Descriptor> open();
  // The same, but makes a new store first.
  Result<Descriptor> open_to_write();

 private:
  [[nodiscard]] bool is_new() const { return age_ == StoreAge::kMayBeNew && !marked_; }
  SystemResult<bool> has_same_id(const Descriptor& root);
  bool is_copy(const Descriptor& root);

  const std::filesystem::path path_;
  const StoreAge age_;
  std::atomic<bool> marked_;  // Once the marker has been seen, nothing else will do.
  std::mutex& mutex_ = fork_lock();
  std::optional<std::string> witness_;  // What stands for the marker in a copy.
  std::string id_;                      // The first that was seen.
};

}  // namespace tp
