#include "store/posix_store.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>

#include "store/durable_folders.hpp"
#include "store/keys.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

// A write starts again when its folder, or its temporary file, is cleared away under it.
constexpr int kMaxWriteAttempts = 16;

// An empty file that tells the store from a bare mount point.
constexpr std::string_view kMarker = ".tidepool-store";

using Found = SystemResult<Descriptor>;

enum class IfPresent : uint8_t { kReplace, kKeep };

// True if `name` is now the temporary file.
SystemResult<bool> link_exclusively(int folder, const std::string& temporary, const std::string& name) {
  if (::linkat(folder, temporary.c_str(), folder, name.c_str(), 0) == 0) return true;
  if (errno != EEXIST) return last_error();
  // NFS repeats a request whose reply was lost, so the winner too can get EEXIST.
  struct stat status {};
  return ::fstatat(folder, temporary.c_str(), &status, 0) == 0 && status.st_nlink > 1;
}

SystemResult<> write_temporary(int folder, const std::string& name, const Buffers& contents) {
  const auto file = Descriptor::open(folder, name, O_WRONLY | O_CREAT | O_EXCL);
  if (!file) return tl::unexpected(file.error());
  return write_durably(*file, contents);
}

// A file gets its name only once its bytes are synced, so syncing a folder makes all that it shows durable.
SystemResult<bool> write_file(const Descriptor& folder, const std::string& name, const Buffers& contents,
                              IfPresent if_present) {
  const int at = folder.number();
  const std::string temporary = ".tmp-" + random_name();
  const auto named = write_temporary(at, temporary, contents).and_then([&] {
    if (if_present == IfPresent::kKeep) return link_exclusively(at, temporary, name);
    return outcome_of(::renameat(at, temporary.c_str(), at, name.c_str())).map([] { return true; });
  });
  if (!named || if_present == IfPresent::kKeep) ::unlinkat(at, temporary.c_str(), 0);
  return named.and_then([&](bool ours) { return sync_folder(folder).map([&] { return ours; }); });
}

SystemResult<std::vector<StoreEntry>> read_folder(const Descriptor& opened) {
  const int own = ::fcntl(opened.number(), F_DUPFD_CLOEXEC, 0);
  if (own < 0) return last_error();
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(::fdopendir(own), ::closedir);
  if (!folder) {
    const auto error = last_error();
    ::close(own);
    return error;
  }
  std::vector<StoreEntry> entries;
  while (true) {
    errno = 0;
    const dirent* entry =
        ::readdir(folder.get());  // NOLINT(concurrency-mt-unsafe): the stream is ours alone.
    if (entry == nullptr && errno != 0) return last_error();
    if (entry == nullptr) return entries;
    const std::string name = entry->d_name;
    if (name == "." || name == ".." || name == kMarker) continue;
    struct stat status {};
    const auto found = outcome_of(::fstatat(::dirfd(folder.get()), name.c_str(), &status, 0));
    if (!found && !is_absent(found.error())) return tl::unexpected(found.error());
    const bool is_folder = S_ISDIR(status.st_mode);
    if (found) entries.push_back({name, is_folder ? 0 : static_cast<uint64_t>(status.st_size), is_folder});
  }
}

tl::unexpected<Error> failure(std::string_view action, const fs::path& path, std::error_code error) {
  return fail(Code::kUnavailable, "cannot {} {}: {}", action, path.string(), error.message());
}

class PosixStore final : public Store {
 public:
  PosixStore(fs::path root, StoreAge age)
      : root_(std::move(root)),
        marker_(root_ / kMarker),
        may_be_new_(age == StoreAge::kMayBeNew),
        root_seen_(age == StoreAge::kMustExist || ::access(marker_.c_str(), F_OK) == 0),
        folders_(root_) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return write(key, contents, IfPresent::kReplace).map([](bool) {});
  }

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return write(key, contents, IfPresent::kKeep);
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    const fs::path path = path_of(key);
    const auto file = find(key, O_RDONLY);
    if (!file) return fail(file.error());
    auto bytes = *file ? read_range(**file, offset, size) : tl::unexpected(file->error());
    if (bytes) return std::move(*bytes);
    if (!is_absent(bytes.error())) return failure("read", path, bytes.error());
    return fail(Code::kNotFound, "{} does not exist", path.string());
  }

  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return fail(valid.error());
    const auto opened = find(folder, O_RDONLY | O_DIRECTORY);
    if (!opened) return fail(opened.error());
    auto entries = *opened ? read_folder(**opened) : tl::unexpected(opened->error());
    if (!entries && is_absent(entries.error())) return std::vector<StoreEntry>();
    if (!entries) return failure("list", path_of(folder), entries.error());
    tidy_listing(*entries);
    return std::move(*entries);
  }

  Result<> remove(const std::string& key) override {
    if (auto valid = check_key(key); !valid) return valid;
    auto removed = outcome_of(::remove(path_of(key).c_str()));
    for (int attempt = 1; !removed && is_absent(removed.error()); ++attempt) {
      const Result<Found> found = find_in_root(key, O_PATH);
      if (!found) return fail(found.error());
      if (!*found) break;
      if (attempt == kMaxWriteAttempts) return away(removed.error());
      removed = outcome_of(::remove(path_of(key).c_str()));
    }
    if (!removed && !is_absent(removed.error()) && removed.error() != std::errc::directory_not_empty) {
      return failure("remove", path_of(key), removed.error());
    }
    // As in an object store, a folder lasts only as long as it has files.
    std::string folder = folder_of(key);
    while (!folder.empty() && ::rmdir(path_of(folder).c_str()) == 0) folder = folder_of(folder);
    return {};
  }

  Result<> sync(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return valid;
    const fs::path path = path_of(folder);
    const auto found = find(folder, O_RDONLY | O_DIRECTORY);
    if (!found) return fail(found.error());
    if (!*found && is_absent(found->error())) return {};
    const auto synced = folders_.open(path).and_then([](const auto& opened) { return sync_folder(*opened); });
    if (synced) return {};
    if (!is_absent(synced.error())) return failure("sync", path, synced.error());
    // It was emptied meanwhile, unless the store was away for a moment.
    if (const auto still = found->and_then(sync_folder); !still) return failure("sync", path, still.error());
    return check_root();
  }

 private:
  [[nodiscard]] fs::path path_of(const std::string& key) const { return key.empty() ? root_ : root_ / key; }

  // Opens a file or folder. An absence counts only if it is seen from the very folder that has the marker,
  // since the store may have been away for just a moment.
  Result<Found> find(const std::string& key, int flags) {
    const fs::path path = path_of(key);
    auto found = Descriptor::open(AT_FDCWD, path, flags);
    if (found || !is_absent(found.error())) return Result<Found>(tl::in_place, std::move(found));
    // NFS remembers that a name was absent until it next checks the folder, which opening the folder makes it
    // do.
    fs::path folder = path.parent_path();
    while (folder.has_relative_path() && !Descriptor::open(AT_FDCWD, folder, O_RDONLY | O_DIRECTORY))
      folder = folder.parent_path();
    return find_in_root(key, flags);
  }

  Result<Found> find_in_root(const std::string& key, int flags) {
    const bool was_there = root_seen_;
    const auto root = Descriptor::open(AT_FDCWD, root_, O_PATH | O_DIRECTORY);
    if (!root && (was_there || !may_be_new_)) return away(root.error());
    if (!root) return Result<Found>(tl::in_place, tl::unexpected(root.error()));
    const auto marked = outcome_of(::faccessat(root->number(), std::string(kMarker).c_str(), F_OK, 0));
    if (!marked && was_there) return away(marked.error());
    if (marked) root_seen_ = true;
    return Result<Found>(tl::in_place, Descriptor::open(root->number(), key.empty() ? "." : key, flags));
  }

  // False if the folder has gone, or was made in a bare mount point while the store was away.
  Result<bool> is_in_store(const Descriptor& folder, const std::string& key) {
    return find_in_root(key, O_PATH).map([&](const Found& found) {
      struct stat ours {};
      struct stat stores {};
      return found && ::fstat(folder.number(), &ours) == 0 && ::fstat(found->number(), &stores) == 0 &&
             ours.st_dev == stores.st_dev && ours.st_ino == stores.st_ino;
    });
  }

  [[nodiscard]] tl::unexpected<Error> away(std::error_code why) const {
    return fail(Code::kUnavailable, "cannot reach the store at {}: {}: {}; is it mounted?", root_.string(),
                kMarker, why.message());
  }

  // A root that was there and is gone has been moved or unmounted. That is an outage, not an empty store, and
  // files written to a new folder in its place would be lost when it comes back.
  Result<> check_root() {
    const bool was_there = root_seen_;
    const auto found = outcome_of(::access(marker_.c_str(), F_OK));
    if (found) root_seen_ = true;
    if (found || !was_there) return {};
    return away(found.error());
  }

  Result<> make_root() {
    std::error_code error;
    fs::create_directories(root_, error);
    if (error) return failure("make", root_, error);
    const auto marked = folders_.open(root_).and_then(
        [](const auto& root) { return write_file(*root, std::string(kMarker), {}, IfPresent::kKeep); });
    if (!marked) return failure("write", marker_, marked.error());
    root_seen_ = true;
    return {};
  }

  Result<bool> write(const std::string& key, const Buffers& contents, IfPresent if_present) {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    if (auto made = root_seen_ ? Result<>() : make_root(); !made) return fail(made.error());
    const fs::path path = path_of(key);
    for (int attempt = 1;; ++attempt) {
      if (auto there = check_root(); !there) return fail(there.error());
      const auto folder = folders_.open(path.parent_path());
      auto written = folder.and_then(
          [&](const auto& opened) { return write_file(*opened, path.filename(), contents, if_present); });
      if (written) {
        const Result<bool> kept = is_in_store(**folder, folder_of(key));
        if (!kept) return fail(kept.error());
        if (*kept) return *written;
        written = tl::unexpected(std::make_error_code(std::errc::no_such_file_or_directory));
      }
      const bool is_gone = is_absent(written.error()) || written.error().value() == ESTALE;
      if (!is_gone || attempt == kMaxWriteAttempts) {
        return failure("write", path, written.error());
      }
      folders_.forget(path.parent_path());
    }
  }

  fs::path root_;
  fs::path marker_;
  bool may_be_new_;
  std::atomic<bool> root_seen_;
  DurableFolders folders_;
};

}  // namespace

Result<std::unique_ptr<Store>> open_posix_store(const std::string& folder, StoreAge age) {
  if (folder.empty()) return fail(Code::kInvalid, "the location of the store is empty");
  std::error_code error;
  fs::path root = fs::absolute(folder, error);
  if (!error) root = fs::weakly_canonical(root, error);
  if (error) return fail(Code::kInvalid, "cannot use '{}' as a store: {}", folder, error.message());
  if (!root.has_filename()) root = root.parent_path();
  if (fs::exists(root, error) && !fs::is_directory(root, error)) {
    return fail(Code::kInvalid, "cannot use '{}' as a store: it is not a folder", folder);
  }
  return std::make_unique<PosixStore>(std::move(root), age);
}

}  // namespace tp
