#include "common/codec/frame.hpp"

#include "common/base/digest.hpp"
#include "common/codec/chunk_format.hpp"
#include "common/codec/tokens.hpp"

namespace tp::codec {

namespace {

uint8_t version_of(Method method) { return method == Method::kWave ? kWaveVersion : kModelledVersion; }

}  // namespace

uint32_t hash_of_values(ByteSpan values) { return static_cast<uint32_t>(checksum(values)); }

Buffer write_frame(const Frame& frame) {
  const std::array start{version_of(frame.method), static_cast<uint8_t>(frame.method)};
  const std::array<uint32_t, 4> numbers{frame.cells, frame.hash, frame.escapes,
                                        static_cast<uint32_t>(frame.body.size())};
  const std::array mask_size{static_cast<uint32_t>(frame.mask.size())};
  const auto piece = [](const auto& items) { return Buffer::borrow(std::as_bytes(std::span(items))); };
  Buffers pieces{piece(start), piece(numbers), piece(frame.body)};
  if (frame.escapes > 0 && frame.method != Method::kWave)
    pieces.insert(pieces.end(), {piece(mask_size), piece(frame.mask)});
  if (frame.escapes > 0) pieces.push_back(piece(frame.patterns));
  return join(pieces);
}

std::optional<Frame> read_frame(std::span<const uint8_t> chunk) {
  std::span rest = chunk.subspan(kRawHeaderBytes);
  const auto take_number = [&](uint32_t& number) {
    if (rest.size() < sizeof number) return false;
    number = load<uint32_t>(rest.data());
    rest = rest.subspan(sizeof number);
    return true;
  };
  const auto take_stream = [&](std::span<const uint8_t>& stream) {
    uint32_t size = 0;
    if (!take_number(size) || size < kLeastStreamBytes || size > rest.size()) return false;
    stream = rest.first(size);
    rest = rest.subspan(size);
    return true;
  };
  Frame frame{.method = Method{chunk[1]}};
  if (chunk[0] != version_of(frame.method) || !take_number(frame.cells) || !take_number(frame.hash) ||
      !take_number(frame.escapes) || !take_stream(frame.body) || frame.escapes > frame.cells) {
    return std::nullopt;
  }
  if (frame.escapes > 0 && frame.method != Method::kWave && !take_stream(frame.mask)) return std::nullopt;
  // The patterns have format 1, so frames do not nest.
  if (frame.escapes == 0 ? !rest.empty() : rest.empty() || rest[0] != kFormatVersion) return std::nullopt;
  frame.patterns = std::as_bytes(rest);
  return frame;
}

}  // namespace tp::codec
