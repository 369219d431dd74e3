#include "common/store/posix_file.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>
#include <mutex>

#include "common/store/abandonment.hpp"
#include "common/store/contents_check.hpp"

namespace tp {
namespace {

constexpr size_t kDirectAlignment = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;
// A busy disk serves its writers a request each in turn. With smaller ones than a journal's, packs would fall
// behind the records that a helper stages on the same disk.
constexpr size_t kStageBytes = size_t{4} << 20;
constexpr size_t kReadBackBytes = size_t{256} << 10;

SystemResult<> check_is_wanted() {
  if (!Abandonment::has_come()) return {};
  return tl::unexpected(std::make_error_code(std::errc::operation_canceled));
}

SystemResult<> write_all(const Descriptor& file, std::span<iovec> rest) {
  while (!rest.empty()) {
    if (auto wanted = check_is_wanted(); !wanted) return wanted;
    const int count = static_cast<int>(std::min<size_t>(rest.size(), IOV_MAX));
    const ssize_t written = TEMP_FAILURE_RETRY(::writev(file.number(), rest.data(), count));
    if (written < 0) return last_error();
    auto done = static_cast<size_t>(written);
    for (; !rest.empty() && done >= rest.front().iov_len; rest = rest.subspan(1))
      done -= rest.front().iov_len;
    if (done > 0)
      rest.front() = {static_cast<char*>(rest.front().iov_base) + done, rest.front().iov_len - done};
  }
  return {};
}

SystemResult<> write_buffered(const Descriptor& file, std::span<const Buffer> contents) {
  std::vector<iovec> pieces;
  pieces.reserve(contents.size());
  for (const Buffer& piece : contents) pieces.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
  return write_all(file, pieces);
}

// On a local disk, filling the page cache is most of a large write's CPU time. Network file systems keep it,
// since there it is what overlaps the round trips.
bool bypass_page_cache(const Descriptor& file) {
  struct statfs system {};
  return ::fstatfs(file.number(), &system) == 0 &&
         (system.f_type == EXT4_SUPER_MAGIC || system.f_type == XFS_SUPER_MAGIC) &&
         static_cast<size_t>(system.f_bsize) <= kDirectAlignment &&
         ::fcntl(file.number(), F_SETFL, O_DIRECT) == 0;
}

// Copies through an aligned buffer. The last block is padded and then cut.
SystemResult<> write_direct(const Descriptor& file, const Buffers& contents, uint64_t offset,
                            const DirectBuffer& stage) {
  size_t staged = 0;
  const auto flush = [&] {
    iovec piece{stage.bytes.data(), std::exchange(staged, 0)};
    return write_all(file, {&piece, 1});
  };
  for (const Buffer& piece : pieces_from(contents, offset)) {
    for (ByteSpan rest = piece.span(); !rest.empty();) {
      const size_t size = std::min(rest.size(), kStageBytes - staged);
      std::memcpy(&stage.bytes[staged], rest.data(), size);
      rest = rest.subspan(size);
      staged += size;
      if (staged < kStageBytes) continue;
      if (auto written = flush(); !written) return written;
    }
  }
  const size_t padding = -staged % kDirectAlignment;
  std::memset(&stage.bytes[staged], 0, padding);
  staged += padding;
  return flush().and_then(
      [&] { return outcome_of(::ftruncate(file.number(), static_cast<off_t>(total_size(contents)))); });
}

// Past the cache where the file system allows it, so that the device or the file server is asked.
SystemResult<> read_back(const Descriptor& file, const Buffers& contents, uint64_t offset,
                         const DirectBuffer& stage) {
  ::fcntl(file.number(), F_SETFL, O_DIRECT);
  for (ContentsCheck::Copy copy(contents, offset); !copy.is_complete();) {
    const ssize_t got = TEMP_FAILURE_RETRY(
        ::pread(file.number(), stage.bytes.data(), stage.bytes.size(), static_cast<off_t>(offset)));
    if (got < 0) return last_error();
    if (got == 0 || !copy.add(stage.bytes.first(static_cast<size_t>(got))))
      return tl::unexpected(std::make_error_code(std::errc::bad_message));
    offset += static_cast<uint64_t>(got);
  }
  return {};
}

// There are as many as there have been writes of their size at once, which is far fewer than threads.
class Stages {
 public:
  Stages(size_t size, bool huge_pages) : size_(size), huge_pages_(huge_pages) {}

  std::unique_ptr<DirectBuffer> take() {
    const std::lock_guard lock(mutex_);
    if (spare_.empty()) return std::make_unique<DirectBuffer>(size_, huge_pages_);
    std::unique_ptr<DirectBuffer> stage = std::move(spare_.back());
    spare_.pop_back();
    return stage;
  }

  void give_back(std::unique_ptr<DirectBuffer> stage) {
    const std::lock_guard lock(mutex_);
    spare_.push_back(std::move(stage));
  }

 private:
  size_t size_;
  bool huge_pages_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<DirectBuffer>> spare_;
};

// Never destroyed, since a thread may still write while the process exits.
Stages& stages_for(size_t file_size) {
  static Stages& small = *new Stages(kReadBackBytes, false);
  static Stages& large = *new Stages(kStageBytes, true);
  return file_size < kMinDirectBytes ? small : large;
}

}  // namespace

DirectBuffer::DirectBuffer(size_t size, bool huge_pages) : memory_(size + kHugePageBytes) {
  const auto address = std::bit_cast<uintptr_t>(memory_.bytes.data());
  bytes = memory_.bytes.subspan(-address % kHugePageBytes, size);
  if (huge_pages) ::madvise(bytes.data(), bytes.size(), MADV_HUGEPAGE);
}

SystemResult<Descriptor> Descriptor::open(int folder, const std::string& path, int flags) {
  const auto number = TEMP_FAILURE_RETRY(::openat(folder, path.c_str(), flags | O_CLOEXEC, 0666));
  if (number < 0) return last_error();
  return Descriptor(static_cast<int>(number));
}

SystemResult<> write_durably(const Descriptor& file, const Buffers& contents, uint64_t offset) {
  if (offset > 0 && ::fcntl(file.number(), F_SETFL, 0) != 0)
    return last_error();  // It was read back directly.
  const uint64_t size = total_size(contents) - offset;
  const bool direct = size >= kMinDirectBytes && bypass_page_cache(file);
  Stages& stages = stages_for(size);
  std::unique_ptr<DirectBuffer> stage = stages.take();
  SystemResult<> written = direct ? write_direct(file, contents, offset, *stage)
                                  : write_buffered(file, pieces_from(contents, offset));
  if (written) written = outcome_of(::fdatasync(file.number()));
  if (written) written = check_is_wanted();
  if (written) written = read_back(file, contents, offset, *stage);
  stages.give_back(std::move(stage));
  return written;
}

SystemResult<Buffer> read_range(const Descriptor& file, uint64_t offset, uint64_t size) {
  struct stat status {};
  if (::fstat(file.number(), &status) < 0) return last_error();
  if (!S_ISREG(status.st_mode))
    return tl::unexpected(std::make_error_code(std::errc::no_such_file_or_directory));
  const auto file_size = static_cast<uint64_t>(status.st_size);
  const FreshBuffer fresh(std::min(size, file_size - std::min(offset, file_size)));
  size_t done = 0;
  while (done < fresh.bytes.size()) {
    const ssize_t got = TEMP_FAILURE_RETRY(::pread(
        file.number(), &fresh.bytes[done], fresh.bytes.size() - done, static_cast<off_t>(offset + done)));
    if (got < 0) return last_error();
    if (got == 0) return tl::unexpected(std::make_error_code(std::errc::io_error));  // Files never shrink.
    done += static_cast<size_t>(got);
  }
  return fresh.buffer;
}

}  // namespace tp
