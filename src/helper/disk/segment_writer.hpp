#pragma once

#include <filesystem>

#include "common/store/posix_file.hpp"
#include "helper/disk/segment_format.hpp"

namespace tp::disk {

// A sync that grows the file also waits for the file system's own journal. So a small group that grows it
// writes zeros ahead, and the next ones overwrite those.
constexpr uint64_t kWriteAheadBytes = uint64_t{256} << 10;

// Fills one segment file from its start, a group of entries at a time. Every group begins a new page, so a
// torn write cannot harm an earlier group. After an error it must not be used again.
class SegmentWriter {
 public:
  // Memory for direct writes, shared by one writer after another.
  static DirectBuffer stage_for(uint64_t segment_bytes);

  // Creates the file if need be. Its name is durable only once the folder is synced.
  static SystemResult<SegmentWriter> open(const Descriptor& folder, Salt salt, Generation generation,
                                          const DirectBuffer& stage);

  // Where the next entry goes.
  [[nodiscard]] uint64_t offset() const { return written_ + staged_; }
  [[nodiscard]] uint64_t file_size() const { return file_size_; }
  SystemResult<> add(const Buffers& entry);
  // Writes the rest of the group. It makes the file no larger than `capacity` for the sake of later ones.
  SystemResult<> end_group(uint64_t capacity);
  // Covers the groups that have ended. Another thread may call it while more are added. It fails if the file
  // has been deleted, since what is written to it then ends with this process.
  [[nodiscard]] SystemResult<> sync() const;
  // Goes back to the start. Only between groups.
  void rewind(Generation generation);

 private:
  SegmentWriter(Descriptor file, Salt salt, Generation generation, uint64_t file_size, bool has_link_count,
                const DirectBuffer& stage)
      : file_(std::move(file)),
        salt_(salt),
        generation_(generation),
        file_size_(file_size),
        has_link_count_(has_link_count),
        stage_(stage.bytes) {}
  SystemResult<> put(ByteSpan bytes);
  void pad_to(size_t unit);
  SystemResult<> write_stage(size_t size);

  Descriptor file_;
  Salt salt_;
  Generation generation_;
  uint64_t file_size_;
  bool has_link_count_;  // A file system need not keep one.
  std::span<std::byte> stage_;
  uint64_t written_ = 0;
  size_t staged_ = 0;
  bool direct_ = true;
};

}  // namespace tp::disk
