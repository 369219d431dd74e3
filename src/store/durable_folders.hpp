// Folders that are known to survive a power cut. Finding one on disk proves nothing, since its maker may have
// died before syncing it, so each process syncs each folder into its parent once.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "store/posix_file.hpp"

namespace tp {

// Thread-safe.
class DurableFolders {
 public:
  using Folder = std::shared_ptr<const Descriptor>;

  explicit DurableFolders(std::filesystem::path root) : root_(std::move(root)) {}

  // Makes the folder at an absolute path if need be, and its ancestors below the root, all durably.
  SystemResult<Folder> open(const std::filesystem::path& path);
  // For a folder that turned out to be gone.
  void forget(const std::filesystem::path& path);

 private:
  struct Known {
    Folder folder;  // While it is open, no other folder can get its inode number.
    dev_t device = 0;
    ino_t inode = 0;
  };

  Folder find(const std::filesystem::path& path);
  SystemResult<Folder> remember(const std::filesystem::path& path, Descriptor folder);

  std::filesystem::path root_;
  std::mutex mutex_;
  std::map<std::string, Known> known_;
};

// Succeeds on file systems that have no such sync, where a change to a folder is durable at once.
SystemResult<> sync_folder(const Descriptor& folder);

}  // namespace tp
