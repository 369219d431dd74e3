#include "operator/local/hand_back.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/store/posix_folder.hpp"
#include "common/store/store_root.hpp"

namespace tp::local {

// By descriptors, since the owner could swap a name for a link to any file.
Result<> hand_back(const std::filesystem::path& folder) {
  struct stat owner {};
  auto top = Descriptor::open(AT_FDCWD, folder, O_PATH);
  if (::geteuid() != 0 || !top || ::fstat(top->number(), &owner) != 0 || owner.st_uid == 0) return {};
  std::vector<std::pair<std::shared_ptr<Descriptor>, std::string>> due{
      {std::make_shared<Descriptor>(std::move(*top)), "."}};
  std::error_code error;
  while (!due.empty() && !error) {
    const auto [holder, name] = std::move(due.back());
    due.pop_back();
    auto entry = Descriptor::open(holder->number(), name, O_PATH | O_NOFOLLOW);
    struct stat opened {};
    struct stat status {};  // By name, so that its count of links includes this one.
    if (!entry || ::fstat(entry->number(), &opened) != 0 ||
        ::fstatat(holder->number(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 ||
        opened.st_dev != status.st_dev || opened.st_ino != status.st_ino || identity_of(*entry, kStoreMarker))
      continue;
    if (status.st_uid == 0 && (S_ISDIR(status.st_mode) || status.st_nlink == 1) &&
        ::fchownat(entry->number(), "", owner.st_uid, owner.st_gid, AT_EMPTY_PATH) != 0)
      error.assign(errno, std::generic_category());
    if (error || !S_ISDIR(status.st_mode)) continue;
    const auto parent = std::make_shared<Descriptor>(std::move(*entry));
    for (std::filesystem::directory_iterator child(fmt::format("/proc/self/fd/{}", parent->number()), error),
         end;
         !error && child != end; child.increment(error))
      due.emplace_back(parent, child->path().filename());
  }
  if (!error) return {};
  return fail(Code::kUnavailable, "cannot give the files in {} to its owner: {}", folder.string(),
              error.message());
}

}  // namespace tp::local
