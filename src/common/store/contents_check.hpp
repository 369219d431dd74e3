// A store can prove that it has got the bytes that are in memory, but those may have changed since their
// owner checked them. While this exists, the stores test this thread's writes of them against the owner's
// checksums: once the medium's copy is fixed, and before it is visible.
#pragma once

#include "common/base/running_checksum.hpp"
#include "common/format/record.hpp"

namespace tp {

class ContentsCheck {
 public:
  // `checksums` cover all the contents, in order. Both must outlive it.
  ContentsCheck(const Buffers& contents, std::span<const StoredChunk> checksums);
  ContentsCheck(const ContentsCheck&) = delete;
  ContentsCheck& operator=(const ContentsCheck&) = delete;
  ~ContentsCheck();

  // Whether a store has found the checksums on a copy of the contents, up to their end.
  [[nodiscard]] bool has_passed() const { return has_passed_; }

  // Tests a copy of the contents from `offset` on, where a piece and a checksum must begin. Contents that
  // have no check are compared with the copy.
  class Copy {
   public:
    Copy(const Buffers& contents, uint64_t offset);

    // False if the next bytes are not what they should be.
    [[nodiscard]] bool add(ByteSpan bytes);
    [[nodiscard]] bool is_complete() const { return left_ == 0; }

   private:
    bool has_checksums(ByteSpan bytes);
    bool equals_pieces(ByteSpan bytes);

    ContentsCheck* check_;
    uint64_t left_;
    std::span<const StoredChunk> checksums_;
    std::span<const Buffer> pieces_;
    size_t used_ = 0;  // Of the first checksum's bytes, or else the first piece's.
    RunningChecksum running_;
  };

  // Tests them as they are in memory. True for contents that have no check.
  static bool passes(const Buffers& contents, uint64_t offset = 0);

 private:
  static ContentsCheck* of(const Buffers& contents);

  const Buffers& contents_;
  std::span<const StoredChunk> checksums_;
  bool has_passed_ = false;
};

// Those from `offset` on, where one must begin.
std::span<const Buffer> pieces_from(const Buffers& contents, uint64_t offset);

}  // namespace tp
