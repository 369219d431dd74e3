#include "common/store/durable_folders.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "common/store/held_folder.hpp"
#include "common/store/keys.hpp"
#include "common/store/posix_access.hpp"

namespace tp {
namespace {

constexpr size_t kMaxOpenFolders = 256;
// Shards share these, which is half of the descriptors that a helper keeps for its files.
constexpr size_t kMaxOpenFoldersOfAll = 512;
constexpr size_t kFewOpenFolders = 8;  // A step's, and its ancestors.

std::atomic<size_t>& stores_with_open_folders() {
  static std::atomic<size_t> count = 0;
  return count;
}

// `folder` ends with a slash.
SystemResult<Descriptor> open_without_links(const Descriptor& base, const std::string& folder) {
  const size_t slash = folder.find('/');
  auto first = Descriptor::open(base.number(), folder.substr(0, slash), O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!first || slash + 1 == folder.size()) return first;
  return open_without_links(*first, folder.substr(slash + 1));
}

SystemResult<Descriptor> open_or_make(const Descriptor& root, const Place& place) {
  const auto& [base, path] = place;
  auto found = open_folder(*base, path);
  if (found || !is_absent(found.error()) || path.empty()) return found;
  std::string folder;
  for (const std::string_view part : split(path, '/')) {
    folder.append(part);
    const SystemResult<mode_t> mode = base == &root ? mode_for_folder(root, folder) : ACCESSPERMS;
    if (!mode) return tl::unexpected(mode.error());
    folder.push_back('/');
    const bool is_new = ::mkdirat(base->number(), folder.c_str(), *mode) == 0;
    if (!is_new && errno != EEXIST) return last_error();
    const mode_t least = is_new && base == &root ? least_mode_of(folder, true) : 0;
    if (least == 0) continue;
    if (const auto made = open_without_links(root, folder)) widen_mode(*made, least);
  }
  return open_folder(*base, path);
}

SystemResult<> sync_ancestors(const Descriptor& folder) {
  const auto parent = open_folder(folder, "..");
  // A folder such as /home may let us pass through it but not open it.
  if (!parent && parent.error() == std::errc::permission_denied) return {};
  if (!parent) return tl::unexpected(parent.error());
  const auto own = identity_of(folder, "");
  const auto parents = identity_of(*parent, "");
  if (!own || !parents) return tl::unexpected(own ? parents.error() : own.error());
  if (*own == *parents) return {};
  return sync_folder(*parent).and_then([&] { return sync_ancestors(*parent); });
}

}  // namespace

DurableFolders::~DurableFolders() {
  if (is_counted_) --stores_with_open_folders();
}

SystemResult<DurableFolders::Folder> DurableFolders::open(const Descriptor& root, const std::string& key) {
  if (Folder known = find(root, key)) return known;
  const SystemResult<Place> place = HeldFolder::locate(root, key);
  if (!place) return tl::unexpected(place.error());
  auto folder = open_or_make(root, *place);
  if (!folder) return tl::unexpected(folder.error());
  // Only now: a parent cannot be removed and made anew while this folder is in it.
  const auto sync_parent = [](const Folder& parent) { return sync_folder(*parent); };
  // The store's root, or a held folder, whose parent may no longer be where its key says.
  const bool is_base = place->path.empty();
  const bool is_in_place = !key.empty() && (!is_base || identity_of(root, key) == identity_of(*folder, ""));
  const auto synced =
      is_in_place ? open(root, folder_of(key)).and_then(sync_parent) : sync_ancestors(*folder);
  // A second sync would prove nothing, so a folder that is still empty is made anew.
  if (!synced && !is_base) ::unlinkat(place->base->number(), place->path.c_str(), AT_REMOVEDIR);
  if (!synced) return tl::unexpected(synced.error());
  return remember(key, std::move(*folder));
}

void DurableFolders::forget(const std::string& key) {
  const std::lock_guard lock(mutex_);
  known_.erase(key);
}

DurableFolders::Folder DurableFolders::find(const Descriptor& root, const std::string& key) {
  Known known;
  {
    const std::lock_guard lock(mutex_);
    if (const auto found = known_.find(key); found != known_.end()) known = found->second;
  }
  if (!known.folder) return nullptr;
  const SystemResult<Place> place = HeldFolder::locate(root, key);
  return place && identity_of(*place->base, place->path) == known.identity ? known.folder : nullptr;
}

SystemResult<DurableFolders::Folder> DurableFolders::remember(const std::string& key, Descriptor folder) {
  const auto identity = identity_of(folder, "");
  if (!identity) return tl::unexpected(identity.error());
  const Known known{std::make_shared<const Descriptor>(std::move(folder)), *identity};
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_counted_, true)) ++stores_with_open_folders();
  const size_t stores = stores_with_open_folders();
  if (known_.size() >= std::clamp(kMaxOpenFoldersOfAll / stores, kFewOpenFolders, kMaxOpenFolders))
    known_.clear();
  known_[key] = known;
  return known.folder;
}

SystemResult<Descriptor> make_durable_folder(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return tl::unexpected(error);
  auto folder = Descriptor::open(AT_FDCWD, path, O_RDONLY | O_DIRECTORY);
  if (auto synced = folder.and_then(sync_ancestors); !synced) return tl::unexpected(synced.error());
  return folder;
}

}  // namespace tp
