#include "common/store/contents_check.hpp"

#include <cstring>

namespace tp {
namespace {

thread_local ContentsCheck* check_of_thread = nullptr;

}  // namespace

std::span<const Buffer> pieces_from(const Buffers& contents, uint64_t offset) {
  std::span<const Buffer> pieces = contents;
  for (; offset > 0; pieces = pieces.subspan(1)) {
    invariant(!pieces.empty() && pieces.front().size() <= offset, "a piece begins at the offset");
    offset -= pieces.front().size();
  }
  return pieces;
}

ContentsCheck::ContentsCheck(const Buffers& contents, std::span<const StoredChunk> checksums)
    : contents_(contents), checksums_(checksums) {
  check_of_thread = this;
}

ContentsCheck::~ContentsCheck() { check_of_thread = nullptr; }

ContentsCheck* ContentsCheck::of(const Buffers& contents) {
  return check_of_thread != nullptr && &check_of_thread->contents_ == &contents ? check_of_thread : nullptr;
}

bool ContentsCheck::passes(const Buffers& contents, uint64_t offset) {
  if (of(contents) == nullptr) return true;
  Copy copy(contents, offset);
  return std::ranges::all_of(pieces_from(contents, offset),
                             [&](const Buffer& piece) { return copy.add(piece.span()); });
}

ContentsCheck::Copy::Copy(const Buffers& contents, uint64_t offset)
    : check_(of(contents)), left_(total_size(contents) - offset), pieces_(pieces_from(contents, offset)) {
  if (check_ == nullptr) return;
  checksums_ = check_->checksums_;
  for (uint64_t skipped = 0; skipped < offset && !checksums_.empty(); checksums_ = checksums_.subspan(1))
    skipped += checksums_.front().size;
}

bool ContentsCheck::Copy::add(ByteSpan bytes) {
  if (bytes.size() > left_ || !(check_ != nullptr ? has_checksums(bytes) : equals_pieces(bytes)))
    return false;
  left_ -= bytes.size();
  if (check_ == nullptr || left_ > 0) return true;
  check_->has_passed_ = used_ == 0;
  return check_->has_passed_;
}

bool ContentsCheck::Copy::has_checksums(ByteSpan bytes) {
  while (!bytes.empty()) {
    if (checksums_.empty()) return false;
    const StoredChunk& chunk = checksums_.front();
    const ByteSpan part = bytes.first(std::min(bytes.size(), chunk.size - used_));
    bytes = bytes.subspan(part.size());
    const bool is_whole = part.size() == chunk.size;
    if (!is_whole) running_.add(part);
    used_ += part.size();
    if (used_ < chunk.size) break;
    if ((is_whole ? checksum(part) : running_.finish()) != chunk.checksum) return false;
    checksums_ = checksums_.subspan(1);
    used_ = 0;
  }
  return true;
}

bool ContentsCheck::Copy::equals_pieces(ByteSpan bytes) {
  while (!bytes.empty()) {
    for (; used_ == pieces_.front().size(); used_ = 0) pieces_ = pieces_.subspan(1);
    const size_t size = std::min(bytes.size(), pieces_.front().size() - used_);
    if (std::memcmp(pieces_.front().data() + used_, bytes.data(), size) != 0) return false;
    bytes = bytes.subspan(size);
    used_ += size;
  }
  return true;
}

}  // namespace tp
