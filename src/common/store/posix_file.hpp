// File descriptors and whole-buffer I/O, for the POSIX store.
#pragma once

#include <unistd.h>

#include <system_error>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp {

// A system call's outcome. The store branches on the number before it makes an Error of it.
template <class T = void>
using SystemResult = tl::expected<T, std::error_code>;

inline tl::unexpected<std::error_code> last_error() {
  return tl::unexpected(std::error_code(errno, std::generic_category()));
}

// Of a call that returns a negative number and sets errno.
inline SystemResult<> outcome_of(ssize_t returned) { return returned < 0 ? last_error() : SystemResult<>(); }

// True if the path, or a folder on it, is not there. A stale NFS handle does not prove that.
inline bool is_absent(std::error_code error) { return error.value() == ENOENT || error.value() == ENOTDIR; }

class Descriptor {
 public:
  // Opens `path`, which is absolute or relative to the open `folder`.
  static SystemResult<Descriptor> open(int folder, const std::string& path, int flags);

  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(Descriptor&&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  [[nodiscard]] int number() const { return number_; }

 private:
  explicit Descriptor(int number) : number_(number) {}
  int number_;
};

// Smaller writes go through the page cache.
constexpr size_t kMinDirectBytes = size_t{2} << 20;

// Gives a file that has the first `offset` bytes of `contents` the rest, syncs it and reads the rest back.
// EBADMSG if that then differs. The offset is at the start of a piece, and of a page.
SystemResult<> write_durably(const Descriptor& file, const Buffers& contents, uint64_t offset = 0);
// Fewer than `size` bytes only at the end of the file.
SystemResult<Buffer> read_range(const Descriptor& file, uint64_t offset, uint64_t size);

// Aligned memory for direct writes. Such a write pins each page and describes it to the device, so one huge
// page is cheaper than 512 small ones; but all of it is resident from its first use.
class DirectBuffer {
 public:
  DirectBuffer(size_t size, bool huge_pages);
  std::span<std::byte> bytes;

 private:
  FreshBuffer memory_;
};

}  // namespace tp
