// Folders that are known to survive a power cut. Finding one on disk proves nothing, since its maker may have
// died before syncing it, so each process syncs each folder into its parent once.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "common/store/posix_folder.hpp"

namespace tp {

// Those of one store. Thread-safe.
class DurableFolders {
 public:
  using Folder = std::shared_ptr<const Descriptor>;

  ~DurableFolders();

  // Makes the folder `key` in `root` if need be, with its ancestors, all durably. "" is the root itself.
  SystemResult<Folder> open(const Descriptor& root, const std::string& key);
  // For a folder that turned out to be gone.
  void forget(const std::string& key);

 private:
  struct Known {
    Folder folder;  // While it is open, no other folder can get its inode number.
    FileIdentity identity;
  };

  Folder find(const Descriptor& root, const std::string& key);
  SystemResult<Folder> remember(const std::string& key, Descriptor folder);

  std::mutex mutex_;
  std::map<std::string, Known> known_;
  bool is_counted_ = false;  // Among the stores that share the process's descriptors.
};

// Opens a folder by its path. Makes it if need be, with its ancestors, all durably.
SystemResult<Descriptor> make_durable_folder(const std::filesystem::path& path);

}  // namespace tp
