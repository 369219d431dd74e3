#include "common/net/outbox.hpp"

#include <climits>

namespace tp::net {
namespace {

constexpr size_t kIdleCapacity = 8;

}  // namespace

void Outbox::push(Buffer piece) {
  if (piece.empty()) return;
  bytes_ += piece.size();
  pieces_.push_back(std::move(piece));
}

void Outbox::append(Outbox other) {
  for (Buffer& piece : other.pieces_) push(std::move(piece));
}

void Outbox::copy_pieces() {
  size_t offset = 0;
  for (Buffer& piece : std::span(pieces_).subspan(first_)) {
    if (offset >= copied_bytes_) piece = Buffer::copy_of(piece.span());
    offset += piece.size();
  }
  copied_bytes_ = bytes_;
}

Outbox Outbox::front(size_t bytes) const {
  Outbox part;
  for (size_t i = first_; i < pieces_.size() && part.bytes() < bytes; ++i) part.push(pieces_[i]);
  return part;
}

Result<bool> Outbox::send_some(int socket, size_t budget) {
  std::array<iovec, IOV_MAX> vectors;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  size_t offered = 0;
  for (; first_ + count < pieces_.size() && count < vectors.size() && offered < budget; ++count) {
    const Buffer& piece = pieces_[first_ + count];
    // A piece that ends soon after the budget goes whole: the receiver is waiting for all of it.
    const size_t size = std::min(piece.size(), 2 * budget - offered);
    vectors[count] = {const_cast<std::byte*>(piece.data()), size};
    offered += size;
  }
  const Result<size_t> sent = Socket::send(socket, std::span(vectors).first(count));
  if (!sent) return fail(sent.error());
  drop(*sent);
  return *sent == offered;
}

void Outbox::drop(size_t size) {
  bytes_ -= size;
  copied_bytes_ -= std::min(copied_bytes_, size);
  while (size > 0 && size >= pieces_[first_].size()) size -= std::exchange(pieces_[first_++], {}).size();
  if (size > 0) pieces_[first_] = pieces_[first_].slice(size, pieces_[first_].size() - size);
  if (2 * first_ >= pieces_.size()) {
    pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<ptrdiff_t>(std::exchange(first_, 0)));
  }
  if (pieces_.empty() && pieces_.capacity() > kIdleCapacity) pieces_.shrink_to_fit();
}

}  // namespace tp::net
