#include "results/export/output.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/parallel.hpp"
#include "common/store/durable_folders.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSyncThreads = 16;  // Syncs at the same time share the file system's commits.

tl::unexpected<Error> cannot_write(const fs::path& path,
                                   std::error_code error = {errno, std::generic_category()}) {
  return fail(Code::kUnavailable, "cannot write {}: {}", path.string(), error.message());
}

// Whoever creates it may write to its folder. No user's name becomes a file name with a leading dot.
constexpr const char* kClaim = ".tidepool-writing";

bool is_named(std::FILE* file, const fs::path& path) {
  struct stat opened {};
  struct stat named {};
  return ::fstat(fileno(file), &opened) == 0 && ::stat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

// FAT and many FUSE mounts have no links. There an empty file holds the name for a moment.
bool name_without_replacing(const fs::path& from, const fs::path& to) {
  if (::linkat(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), 0) == 0) return true;
  std::FILE* empty = std::fopen(to.c_str(), "wbx");
  if (empty == nullptr) return false;
  if (std::fclose(empty) == 0 && std::rename(from.c_str(), to.c_str()) == 0) return true;
  const int cause = errno;
  ::unlink(to.c_str());
  errno = cause;
  return false;
}

tl::unexpected<Error> taken(const fs::path& folder) {
  return fail(Code::kInvalid, "{} already holds files: remove it, or name another folder", folder.string());
}

Result<> check_holds_only_claim(const fs::path& folder) {
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    if (entry->path().filename() != kClaim) return taken(folder);
  }
  return error ? cannot_write(folder, error) : Result<>();
}

}  // namespace

std::string file_name_for(std::string_view text) {
  std::string name;
  for (const unsigned char c : text) {
    const bool special = c < ' ' || c == '%' || c == '/' || c == '\\' || (c == '.' && name.empty());
    name += special ? fmt::format("%{:02X}", c) : std::string(1, static_cast<char>(c));
  }
  return name;
}

Result<> fill_new_folder(const fs::path& folder, const std::function<Result<>()>& fill) {
  std::error_code error;
  const bool made = fs::create_directories(folder, error);
  if (error) return cannot_write(folder, error);
  if (const auto durable = make_durable_folder(folder); !durable)
    return cannot_write(folder, durable.error());
  const fs::path path = folder / kClaim;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> claim(std::fopen(path.c_str(), "wbx"), std::fclose);
  if (!claim && errno != EEXIST) return cannot_write(folder);
  if (!claim) {
    return fail(Code::kInvalid,
                "{} already holds files, of another command that is running or was interrupted",
                folder.string());
  }
  const Result<> empty = check_holds_only_claim(folder);
  Result<> done = empty.and_then(fill).and_then([&] { return sync_tree(folder); });
  if (!is_named(claim.get(), path)) {  // What is there now lacks files, and may be another's.
    return fail(Code::kUnavailable, "{} was removed while it was being written", folder.string());
  }
  claim.reset();  // NFS does not remove an open file.
  if (!done && empty && made) {
    for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
      if (entry->path() != path) fs::remove_all(entry->path(), error);
    }
  }
  fs::remove(path, error);
  if (!done && made) fs::remove(folder, error);  // Only if it is still empty.
  return done;
}

Result<> fill_new_file(const fs::path& file, const std::function<Result<>(const std::string&)>& fill) {
  std::error_code error;
  if (!file.has_filename() || fs::exists(fs::symlink_status(file, error)))
    return fail(Code::kInvalid, "{} exists or is a folder: remove it, or name another file", file.string());
  const auto folder = make_durable_folder(file.has_parent_path() ? file.parent_path() : ".");
  if (!folder) return cannot_write(file, folder.error());
  const fs::path path = file.string() + kClaim;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> claim(std::fopen(path.c_str(), "wbx"), std::fclose);
  if (!claim && errno != EEXIST) return cannot_write(file);
  if (!claim) {
    return fail(Code::kInvalid, "{} is from another command that is running or was interrupted",
                path.string());
  }
  Result<> done = fill(fmt::format("/proc/self/fd/{}", fileno(claim.get())));
  if (done && ::fsync(fileno(claim.get())) != 0) done = cannot_write(file);
  if (!is_named(claim.get(), path))
    return fail(Code::kUnavailable, "{} was removed while it was being written", path.string());
  claim.reset();
  if (done && !name_without_replacing(path, file)) done = cannot_write(file);
  fs::remove(path, error);
  return done.and_then([&] {
    const auto synced = sync_folder(*folder);
    return synced ? Result<>() : cannot_write(file, synced.error());
  });
}

Result<> sync_tree(const fs::path& folder) {
  std::vector<std::string> paths{folder};
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error))
    paths.push_back(entry->path());
  if (error) return cannot_write(folder, error);
  return for_each_in_parallel(paths.size(), kSyncThreads, [&](size_t item) {
    const auto synced = Descriptor::open(AT_FDCWD, paths[item], O_RDONLY).and_then(sync_folder);
    return synced ? Result<>() : cannot_write(paths[item], synced.error());
  });
}

Result<OutputFile> OutputFile::create(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  if (error) return cannot_write(path, error);
  std::FILE* file = std::fopen(path.c_str(), "wbx");
  if (file == nullptr) return cannot_write(path);
  return OutputFile(path, file);
}

Result<> OutputFile::append(ByteSpan bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), bytes.size(), 1, file_.get()) != 1)
    return cannot_write(path_);
  position_ += bytes.size();
  return {};
}

Result<> OutputFile::write_at(uint64_t offset, ByteSpan bytes) {
  if (offset != position_ && fseeko(file_.get(), static_cast<off_t>(offset), SEEK_SET) != 0)
    return cannot_write(path_);
  position_ = offset;
  return append(bytes);
}

Result<> OutputFile::close() {
  if (std::fclose(file_.release()) != 0) return cannot_write(path_);
  return {};
}

Result<> write_new_file(const fs::path& path, std::initializer_list<ByteSpan> pieces) {
  Result<OutputFile> file = OutputFile::create(path);
  if (!file) return fail(file.error());
  for (const ByteSpan piece : pieces) {
    if (Result<> done = file->append(piece); !done) return done;
  }
  return file->close();
}

}  // namespace tp
