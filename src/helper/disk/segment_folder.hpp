#pragma once

#include <filesystem>

#include "common/store/durable_folders.hpp"
#include "helper/disk/catalog.hpp"

namespace tp::disk {

// The files of one journal, locked against other processes. Every call blocks; any thread may make it.
class SegmentFolder {
 public:
  static Result<SegmentFolder> open(const std::filesystem::path& path);

  // Refuses a folder with a segment of another format version.
  [[nodiscard]] Result<std::vector<Salt>> list() const;
  struct Recovered {
    std::vector<FoundEntry> entries;
    size_t unreadable_pages = 0;  // They count as damaged.
    uint64_t file_bytes = 0;
  };
  // Also syncs the file: its writer may have died before it did. Refuses an entry of a later release.
  [[nodiscard]] Result<Recovered> recover(Salt segment) const;
  [[nodiscard]] Result<Buffer> read(const Place& place) const;
  [[nodiscard]] Result<> probe(const Place& place) const;
  // Writes and syncs the end of a full segment, and removes it.
  [[nodiscard]] Result<> try_writing(Salt unused, uint64_t segment_bytes) const;
  [[nodiscard]] Result<> verify(const Place& place) const;
  void remove(Salt segment) const;
  // Each of two reserves is a file of zeros, which can become a segment. These give false if they fail.
  [[nodiscard]] bool make_reserve(size_t which, uint64_t bytes) const;
  [[nodiscard]] bool take_reserve(size_t which, Salt segment) const;
  // What is free beyond an eighth of the file system, or beyond 256 MiB if that is less.
  [[nodiscard]] uint64_t room() const;
  // A segment's room comes back only once all its records are in the store, which may share the disk. So what
  // is kept free must have room for a segment of each helper.
  [[nodiscard]] uint64_t fitting_segment_bytes(uint64_t wanted) const;

  [[nodiscard]] const Descriptor& descriptor() const { return *folder_; }
  [[nodiscard]] tl::unexpected<Error> failure(std::string_view action, Salt segment,
                                              std::error_code error) const;

 private:
  SegmentFolder(std::filesystem::path path, DurableFolders::Folder folder)
      : path_(std::move(path)), folder_(std::move(folder)) {}
  // Nothing if it cannot be tried just now, through no fault of the disk's.
  [[nodiscard]] Result<std::optional<Buffer>> read_past_caches(const Place& place, uint64_t size) const;
  [[nodiscard]] Result<Buffer> entry_in(const Buffer& bytes, const Place& place) const;

  std::filesystem::path path_;
  DurableFolders::Folder folder_;
};

}  // namespace tp::disk
