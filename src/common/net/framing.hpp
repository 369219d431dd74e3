// Frames as bytes. No I/O; docs/transport.md has the format.
#pragma once

#include <array>
#include <optional>

#include "common/env/network.hpp"

namespace tp::net {

constexpr size_t kFrameHeaderBytes = 32;

// What goes before the frame's head and payload. Together they may not exceed kMaxPoolFrameBytes.
Buffer encode_header(const Frame& frame);

// A head or a payload on its way in. Its memory is allocated late, so a peer that announces a large frame and
// then stalls costs little, and the bytes land in memory that was in use a moment ago.
class Section {
 public:
  explicit Section(size_t size = 0) : size_(size) {}

  [[nodiscard]] size_t missing() const { return size_ - filled_; }
  void copy_from(ByteSpan& input);
  // Where the missing bytes belong. Follow it with advance().
  std::span<std::byte> space();
  void advance(size_t size) { filled_ += size; }
  [[nodiscard]] Buffer buffer() const { return memory_ ? memory_->buffer : Buffer(); }

 private:
  size_t size_;
  size_t filled_ = 0;
  std::vector<std::byte> early_;  // What came before there was memory_.
  std::optional<FreshBuffer> memory_;
};

class FrameDecoder {
 public:
  // `max_bytes` limits a frame's head and payload together.
  explicit FrameDecoder(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Consumes `input` up to the end of the next frame, or all of it. After an error the stream is useless.
  Result<std::optional<Frame>> next(ByteSpan& input);
  // The head or payload that is arriving; it misses nothing between frames. Bytes may be put there directly.
  Section& section() { return section_; }

 private:
  enum class Step : uint8_t { kHeader, kHead, kPayload };
  Result<> begin_frame();

  size_t max_bytes_;
  Step step_ = Step::kHeader;
  size_t header_filled_ = 0;
  std::array<std::byte, kFrameHeaderBytes> header_{};
  Buffer head_;
  Section section_;
};

}  // namespace tp::net
