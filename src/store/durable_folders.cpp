#include "store/durable_folders.hpp"

#include <fcntl.h>
#include <sys/stat.h>

namespace tp {
namespace {

constexpr size_t kMaxOpenFolders = 256;

SystemResult<Descriptor> open_or_make(const std::filesystem::path& path, const std::filesystem::path& root) {
  auto found = Descriptor::open(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
  if (found || !is_absent(found.error())) return found;
  std::filesystem::path folder = root;
  for (const std::filesystem::path& part : path.lexically_relative(root)) {
    if (part == "." || part == "..") return found;
    folder /= part;
    if (::mkdir(folder.c_str(), ACCESSPERMS) < 0 && errno != EEXIST) return last_error();
  }
  return Descriptor::open(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
}

}  // namespace

SystemResult<> sync_folder(const Descriptor& folder) {
  if (::fsync(folder.number()) < 0 && errno != EINVAL) return last_error();
  return {};
}

SystemResult<DurableFolders::Folder> DurableFolders::open(const std::filesystem::path& path) {
  if (Folder known = find(path)) return known;
  auto folder = open_or_make(path, root_);
  if (!folder) return tl::unexpected(folder.error());
  // Only now: a parent cannot be removed and made anew while this folder is in it.
  if (path.has_relative_path()) {
    const auto synced =
        open(path.parent_path()).and_then([](const Folder& parent) { return sync_folder(*parent); });
    // A folder above the store, such as /home, may let us pass through it but not open it.
    if (!synced && synced.error() != std::errc::permission_denied) return tl::unexpected(synced.error());
  }
  return remember(path, std::move(*folder));
}

void DurableFolders::forget(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  known_.erase(path);
}

DurableFolders::Folder DurableFolders::find(const std::filesystem::path& path) {
  Known known;
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = known_.find(path); found != known_.end()) known = found->second;
  }
  struct stat status {};
  const bool same = known.folder && ::stat(path.c_str(), &status) == 0 && status.st_dev == known.device &&
                    status.st_ino == known.inode;
  return same ? known.folder : nullptr;
}

SystemResult<DurableFolders::Folder> DurableFolders::remember(const std::filesystem::path& path,
                                                              Descriptor folder) {
  struct stat status {};
  if (::fstat(folder.number(), &status) < 0) return last_error();
  const Known known{std::make_shared<const Descriptor>(std::move(folder)), status.st_dev, status.st_ino};
  const std::lock_guard lock(mutex_);
  if (known_.size() >= kMaxOpenFolders) known_.clear();
  known_[path] = known;
  return known.folder;
}

}  // namespace tp
