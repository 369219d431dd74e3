#include "common/store/posix_store.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/store/ballast.hpp"
#include "common/store/durable_folders.hpp"
#include "common/store/held_folder.hpp"
#include "common/store/keys.hpp"
#include "common/store/posix_access.hpp"
#include "common/store/store_root.hpp"
#include "common/store/upload.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

// A write starts again when its folder, or its temporary file, is cleared away under it.
constexpr int kMaxWriteAttempts = 16;

SystemResult<Descriptor> open_place(const Place& folder) { return open_folder(*folder.base, folder.path); }

// Repeats a call on `key` that finds it absent. NFS remembers that a name was absent until it next checks the
// folder, which opening the folder makes it do.
template <class Call>
auto afresh(const Descriptor& root, const std::string& key, Call call) {
  const auto attempt = [&] { return HeldFolder::locate(root, key).and_then(call); };
  if (auto first = attempt(); first || !is_absent(first.error())) return first;
  std::string folder = folder_of(key);
  while (!HeldFolder::locate(root, folder).and_then(open_place) && !folder.empty())
    folder = folder_of(folder);
  return attempt();
}

// NFS also remembers which folder a name led to, after another machine has renamed that. Which run has a name
// always rests on the read of a declaration or of pointer 0, so the folders above those are checked first.
void forget_names_above(const Descriptor& root, const std::string& key) {
  if (!key.ends_with("/declaration")) return;
  static_cast<void>(open_folder(root, ""));
  for (size_t end = key.find('/'); end < key.rfind('/'); end = key.find('/', end + 1))
    static_cast<void>(open_folder(root, key.substr(0, end)));
}

SystemResult<Descriptor> find_folder(const Descriptor& root, const std::string& key) {
  return afresh(root, key, open_place);
}

bool has_two_names(const Descriptor& file) {
  struct stat status {};
  return ::fstat(file.number(), &status) == 0 && !S_ISDIR(status.st_mode) && status.st_nlink > 1;
}

SystemResult<std::vector<StoreEntry>> read_entries(const Descriptor& folder, bool& may_be_unsynced) {
  auto names = read_names(folder);
  if (!names) return tl::unexpected(names.error());
  std::vector<StoreEntry> entries;
  for (std::string& name : *names) {
    if (name == kStoreMarker) continue;
    struct stat status {};
    const auto found = outcome_of(::fstatat(folder.number(), name.c_str(), &status, 0));
    if (!found && !is_absent(found.error())) return tl::unexpected(found.error());
    const bool is_folder = S_ISDIR(status.st_mode);
    const uint64_t size = is_folder ? 0 : static_cast<uint64_t>(status.st_size);
    may_be_unsynced = may_be_unsynced || (!is_folder && status.st_nlink > 1 && !is_of_a_pack(name));
    if (found) entries.push_back({std::move(name), size, is_folder});
  }
  if (may_be_unsynced) {
    if (auto synced = sync_for_reader(folder, ""); !synced) return tl::unexpected(synced.error());
  }
  tidy_listing(entries);
  return entries;
}

// As in an object store, a folder lasts only as long as it has files.
void remove_empty_folders(const Descriptor& root, std::string folder) {
  for (; !folder.empty(); folder = folder_of(folder)) {
    const SystemResult<Place> at = HeldFolder::locate(root, folder);
    if (!at || ::unlinkat(at->base->number(), at->path.c_str(), AT_REMOVEDIR) != 0) return;
  }
}

// For the calls to which an absent key is as good as an empty one.
template <class T>
Result<T> empty_if_absent(Result<T> result) {
  return result || result.error().code != Code::kNotFound ? std::move(result) : Result<T>();
}

// The folders in which this process has seen a file with two names, and has yet to make sure of it.
class Sightings {
 public:
  void add(const std::string& folder) {
    constexpr size_t kMostFolders = 4096;  // A backup by hard links gives every file two names.
    const std::lock_guard lock(mutex_);
    if (latest_.size() == kMostFolders) latest_.clear();
    latest_[folder] = ++count_;
  }

  SystemResult<> confirm(const std::string& folder, const Descriptor& opened) {
    std::unique_lock lock(mutex_);
    if (!latest_.contains(folder)) return {};
    const uint64_t seen = count_;
    lock.unlock();
    return confirm_created_files(opened, IfFull::kPassOver).map([&] {
      lock.lock();
      if (latest_[folder] <= seen) latest_.erase(folder);
    });
  }

 private:
  std::mutex mutex_;
  std::map<std::string, uint64_t> latest_;
  uint64_t count_ = 0;
};

class FolderUpload final : public Upload {
 public:
  FolderUpload(const std::string& key, Descriptor root, Descriptor folder, BegunFile begun)
      : Upload(key),
        folder_key_(folder_of(key)),
        root_(std::move(root)),
        folder_(std::move(folder)),
        begun_(std::move(begun)) {}

  static SystemResult<std::unique_ptr<Upload>> begin(const Descriptor& root, const Descriptor& folder,
                                                     const std::string& key) {
    auto own_root = open_folder(root, "");
    auto own_folder = open_folder(folder, "");
    if (!own_root || !own_folder) return tl::unexpected((own_root ? own_folder : own_root).error());
    std::string name = std::string(kUploadPrefix) + random_name();
    auto file = Descriptor::open(folder.number(), name, O_RDWR | O_CREAT | O_EXCL);
    if (!file) return tl::unexpected(file.error());
    widen_mode(*file, least_mode_of(key));
    return std::make_unique<FolderUpload>(key, std::move(*own_root), std::move(*own_folder),
                                          BegunFile{std::move(name), std::move(*file)});
  }

  SystemResult<> send(const Buffers& start) {
    return write_durably(begun_.file, start, begun_.size).map([&] {
      note_sent(start);
      begun_.size = size();
    });
  }

  // Null if the file has been cleared away, or is in another folder.
  const BegunFile* hand_over(const Descriptor& folder) {
    const auto there = identity_of(folder, begun_.name);
    is_handed_over_ = there && there == identity_of(begun_.file, "");
    return is_handed_over_ ? &begun_ : nullptr;
  }

  [[nodiscard]] uint64_t least_growth() const override { return kMinDirectBytes; }

  // A file that cannot be removed goes when its step is tidied.
  Result<> discard() override {
    if (!is_handed_over_ && ::unlinkat(folder_.number(), begun_.name.c_str(), 0) == 0)
      remove_empty_folders(root_, folder_key_);
    return {};
  }

 private:
  std::string folder_key_;
  Descriptor root_;
  Descriptor folder_;
  BegunFile begun_;
  bool is_handed_over_ = false;  // Its temporary name may then have to stay: see has_its_writers_word().
};

class PosixStore final : public Store {
 public:
  PosixStore(fs::path root, StoreAge age) : root_(std::move(root), age) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return write(key, contents, IfPresent::kReplace).map([](bool) {});
  }

  Result<> put_leaving(const std::string& key, const Buffers& contents, uint64_t free_bytes) override {
    return write(key, contents, IfPresent::kReplace, free_bytes).map([](bool) {});
  }

  Result<> send_ahead(const std::string& key, const Buffers& start,
                      std::unique_ptr<Upload>& upload) override {
    const auto begin = [&](const Descriptor& root, const Descriptor& folder) {
      return FolderUpload::begin(root, folder, key).map([&](std::unique_ptr<Upload> begun) {
        upload = std::move(begun);
      });
    };
    if (Result<> begun = upload ? Result<>() : write_in_folder<void>(key, begin); !begun) return begun;
    auto* own = dynamic_cast<FolderUpload*>(upload.get());
    if (own == nullptr || !own->is_start_of(key, start))
      return fail(Code::kInvalid, "the upload is not of {}", key);
    if (const SystemResult<> written = own->send(start); !written)
      return failure("write", key, written.error());
    return {};
  }

  std::optional<StoreSpace> space() override { return root_.open().map(space_of).value_or(std::nullopt); }

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return write(key, contents, IfPresent::kKeep);
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    return in_root<Buffer>("read", key, [&](const Descriptor& root) {
      forget_names_above(root, key);
      const auto file = afresh(
          root, key, [](const Place& at) { return Descriptor::open(at.base->number(), at.path, O_RDONLY); });
      return file.and_then([&](const Descriptor& opened) {
        const bool may_be_unsynced = !is_of_a_pack(key) && has_two_names(opened);
        if (may_be_unsynced) note_sighting(folder_of(key));
        const auto synced = may_be_unsynced ? sync_for_reader(root, folder_of(key)) : SystemResult<>();
        return synced.and_then([&] { return read_range(opened, offset, size); });
      });
    });
  }

  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return fail(valid.error());
    const auto read_folder = [&](const Descriptor& root) {
      bool may_be_unsynced = false;
      auto entries = find_folder(root, folder).and_then([&](const Descriptor& opened) {
        return read_entries(opened, may_be_unsynced);
      });
      if (may_be_unsynced) note_sighting(folder);
      return entries;
    };
    return empty_if_absent(in_root<std::vector<StoreEntry>>("list", folder, read_folder));
  }

  Result<> remove(const std::string& key) override {
    if (auto valid = check_key(key); !valid) return valid;
    return empty_if_absent(in_root<void>("remove", key, [&](const Descriptor& root) {
      const auto removed = afresh(root, key, [](const Place& at) {
        return outcome_of(::unlinkat(at.base->number(), at.path.c_str(), 0));
      });
      const bool is_folder = !removed && removed.error() == std::errc::is_a_directory;
      remove_empty_folders(root, is_folder ? key : folder_of(key));
      return is_folder ? SystemResult<>() : removed;
    }));
  }

  Result<> sync(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return valid;
    return empty_if_absent(in_root<void>("sync", folder, [&](const Descriptor& root) {
      return find_folder(root, folder).and_then([&](const Descriptor&) {
        return in_durable_folder(root, folder, [&](const Descriptor& opened) {
          return sightings_.confirm(folder, opened).and_then([&] { return sync_files(opened); });
        });
      });
    }));
  }

  Result<bool> confirm(const std::string& key) override {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    return empty_if_absent(in_root<bool>("confirm", key, [&](const Descriptor& root) {
      return find_folder(root, folder_of(key)).and_then([&](const Descriptor& folder) {
        return has_its_writers_word(folder, fs::path(key).filename());
      });
    }));
  }

  Result<StoreRoot*> root() override { return &root_; }

 private:
  // A reader vouches for nothing, and may fork.
  void note_sighting(const std::string& folder) {
    if (!root_.is_a_readers()) sightings_.add(folder);
  }

  [[nodiscard]] std::string path_of(const std::string& key) const { return root_.path() / key; }

  [[nodiscard]] tl::unexpected<Error> failure(std::string_view action, const std::string& key,
                                              std::error_code error) const {
    const std::string why = error == std::errc::bad_message ? "it reads back damaged" : error.message();
    const bool is_full = error.value() == ENOSPC || error.value() == EDQUOT;
    const bool is_denied = error == std::errc::permission_denied && top_folder(key) == kBallastFolder;
    const Code code = is_denied ? Code::kDenied : Code::kUnavailable;
    return fail(is_full ? Code::kNoSpace : code, "cannot {} {}: {}", action, path_of(key), why);
  }

  // kNotFound if `call` finds its key absent.
  template <class T, class Call>
  Result<T> in_root(std::string_view action, const std::string& key, Call call) {
    const Result<Descriptor> root = root_.open();
    if (!root) return fail(root.error());
    auto outcome = call(*root);
    if (!outcome && outcome.error() == std::errc::permission_denied && root_.is_a_readers()) {
      // One who waits for a new simulation must not be refused in the moment before being admitted.
      if (awaits_its_readers(*root, top_folder(key)))
        return fail(Code::kNotFound, "{} is not open to its readers yet", path_of(top_folder(key)));
      outcome = call(*root);
    }
    return std::move(outcome).map_error([&](std::error_code error) {
      if (is_absent(error)) return Error{Code::kNotFound, path_of(key) + " does not exist"};
      if (root_.is_a_readers() && error == std::errc::permission_denied && is_shut_out(*root, key)) {
        return fail(Code::kDenied,
                    "{} is private, and this account may not read it. With `tidepool share`, its owner can "
                    "see "
                    "who may and why, and name readers",
                    path_of(top_folder(key)))
            .value();
      }
      return failure(action, key, error).value();
    });
  }

  // A folder that is kept open may have been removed. NFS can even give its inode number to the next.
  template <class Call>
  std::invoke_result_t<Call, const Descriptor&> in_durable_folder(const Descriptor& root,
                                                                  const std::string& folder,
                                                                  const Call& call) {
    for (int attempt = 1;; ++attempt) {
      auto done = folders_.open(root, folder).and_then([&](const DurableFolders::Folder& opened) {
        return call(*opened);
      });
      const bool is_gone = !done && (is_absent(done.error()) || done.error().value() == ESTALE);
      if (!is_gone || attempt == kMaxWriteAttempts) return done;
      for (std::string key = folder; !key.empty(); key = folder_of(key)) folders_.forget(key);
    }
  }

  template <class T, class Write>
  Result<T> write_in_folder(const std::string& key, const Write& write) {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    const Result<Descriptor> root = root_.open_to_write();
    if (!root) return fail(root.error());
    const std::string folder = folder_of(key);
    const AsStoreOwner as_owner(*root, folder);
    return in_durable_folder(*root, folder, [&](const Descriptor& opened) { return write(*root, opened); })
        .map_error([&](std::error_code error) { return failure("write", key, error).value(); });
  }

  Result<bool> write(const std::string& key, const Buffers& contents, IfPresent if_present,
                     uint64_t leaves_free = 0) {
    return write_in_folder<bool>(key, [&](const Descriptor& /*root*/, const Descriptor& folder) {
      auto* upload = Upload::take_offered<FolderUpload>(key, contents);
      return write_file(folder, fs::path(key).filename(), contents, if_present, leaves_free,
                        least_mode_of(key), upload == nullptr ? nullptr : upload->hand_over(folder));
    });
  }

  StoreRoot root_;
  DurableFolders folders_;
  Sightings sightings_;
};

}  // namespace

Result<std::unique_ptr<Store>> open_posix_store(const std::string& folder, StoreAge age) {
  if (folder.empty()) return fail(Code::kInvalid, "the location of the store is empty");
  std::error_code error;
  fs::path root = fs::absolute(folder, error);
  if (!error) root = fs::weakly_canonical(root, error);
  if (error) {
    // Any other error may be a mount's, which passes.
    const bool is_mistaken = is_absent(error) || error.value() == ELOOP || error.value() == ENAMETOOLONG ||
                             error.value() == EACCES;
    return fail(is_mistaken ? Code::kInvalid : Code::kUnavailable, "cannot use '{}' as a store: {}", folder,
                error.message());
  }
  if (!root.has_filename()) root = root.parent_path();
  if (const fs::file_status found = fs::status(root, error); fs::exists(found) && !fs::is_directory(found)) {
    return fail(Code::kInvalid, "cannot use '{}' as a store: it is not a folder", folder);
  }
  return std::make_unique<PosixStore>(std::move(root), age);
}

}  // namespace tp
