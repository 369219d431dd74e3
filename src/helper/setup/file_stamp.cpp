#include "helper/setup/file_stamp.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

namespace tp {
namespace {

// These may number a file anew once the kernel has forgotten it.
bool has_lasting_inodes(uint32_t file_system) {
  constexpr std::array<uint32_t, 5> kRenumbering{FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,
                                                 V9FS_MAGIC, OVERLAYFS_SUPER_MAGIC};
  return std::ranges::count(kRenumbering, file_system) == 0;
}

}  // namespace

Result<FileStamp> stamp_of(const std::filesystem::path& file) {
  const auto failure = [&] {
    const int number = errno;
    return fail(number == ENOENT ? Code::kNotFound : Code::kUnavailable, "cannot look at {}: {}",
                file.string(), std::generic_category().message(number));
  };
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), AT_STATX_FORCE_SYNC, STATX_INO | STATX_BTIME, &status) != 0)
    return failure();
  if ((status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec > 0)
    return FileStamp{status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec, 0};
  struct statfs system {};
  if (::statfs(file.c_str(), &system) != 0) return failure();
  return FileStamp{0, has_lasting_inodes(static_cast<uint32_t>(system.f_type)) ? status.stx_ino : 0};
}

}  // namespace tp
