// Private folders in a folder store. All that decides who reads a simulation is its own folder's access list.
#pragma once

#include <set>

#include "common/store/posix_folder.hpp"

namespace tp {

// In the root, a folder of marks that names the private folders. It is apart from them, so that one which is
// made again is private too.
constexpr const char* kPrivateMarks = ".private";

// Besides the folder's owner, and root.
struct Admitted {
  std::set<uid_t> users;
  std::set<gid_t> groups;
  bool everyone = false;
};

inline std::string top_folder(const std::string& key) { return key.substr(0, key.find('/')); }
inline std::string private_mark(const std::string& folder) {
  return fmt::format("{}/{}", kPrivateMarks, folder);
}

// These may get any user's blocks or declarations.
inline bool is_for_helpers_only(const std::string& key) {
  return top_folder(key) == ".removed" || top_folder(key) == ".ledgers";
}

// The store's own files, such as its marker and users' quotas, are for all who can enter it.
inline mode_t least_mode_of(const std::string& key, bool is_folder = false) {
  return !key.starts_with('.') || is_for_helpers_only(key) ? 0 : is_folder ? 0555 : 0444;
}

SystemResult<bool> is_marked_private(const Descriptor& root, const std::string& folder);
// What to make a folder with. A private one admits nobody at first.
SystemResult<mode_t> mode_for_folder(const Descriptor& root, const std::string& folder);
// True if the key is in a private folder that this process may not enter.
bool is_shut_out(const Descriptor& root, const std::string& key);
// True from the making of a private folder until admit_only().
bool awaits_its_readers(const Descriptor& root, const std::string& folder);
// False too if the folder is absent.
bool admits_anyone(const Descriptor& root, const std::string& folder);

// Lets just these read the folder and all that is made in it, whatever its maker's umask. Durable. If the
// file system refuses the list, the folder admits everyone or nobody.
SystemResult<> admit_only(const Descriptor& root, const std::string& folder, const Admitted& admitted);

// The mode that it would have been made with, but for a mark. Durable.
SystemResult<> give_usual_mode(const Descriptor& root, const std::string& folder);

// While it lasts, a thread of root's makes files as the account that made the store, if that also owns what
// there is of `folder`. Helpers could otherwise not use what an operator's command has written.
class AsStoreOwner {
 public:
  AsStoreOwner(const Descriptor& root, std::string folder);
  ~AsStoreOwner();
  AsStoreOwner(const AsStoreOwner&) = delete;
  AsStoreOwner& operator=(const AsStoreOwner&) = delete;

 private:
  bool acts_ = false;
};

}  // namespace tp
