#include "common/pool/private_file.hpp"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <memory>

namespace tp {
namespace {

constexpr size_t kMaxSmallFileBytes = size_t{1} << 20;

using Stream = std::unique_ptr<FILE, int (*)(FILE*)>;

std::string last_error() { return std::generic_category().message(errno); }

bool sync_folder(const std::filesystem::path& folder) {
  const Stream stream(std::fopen(folder.c_str(), "re"), std::fclose);
  return stream && fsync(fileno(stream.get())) == 0;
}

bool copy_access(const std::filesystem::path& from, int to) {
  constexpr const char* kAccessList = "system.posix_acl_access";
  struct stat old {};
  if (lstat(from.c_str(), &old) != 0) return false;
  if (!S_ISREG(old.st_mode)) {
    errno = EINVAL;
    return false;
  }
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = lgetxattr(from.c_str(), kAccessList, list.data(), list.size());
  const auto has_none = [] { return errno == ENODATA || errno == ENOTSUP; };
  // The new file may have inherited a list from its folder.
  const bool listed = size >= 0 ? fsetxattr(to, kAccessList, list.data(), static_cast<size_t>(size), 0) == 0
                                : has_none() && (fremovexattr(to, kAccessList) == 0 || has_none());
  return listed && fchown(to, old.st_uid, old.st_gid) == 0 && fchmod(to, old.st_mode & ACCESSPERMS) == 0;
}

Result<> replace(const std::filesystem::path& file, std::string_view contents, bool keeps_access) {
  const std::filesystem::path folder = file.has_parent_path() ? file.parent_path() : ".";
  std::string temporary = folder / ("." + file.filename().string() + ".XXXXXX");
  const int descriptor = mkostemp(temporary.data(), O_CLOEXEC);
  if (descriptor < 0) return fail(Code::kUnavailable, "cannot write {}: {}", file.string(), last_error());
  const Stream stream(fdopen(descriptor, "w"), std::fclose);
  if (keeps_access && !copy_access(file, descriptor)) {
    const std::string why = last_error();
    unlink(temporary.c_str());
    return fail(Code::kDenied, "cannot keep the owner and mode of {}, so it is unchanged: {}", file.string(),
                why);
  }
  if (stream && std::fwrite(contents.data(), 1, contents.size(), stream.get()) == contents.size() &&
      std::fflush(stream.get()) == 0 && fsync(descriptor) == 0 &&
      std::rename(temporary.c_str(), file.c_str()) == 0 && sync_folder(folder)) {
    return {};
  }
  const std::string why = last_error();
  unlink(temporary.c_str());
  return fail(Code::kUnavailable, "cannot write {}: {}", file.string(), why);
}

}  // namespace

Result<> write_private_file(const std::filesystem::path& file, std::string_view contents) {
  return replace(file, contents, false);
}

Result<> rewrite_file(const std::filesystem::path& file, std::string_view contents) {
  return replace(file, contents, true);
}

Result<> make_private_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (!error) std::filesystem::permissions(folder, std::filesystem::perms::owner_all, error);
  if (error)
    return fail(Code::kInvalid, "cannot make the private folder {}: {}", folder.string(), error.message());
  return {};
}

Result<std::string> read_small_file(const std::filesystem::path& file) {
  const Stream stream(std::fopen(file.c_str(), "re"), std::fclose);
  if (!stream) {
    const Code code = errno == ENOENT ? Code::kNotFound : Code::kInvalid;
    return fail(code, "cannot read {}: {}", file.string(), last_error());
  }
  std::string contents;
  std::array<char, 4096> piece{};
  while (const size_t size = std::fread(piece.data(), 1, piece.size(), stream.get())) {
    contents.append(piece.data(), size);
    if (contents.size() > kMaxSmallFileBytes)
      return fail(Code::kInvalid, "{} is larger than 1 MiB", file.string());
  }
  if (std::ferror(stream.get()) != 0)
    return fail(Code::kInvalid, "cannot read {}: {}", file.string(), last_error());
  return contents;
}

}  // namespace tp
