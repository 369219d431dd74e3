#include "operator/local/moved_pool.hpp"

#include <sys/stat.h>

#include "common/pool/folder_lock.hpp"
#include "helper/setup/folder_place.hpp"
#include "helper/setup/helper_folder.hpp"
#include "helper/setup/store_counter.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

// A note that cannot be read is for its helper to report.
bool has_moved(const fs::path& home) {
  const FolderState state = inspect_helper_folder(home);
  return !state.pid && !state.disposable() && find_former_place(home).value_or(std::nullopt);
}

// A link or a mount in the pool's folder may lead to the store of the first pool.
bool is_inside(const std::string& store, const fs::path& root) {
  std::error_code unknown;
  const fs::path way = fs::canonical(store, unknown).lexically_relative(fs::canonical(root, unknown));
  struct stat inner {};
  struct stat outer {};
  return !way.empty() && *way.begin() != ".." && ::stat(store.c_str(), &inner) == 0 &&
         ::stat(root.c_str(), &outer) == 0 && inner.st_dev == outer.st_dev;
}

}  // namespace

Result<> check_has_not_moved(const PoolFolder& folder) {
  const std::vector<fs::path> homes = folder.helper_folders();
  const auto can_vouch = [](const fs::path& home) {
    return !has_moved(home) && !inspect_helper_folder(home).disposable() &&
           !read_place(home).value_or(FolderPlace()).generations.empty();
  };
  if (std::ranges::none_of(homes, has_moved) || std::ranges::any_of(homes, can_vouch)) return {};
  const Result<PoolFile> pool = read_pool_file(folder.pool_file());
  if (!pool) return fail(pool.error());
  if (!is_inside(pool->store, folder.root())) {
    return fail(Code::kConflict,
                "{0} was moved or copied before its helpers had drained, and the first pool may still serve "
                "their runs in {1}. If that is gone for good, run `tidepool take-over {0}`",
                folder.root().string(), pool->store);
  }
  return take_over_store(*pool, {})
      .and_then([&](bool /*has_put_marker*/) { return let_moved_folders_in(folder); })
      .map([](const std::vector<std::string>& /*names*/) {});
}

Result<std::vector<std::string>> let_moved_folders_in(const PoolFolder& folder) {
  std::vector<std::string> names;
  for (const fs::path& home : folder.helper_folders()) {
    if (!has_moved(home)) continue;
    if (const Result<> noted = accept_new_place(home, {}); !noted) return fail(noted.error());
    names.push_back(home.filename());
  }
  return names;
}

}  // namespace tp::local
