#include "helper/disk/segment_writer.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

namespace tp::disk {
namespace {

constexpr size_t kStageBytes = size_t{2} << 20;
constexpr size_t kSmallGroupBytes = size_t{32} << 10;

}  // namespace

DirectBuffer SegmentWriter::stage_for(uint64_t segment_bytes) {
  return {kStageBytes, segment_bytes > kStageBytes};
}

SystemResult<SegmentWriter> SegmentWriter::open(const Descriptor& folder, Salt salt, Generation generation,
                                                const DirectBuffer& stage) {
  SystemResult<Descriptor> file = Descriptor::open(folder.number(), segment_name(salt), O_WRONLY | O_CREAT);
  if (!file) return tl::unexpected(file.error());
  ::fcntl(file->number(), F_SETFL, O_DIRECT);  // Where that is refused, the same writes go through the cache.
  struct stat status {};
  if (::fstat(file->number(), &status) < 0) return last_error();
  return SegmentWriter(std::move(*file), salt, generation, status.st_size, status.st_nlink > 0, stage);
}

SystemResult<> SegmentWriter::add(const Buffers& entry) {
  SystemResult<> outcome = put(encode_entry_header(salt_, generation_, offset(), entry));
  for (const Buffer& piece : entry) {
    if (outcome) outcome = put(piece.span());
  }
  pad_to(kEntryHeaderBytes);
  return outcome;
}

SystemResult<> SegmentWriter::end_group(uint64_t capacity) {
  pad_to(kPageBytes);
  size_t size = staged_;
  if (offset() > file_size_ && size <= kSmallGroupBytes && offset() < capacity) {
    size = std::min<size_t>(kWriteAheadBytes, round_up(capacity - written_, kPageBytes));
    std::fill(stage_.data() + staged_, stage_.data() + size, std::byte{0});
  }
  return write_stage(size);
}

SystemResult<> SegmentWriter::sync() const {
  struct stat status {};
  if (::fdatasync(file_.number()) < 0 || ::fstat(file_.number(), &status) < 0) return last_error();
  if (has_link_count_ && status.st_nlink == 0)
    return tl::unexpected(std::make_error_code(std::errc::no_such_file_or_directory));
  return {};
}

void SegmentWriter::rewind(Generation generation) {
  generation_ = generation;
  written_ = 0;
}

SystemResult<> SegmentWriter::put(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (staged_ == stage_.size()) {
      if (const SystemResult<> written = write_stage(staged_); !written) return written;
    }
    const size_t size = std::min(bytes.size(), stage_.size() - staged_);
    std::copy_n(bytes.data(), size, stage_.data() + staged_);
    staged_ += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

void SegmentWriter::pad_to(size_t unit) {
  const size_t end = round_up(staged_, unit);
  std::fill(stage_.data() + staged_, stage_.data() + end, std::byte{0});
  staged_ = end;
}

SystemResult<> SegmentWriter::write_stage(size_t size) {
  for (size_t done = 0; done < size;) {
    const ssize_t wrote = TEMP_FAILURE_RETRY(
        ::pwrite(file_.number(), &stage_[done], size - done, static_cast<off_t>(written_ + done)));
    if (wrote < 0 && errno == EINVAL && std::exchange(direct_, false)) {
      ::fcntl(file_.number(), F_SETFL, 0);  // This file system wants a coarser alignment.
      continue;
    }
    if (wrote < 0) return last_error();
    done += static_cast<size_t>(wrote);
  }
  file_size_ = std::max(file_size_, written_ + size);
  written_ += std::exchange(staged_, 0);
  return {};
}

}  // namespace tp::disk
