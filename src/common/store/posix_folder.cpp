#include "common/store/posix_folder.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <thread>

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

constexpr size_t kListingBytes = size_t{32} << 10;
// After a failed sync, a later one may succeed with the failed pages still missing. So this subfolder names
// the files that must be written again. It need not be durable: it matters only while the cache lasts.
constexpr const char* kUnsynced = ".unsynced";
constexpr const char* kTemporary = ".tmp-";
constexpr const char* kTemporaryPack = ".tmp-pack-";

struct NoHardLinks : std::error_category {
  [[nodiscard]] const char* name() const noexcept override { return "link"; }
  [[nodiscard]] std::string message(int /*number*/) const override {
    return "its file system refuses a hard link, which a folder store needs to create a file exclusively";
  }
};

bool has_another_name(int folder, const std::string& name) {
  struct stat status {};
  return ::fstatat(folder, name.c_str(), &status, 0) == 0 && status.st_nlink > 1;
}

// True if `name` is now the temporary file.
SystemResult<bool> link_exclusively(int folder, const std::string& temporary, const std::string& name) {
  static const NoHardLinks kNoHardLinks;  // First, since waiting for another thread to make it sets errno.
  if (::linkat(folder, temporary.c_str(), folder, name.c_str(), 0) == 0) return true;
  // The file is this process's own, so it is the file system that forbids a link.
  if (errno == EPERM || errno == ENOSYS || errno == EOPNOTSUPP)
    return tl::unexpected(std::error_code(errno, kNoHardLinks));
  if (errno != EEXIST) return last_error();
  // NFS repeats a request whose reply was lost, so the winner too can get EEXIST.
  return has_another_name(folder, temporary);
}

// As a rename would, but the file keeps its temporary name too.
SystemResult<bool> link_in_place(int folder, const std::string& temporary, const std::string& name) {
  return link_exclusively(folder, temporary, name).and_then([&](bool was_free) -> SystemResult<bool> {
    if (was_free) return true;
    const std::string third = kTemporaryPack + random_name();
    return link_exclusively(folder, temporary, third)
        .and_then([&](bool) { return outcome_of(::renameat(folder, third.c_str(), folder, name.c_str())); })
        .map([] { return true; });
  });
}

SystemResult<> check_room(const Descriptor& folder, uint64_t bytes, uint64_t leaves_free) {
  const std::optional<StoreSpace> space = leaves_free > 0 ? space_of(folder) : std::nullopt;
  if (!space || space->free_bytes >= bytes + std::min(leaves_free, last_part_of(space->total_bytes)))
    return {};
  return tl::unexpected(std::error_code(ENOSPC, std::generic_category()));
}

// The second look at the room shows what others have written meanwhile.
SystemResult<> write_temporary(const Descriptor& folder, const std::string& name, const Buffers& contents,
                               uint64_t leaves_free, mode_t least_mode) {
  if (auto room = check_room(folder, total_size(contents), leaves_free); !room) return room;
  const auto file = Descriptor::open(folder.number(), name, O_RDWR | O_CREAT | O_EXCL);
  if (!file) return tl::unexpected(file.error());
  widen_mode(*file, least_mode);
  return write_durably(*file, contents).and_then([&] { return check_room(folder, 0, leaves_free); });
}

SystemResult<> complete_temporary(const Descriptor& folder, const BegunFile& begun, const Buffers& contents,
                                  uint64_t leaves_free) {
  return check_room(folder, total_size(contents) - begun.size, leaves_free)
      .and_then([&] { return write_durably(begun.file, contents, begun.size); })
      .and_then([&] { return check_room(folder, 0, leaves_free); });
}

bool note_unsynced(int folder, const std::string& name) {
  ::mkdirat(folder, kUnsynced, ACCESSPERMS);
  return Descriptor::open(folder, fmt::format("{}/{}", kUnsynced, name), O_WRONLY | O_CREAT).has_value();
}

// Gives the copy its original's name, unless that has been deleted or replaced meanwhile.
SystemResult<> take_place_of(const Descriptor& folder, const std::string& copy, const std::string& name,
                             const FileIdentity& original) {
  const int at = folder.number();
  const auto exchange = [&] {
    return outcome_of(::renameat2(at, copy.c_str(), at, name.c_str(), RENAME_EXCHANGE));
  };
  const auto there = identity_of(folder, name);
  if (there != original) return there.map([](const FileIdentity& /*other*/) {});
  const auto exchanged = exchange();
  if (exchanged) return identity_of(folder, copy) == original ? exchanged : exchange();
  const bool is_unsupported = exchanged.error().value() == EINVAL || exchanged.error().value() == ENOSYS;
  return is_unsupported ? outcome_of(::renameat(at, copy.c_str(), at, name.c_str())) : exchanged;
}

SystemResult<> write_again(const Descriptor& folder, const std::string& name) {
  const std::string copy = kTemporary + random_name();
  const std::string second_name = kTemporary + random_name();
  const auto own = open_folder(folder, "");
  if (!own) return tl::unexpected(own.error());
  // While it is open, no other file can get its inode number.
  const auto placed = Descriptor::open(folder.number(), name, O_RDONLY).and_then([&](const Descriptor& file) {
    return read_range(file, 0, UINT64_MAX)
        .and_then([&](const Buffer& bytes) { return write_temporary(folder, copy, {bytes}, 0, 0); })
        .and_then([&] { return link_exclusively(folder.number(), copy, second_name); })
        .and_then([&](bool /*is_linked*/) { return identity_of(file, ""); })
        .and_then([&](const FileIdentity& original) { return take_place_of(folder, copy, name, original); });
  });
  const auto synced = placed.and_then([&] { return sync_folder(*own); });
  if (!placed || synced || note_unsynced(folder.number(), name))
    ::unlinkat(folder.number(), second_name.c_str(), 0);
  ::unlinkat(folder.number(), copy.c_str(), 0);
  return !placed && is_absent(placed.error()) ? SystemResult<>() : synced;
}

SystemResult<> sync_anothers_file(const Descriptor& folder, const std::string& name) {
  const bool is_in_doubt = has_another_name(folder.number(), name);
  return (is_in_doubt ? confirm_created_files(folder, IfFull::kFail) : SystemResult<>()).and_then([&] {
    return sync_files(folder);
  });
}

}  // namespace

SystemResult<Descriptor> open_folder(const Descriptor& folder, const std::string& path) {
  return Descriptor::open(folder.number(), path.empty() ? "." : path, O_RDONLY | O_DIRECTORY);
}

SystemResult<FileIdentity> identity_of(const Descriptor& folder, const std::string& path) {
  struct stat status {};
  if (::fstatat(folder.number(), path.c_str(), &status, AT_EMPTY_PATH) < 0) return last_error();
  return FileIdentity{status.st_dev, status.st_ino};
}

SystemResult<> sync_folder(const Descriptor& folder) {
  if (::fsync(folder.number()) < 0 && errno != EINVAL) return last_error();
  return {};
}

SystemResult<> sync_files(const Descriptor& folder) {
  if (auto synced = sync_folder(folder); !synced) return synced;
  const auto unsynced = open_folder(folder, kUnsynced);
  const auto names = unsynced.and_then(read_names);
  if (!names) return is_absent(names.error()) ? SystemResult<>() : tl::unexpected(names.error());
  for (const std::string& name : *names) {
    if (auto written = write_again(folder, name); !written) return written;
    ::unlinkat(unsynced->number(), name.c_str(), 0);
  }
  ::unlinkat(folder.number(), kUnsynced, AT_REMOVEDIR);
  return {};
}

SystemResult<> confirm_created_files(const Descriptor& folder, IfFull if_full) {
  constexpr std::chrono::milliseconds kMoment(50);  // Most such writers are only in their sync.
  const auto names = open_folder(folder, "").and_then(read_names);
  if (!names) return tl::unexpected(names.error());
  for (const std::string& temporary : *names) {
    if (!temporary.starts_with(kTemporary) || is_of_a_pack(temporary)) continue;
    if (!has_another_name(folder.number(), temporary)) continue;
    if (auto synced = sync_folder(folder); !synced) return synced;
    if (has_another_name(folder.number(), temporary)) std::this_thread::sleep_for(kMoment);
    const auto file = identity_of(folder, temporary);
    if (!file || !has_another_name(folder.number(), temporary)) continue;
    const auto name = std::ranges::find_if(*names, [&](const std::string& other) {
      return !other.starts_with(kTemporary) && identity_of(folder, other) == file;
    });
    const auto written = name == names->end() ? SystemResult<>() : write_again(folder, *name);
    const bool is_full = !written && (written.error().value() == ENOSPC || written.error().value() == EDQUOT);
    if (!written && (!is_full || if_full == IfFull::kFail)) return written;
  }
  return {};
}

bool is_of_a_pack(std::string_view name) {
  return name.ends_with(layout::kPackSuffix) || name.starts_with(kTemporaryPack);
}

// In the order in which a writer leaves its traces. Opening the file makes NFS count its names afresh.
SystemResult<bool> has_its_writers_word(const Descriptor& folder, const std::string& name) {
  const auto file = Descriptor::open(folder.number(), name, O_RDONLY);
  struct stat status {};
  if (!file || ::fstat(file->number(), &status) < 0)
    return file ? last_error() : tl::unexpected(file.error());
  if (status.st_nlink == 0) return false;
  if (status.st_nlink > 1) {  // The other name may be a backup's.
    const auto names = open_folder(folder, "").and_then(read_names);
    if (!names) return tl::unexpected(names.error());
    for (const std::string& other : *names) {
      if (!other.starts_with(kTemporary)) continue;
      const auto its = identity_of(folder, other);
      if (!its && !is_absent(its.error())) return tl::unexpected(its.error());
      if (its == FileIdentity{status.st_dev, status.st_ino}) return false;
    }
  }
  const auto note = identity_of(folder, fmt::format("{}/{}", kUnsynced, name));
  if (!note && !is_absent(note.error())) return tl::unexpected(note.error());
  return !note;
}

SystemResult<> sync_for_reader(const Descriptor& folder, const std::string& path) {
  const auto synced = open_folder(folder, path).and_then(sync_folder);
  const bool may_not = !synced && (synced.error().value() == EACCES || synced.error().value() == EROFS);
  return may_not ? SystemResult<>() : synced;
}

SystemResult<std::vector<std::string>> read_names(const Descriptor& folder) {
  std::vector<std::string> names;
  std::vector<char> records(kListingBytes);
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(::getdents64(folder.number(), records.data(), records.size()));
    if (size < 0) return last_error();
    if (size == 0) return names;
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&records[at]);
      const std::string_view name = entry->d_name;
      if (name != "." && name != "..") names.emplace_back(name);
      at += entry->d_reclen;
    }
  }
}

std::optional<StoreSpace> space_of(const Descriptor& folder) {
  struct statvfs space {};
  if (::fstatvfs(folder.number(), &space) != 0 || space.f_blocks == 0) return std::nullopt;
  return StoreSpace{space.f_blocks * space.f_frsize, space.f_bavail * space.f_frsize};
}

void widen_mode(const Descriptor& file, mode_t least) {
  struct stat status {};
  if (least != 0 && ::fstat(file.number(), &status) == 0 && (status.st_mode & least) != least)
    ::fchmod(file.number(), (status.st_mode & ALLPERMS) | least);
}

SystemResult<bool> write_file(const Descriptor& folder, const std::string& name, const Buffers& contents,
                              IfPresent if_present, uint64_t leaves_free, mode_t least_mode,
                              const BegunFile* begun) {
  const int at = folder.number();
  // Linux reports a failed write once to each descriptor, so another thread's sync must not take this one's.
  const auto own = open_folder(folder, "");
  if (!own) return tl::unexpected(own.error());
  const bool is_pack = if_present == IfPresent::kReplace && is_of_a_pack(name);
  const std::string temporary =
      begun != nullptr ? begun->name : (is_pack ? kTemporaryPack : kTemporary) + random_name();
  const auto written = begun != nullptr
                           ? complete_temporary(folder, *begun, contents, leaves_free)
                           : write_temporary(folder, temporary, contents, leaves_free, least_mode);
  const auto named = written.and_then([&] {
    if (if_present == IfPresent::kKeep) return link_exclusively(at, temporary, name);
    if (is_pack) return link_in_place(at, temporary, name);
    return outcome_of(::renameat(at, temporary.c_str(), at, name.c_str())).map([] { return true; });
  });
  const auto synced =
      named.and_then([&](bool ours) { return ours ? sync_folder(*own) : sync_anothers_file(folder, name); });
  const bool keeps_two_names = named.value_or(false) && !synced && (is_pack || !note_unsynced(at, name));
  if (!keeps_two_names) ::unlinkat(at, temporary.c_str(), 0);
  return synced.and_then([&] { return named; });
}

}  // namespace tp
