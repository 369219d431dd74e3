#include "common/net/framing.hpp"

#include <algorithm>
#include <bit>
#include <cstddef>

#include "common/base/digest.hpp"

namespace tp::net {
namespace {

constexpr size_t kMaxEarlyBytes = size_t{64} << 10;

struct Header {
  uint64_t call;
  uint32_t head_bytes;
  uint32_t payload_bytes;
  uint64_t head_checksum;
  uint16_t type;
  uint8_t kind;
  uint8_t reserved;
  uint32_t header_checksum;  // Apart from the head's, so that a damaged size is never waited for.

  [[nodiscard]] uint32_t expected_checksum() const {
    return static_cast<uint32_t>(
        checksum(std::as_bytes(std::span(this, 1)).first(offsetof(Header, header_checksum))));
  }
};
static_assert(sizeof(Header) == kFrameHeaderBytes && std::endian::native == std::endian::little);

}  // namespace

Buffer encode_header(const Frame& frame) {
  auto header =
      std::make_shared<Header>(Header{.call = frame.call,
                                      .head_bytes = static_cast<uint32_t>(frame.head.size()),
                                      .payload_bytes = static_cast<uint32_t>(total_size(frame.payload)),
                                      .head_checksum = checksum(frame.head.span()),
                                      .type = frame.type,
                                      .kind = frame.kind});
  header->header_checksum = header->expected_checksum();
  const ByteSpan bytes = std::as_bytes(std::span(header.get(), 1));
  return {std::move(header), bytes};
}

void Section::copy_from(ByteSpan& input) {
  const ByteSpan bytes = input.first(std::min(missing(), input.size()));
  if (bytes.empty()) return;
  input = input.subspan(bytes.size());
  if (!memory_ && bytes.size() < missing() && filled_ + bytes.size() <= kMaxEarlyBytes) {
    early_.insert(early_.end(), bytes.begin(), bytes.end());
  } else {
    std::copy(bytes.begin(), bytes.end(), space().data());
  }
  advance(bytes.size());
}

std::span<std::byte> Section::space() {
  if (!memory_) {
    const std::vector<std::byte> early = std::exchange(early_, {});
    std::copy(early.begin(), early.end(), memory_.emplace(size_).bytes.data());
  }
  return memory_->bytes.subspan(filled_);
}

Result<> FrameDecoder::begin_frame() {
  const auto header = std::bit_cast<Header>(header_);
  if (header.header_checksum != header.expected_checksum()) {
    return fail(Code::kUnavailable, "a frame's header arrived damaged");
  }
  if (const size_t size = size_t{header.head_bytes} + header.payload_bytes; size > max_bytes_) {
    return fail(Code::kUnavailable, "a frame of {} bytes is over the limit of {}", size, max_bytes_);
  }
  section_ = Section(header.head_bytes);
  header_filled_ = 0;
  step_ = Step::kHead;
  return {};
}

Result<std::optional<Frame>> FrameDecoder::next(ByteSpan& input) {
  if (step_ == Step::kHeader) {
    const size_t size = std::min(header_.size() - header_filled_, input.size());
    std::copy_n(input.data(), size, header_.data() + header_filled_);
    input = input.subspan(size);
    header_filled_ += size;
    if (header_filled_ < header_.size()) return std::nullopt;
    if (const Result<> begun = begin_frame(); !begun) return fail(begun.error());
  }
  const auto header = std::bit_cast<Header>(header_);
  section_.copy_from(input);
  if (step_ == Step::kHead && section_.missing() == 0) {
    head_ = std::exchange(section_, Section(header.payload_bytes)).buffer();
    if (checksum(head_.span()) != header.head_checksum) {
      return fail(Code::kUnavailable, "a frame's head arrived damaged");
    }
    step_ = Step::kPayload;
    section_.copy_from(input);
  }
  if (section_.missing() > 0) return std::nullopt;

  Frame frame{header.kind, header.type, header.call, std::exchange(head_, {}), {}};
  if (header.payload_bytes > 0) frame.payload.push_back(std::exchange(section_, Section()).buffer());
  step_ = Step::kHeader;
  return frame;
}

}  // namespace tp::net
