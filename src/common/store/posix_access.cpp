#include "common/store/posix_access.hpp"

#include <fcntl.h>
#include <sys/acl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/store/keys.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

constexpr mode_t kUnfinishedMode = S_ISVTX | S_IRWXU;

SystemResult<> set_access_list(const Descriptor& folder, acl_type_t type, const std::string& text) {
  const std::unique_ptr<std::remove_pointer_t<acl_t>, int (*)(void*)> list(acl_from_text(text.c_str()),
                                                                           acl_free);
  if (!list) return last_error();
  // libacl sets a default list only by a path.
  const std::string path = fmt::format("/proc/self/fd/{}", folder.number());
  return outcome_of(acl_set_file(path.c_str(), type, list.get()));
}

// Zero if it cannot be told.
mode_t mode_of(const Descriptor& root, const std::string& folder) {
  struct stat status {};
  return ::fstatat(root.number(), folder.c_str(), &status, 0) == 0 ? status.st_mode : 0;
}

}  // namespace

SystemResult<bool> is_marked_private(const Descriptor& root, const std::string& folder) {
  // NFS remembers that a name was absent until its folder is opened.
  const auto found = open_folder(root, "")
                         .and_then([](const Descriptor& top) { return open_folder(top, kPrivateMarks); })
                         .and_then([&](const Descriptor& marks) { return identity_of(marks, folder); });
  if (!found && !is_absent(found.error())) return tl::unexpected(found.error());
  return found.has_value();
}

SystemResult<mode_t> mode_for_folder(const Descriptor& root, const std::string& folder) {
  if (is_for_helpers_only(folder_of(folder)) && folder_of(folder) == top_folder(folder)) {
    // A group that may write there, as the accounts of two pools do, could put its own folder in this one's
    // place.
    const bool is_shared = (mode_of(root, folder_of(folder)) & (S_IWGRP | S_ISVTX)) == S_IWGRP;
    return is_shared ? S_IRWXU | S_IRWXG : S_IRWXU;
  }
  if (folder.starts_with('.') || folder != top_folder(folder)) return ACCESSPERMS;
  return is_marked_private(root, folder).map([](bool is_private) -> mode_t {
    return is_private ? kUnfinishedMode : ACCESSPERMS;
  });
}

bool is_shut_out(const Descriptor& root, const std::string& key) {
  const std::string folder = top_folder(key);
  return !key.empty() && !key.starts_with('.') && !open_folder(root, folder) &&
         is_marked_private(root, folder).value_or(true);
}

bool awaits_its_readers(const Descriptor& root, const std::string& folder) {
  return (mode_of(root, folder) & (S_ISVTX | ACCESSPERMS)) == kUnfinishedMode;
}

bool admits_anyone(const Descriptor& root, const std::string& folder) {
  return (mode_of(root, folder) & (S_IRWXG | S_IRWXO)) != 0;
}

SystemResult<> admit_only(const Descriptor& root, const std::string& folder, const Admitted& admitted) {
  const auto opened = open_folder(root, folder);
  if (!opened) return tl::unexpected(opened.error());
  struct stat status {};
  if (::fstat(opened->number(), &status) < 0) return last_error();
  std::string named;
  for (const uid_t user : admitted.users) named += user == status.st_uid ? "" : fmt::format(",u:{}:rx", user);
  for (const gid_t group : admitted.groups) named += fmt::format(",g:{}:rx", group);
  const std::string list = fmt::format("u::rwx,g::{0},o::{0}{1}{2}", admitted.everyone ? "rx" : "-", named,
                                       named.empty() ? "" : ",m::rx");
  SystemResult<> set = set_access_list(*opened, ACL_TYPE_ACCESS, list).and_then([&] {
    return set_access_list(*opened, ACL_TYPE_DEFAULT, "u::rwx,g::rx,o::rx");
  });
  if (!set) {
    const mode_t others = admitted.everyone ? S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH : 0;
    if (::fchmod(opened->number(), (status.st_mode & S_ISGID) | S_IRWXU | others) < 0) return last_error();
    if (admitted.everyone || named.empty()) set = {};
  } else if ((status.st_mode & S_ISVTX) != 0) {
    if (::fstat(opened->number(), &status) < 0 ||
        ::fchmod(opened->number(), status.st_mode & (S_ISGID | ACCESSPERMS)) < 0)
      return last_error();
  }
  return sync_folder(*opened).and_then([&] { return set; });
}

// A new folder inside it shows what the umask, or an inherited default list, makes of a mode.
SystemResult<> give_usual_mode(const Descriptor& root, const std::string& folder) {
  const auto opened = open_folder(root, folder);
  if (!opened) return tl::unexpected(opened.error());
  const std::string sample = ".mode-" + random_name();
  if (::mkdirat(opened->number(), sample.c_str(), ACCESSPERMS) < 0) return last_error();
  const mode_t mode = mode_of(*opened, sample) & (S_ISGID | ACCESSPERMS);
  if (mode == 0 || ::unlinkat(opened->number(), sample.c_str(), AT_REMOVEDIR) < 0 ||
      ::fchmod(opened->number(), mode) < 0)
    return last_error();
  return sync_folder(*opened);
}

AsStoreOwner::AsStoreOwner(const Descriptor& root, std::string folder) {
  struct stat marker {};
  if (::geteuid() != 0) return;
  // A store that is being made, or whose marker root has made by hand, is for whoever has its folder.
  if (::fstatat(root.number(), kStoreMarker, &marker, 0) < 0 && errno != ENOENT) return;
  if (marker.st_uid == 0 && ::fstat(root.number(), &marker) < 0) return;
  if (marker.st_uid == 0) return;
  struct stat nearest {};
  while (!folder.empty() && ::fstatat(root.number(), folder.c_str(), &nearest, 0) < 0)
    folder = folder_of(folder);
  if (folder.empty() && ::fstat(root.number(), &nearest) < 0) return;
  acts_ = nearest.st_uid == marker.st_uid;
  if (!acts_) return;
  ::setfsgid(marker.st_gid);
  ::setfsuid(marker.st_uid);
}

AsStoreOwner::~AsStoreOwner() {
  if (!acts_) return;
  ::setfsuid(::geteuid());
  ::setfsgid(::getegid());
}

}  // namespace tp
