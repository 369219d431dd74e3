#include "common/store/store_clock.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "common/store/store_root.hpp"

namespace tp {
namespace {

bool is_local(uint32_t file_system) {
  constexpr uint32_t kZfs = 0x2fc12fc1;
  constexpr uint32_t kBcachefs = 0xca451a4e;
  constexpr std::array<uint32_t, 9> kLocal{
      EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,     F2FS_SUPER_MAGIC,
      TMPFS_MAGIC,      RAMFS_MAGIC,     OVERLAYFS_SUPER_MAGIC, kZfs,
      kBcachefs};
  return std::ranges::count(kLocal, file_system) > 0;
}

int64_t own_seconds() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

}  // namespace

// An NFS server dates a folder that is touched by its own clock. That takes no room. A local disk, Lustre and
// others take the date from this machine, so there it counts only if it is seen to be another clock's.
Result<StoreClock> read_store_clock(Store& store) {
  Store& part = *store.parts().front();
  const Result<StoreRoot*> root = part.root();
  if (root == nullptr)
    return part.server_unix_ms().map([](std::optional<int64_t> unix_ms) { return StoreClock{unix_ms}; });
  const Result<Descriptor> folder = root.and_then(&StoreRoot::open);
  if (!folder) return fail(folder.error());
  struct stat status {};
  struct statfs system {};
  const int64_t before = own_seconds();
  const auto dated = outcome_of(::utimensat(folder->number(), ".", nullptr, 0))
                         .and_then([&] { return outcome_of(::fstat(folder->number(), &status)); })
                         .and_then([&] { return outcome_of(::fstatfs(folder->number(), &system)); });
  if (!dated) {
    return fail(Code::kUnavailable, "cannot read the clock of {}: {}", (*root)->path().string(),
                dated.error().message());
  }
  const auto type = static_cast<uint32_t>(system.f_type);
  const int64_t date = status.st_ctim.tv_sec;
  const bool may_be_own = type != NFS_SUPER_MAGIC && date >= before - 1 && date <= own_seconds() + 1;
  return StoreClock{may_be_own ? std::nullopt : std::optional(date * 1000), !is_local(type)};
}

}  // namespace tp
