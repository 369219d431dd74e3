// Immutable bytes that are cheap to copy, slice and hand to another thread.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace tp {

using ByteSpan = std::span<const std::byte>;

class Buffer {
 public:
  Buffer() = default;
  // `owner` keeps `bytes` alive. With a null owner the caller must.
  Buffer(std::shared_ptr<const void> owner, ByteSpan bytes) : owner_(std::move(owner)), bytes_(bytes) {}
  explicit Buffer(std::string bytes);

  static Buffer copy_of(ByteSpan bytes);
  static Buffer borrow(ByteSpan bytes) { return {nullptr, bytes}; }

  [[nodiscard]] ByteSpan span() const { return bytes_; }
  [[nodiscard]] const std::byte* data() const { return bytes_.data(); }
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] std::string_view text() const { return {reinterpret_cast<const char*>(data()), size()}; }
  // A copy if it is borrowed.
  [[nodiscard]] Buffer owned() const { return owner_ || empty() ? *this : copy_of(bytes_); }
  // The range must lie inside this buffer.
  [[nodiscard]] Buffer slice(size_t offset, size_t size) const;

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan bytes_;
};

// Uninitialised memory. Fill `bytes`, then pass `buffer` on.
struct FreshBuffer {
  explicit FreshBuffer(size_t size);
  std::span<std::byte> bytes;
  Buffer buffer;
};

// Pieces that stand for their concatenation.
using Buffers = std::vector<Buffer>;

size_t total_size(const Buffers& pieces);
// Copies only if there are several pieces.
Buffer join(const Buffers& pieces);

inline ByteSpan bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }

}  // namespace tp
