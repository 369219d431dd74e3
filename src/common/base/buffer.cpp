#include "common/base/buffer.hpp"

#include <algorithm>

#include "common/base/result.hpp"

namespace tp {

Buffer::Buffer(std::string bytes) {
  auto owner = std::make_shared<const std::string>(std::move(bytes));
  bytes_ = bytes_of(*owner);
  owner_ = std::move(owner);
}

Buffer Buffer::copy_of(ByteSpan bytes) {
  const FreshBuffer fresh(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), fresh.bytes.data());  // ranges::copy would go byte by byte.
  return fresh.buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  invariant(offset <= bytes_.size() && size <= bytes_.size() - offset, "slice lies inside its buffer");
  return {owner_, bytes_.subspan(offset, size)};
}

FreshBuffer::FreshBuffer(size_t size) {
  std::shared_ptr<void> memory(::operator new(size), [](void* block) { ::operator delete(block); });
  bytes = {static_cast<std::byte*>(memory.get()), size};
  buffer = Buffer(std::move(memory), bytes);
}

size_t total_size(const Buffers& pieces) {
  size_t total = 0;
  for (const Buffer& piece : pieces) total += piece.size();
  return total;
}

Buffer join(const Buffers& pieces) {
  if (pieces.size() == 1) return pieces.front();
  const FreshBuffer fresh(total_size(pieces));
  std::byte* next = fresh.bytes.data();
  for (const Buffer& piece : pieces) next = std::copy_n(piece.data(), piece.size(), next);
  return fresh.buffer;
}

}  // namespace tp
