// The first four bytes choose a type and an extent. The rest is decoded as a chunk. It is also encoded as
// values, and that encoding is decoded whole and then damaged, which gets past the header's checks.
#include <cstring>

#include "common/codec/frame.hpp"

namespace {

bool decode(tp::Dtype dtype, const tp::Extent& extent, tp::ByteSpan chunk, std::span<std::byte> values) {
  const bool decodes = tp::decode_chunk(dtype, extent, chunk, values).has_value();
  // Only decoding checks the hash that a chunk of format 2 or 3 has, which may be that of a component.
  const bool hashed = tp::components_of(dtype) > 1 || (!chunk.empty() && chunk[0] >= std::byte{2});
  const bool passes = tp::check_chunk(dtype, extent, chunk).has_value();
  tp::invariant(passes == decodes || (passes && hashed), "checking and decoding disagree");
  return decodes;
}

void encode_and_damage(const tp::CodecSettings& settings, tp::ByteSpan input, size_t row, size_t damage_at) {
  const size_t rows = std::min(input.size(), tp::kMaxChunkCells) / tp::size_of(settings.dtype) / row;
  if (rows == 0) return;
  const tp::Extent extent{1, rows, row};
  std::vector<std::byte> values(rows * row * tp::size_of(settings.dtype));
  const tp::EncodedChunk chunk = tp::encode_chunk(settings, extent, input.first(values.size()));
  tp::invariant(chunk.stats.plausible(rows * row), "the statistics are not plausible");
  tp::invariant(decode(settings.dtype, extent, chunk.bytes.span(), values),
                "the encoder's output does not decode");
  tp::invariant(settings.error > 0 || std::memcmp(values.data(), input.data(), values.size()) == 0,
                "lossless coding lost something");

  const tp::Buffer shrunk = tp::shrink_chunk(settings.dtype, extent, chunk.bytes);
  std::vector<std::byte> same(values.size());
  tp::invariant(decode(settings.dtype, extent, shrunk.span(), same) && same == values,
                "shrinking changed a value");

  for (const tp::ByteSpan good : {chunk.bytes.span(), shrunk.span()}) {
    std::vector<std::byte> damaged(good.begin(), good.end());
    damaged[damage_at % damaged.size()] = input.back();
    decode(settings.dtype, extent, damaged, values);
    tp::shrink_chunk(settings.dtype, extent, tp::Buffer::borrow(damaged));
  }
}

// A frame gets any bytes through to the modelled decoders.
void decode_in_frame(tp::Dtype dtype, const tp::Extent& extent, std::span<const uint8_t> body,
                     std::span<std::byte> values) {
  const uint32_t cells = tp::cells_in(extent);
  const std::array<uint8_t, 10> uniform{1, 4};
  const tp::codec::Frame frame{.method = static_cast<tp::codec::Method>(7 + body.size() % 2),
                               .cells = cells,
                               .escapes = body.size() % 3 == 0 ? cells / 2 : 0,
                               .body = body,
                               .mask = body.subspan(body.size() / 2),
                               .patterns = std::as_bytes(std::span(uniform)).first(2 + tp::size_of(dtype))};
  decode(dtype, extent, tp::codec::write_frame(frame).span(), values.first(cells * tp::size_of(dtype)));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 4) return 0;
  const auto scalar = static_cast<tp::Dtype>(data[1] / 4U % 5 * 2 + (data[0] & 1));
  const tp::CodecSettings settings{
      .dtype = tp::with_components(scalar, data[2] / 64U + 1),
      .mode = static_cast<tp::CodecMode>(data[3] % 2 == 1 ? 2 : data[0] >> 1 & 1),
      .error = (data[0] >> 3) * 1e-3,
      .pointwise = (data[0] & 4) != 0};
  const tp::Extent extent{data[1] % 4U + 1, data[2] % 64U + 1, data[3] + 1U};
  const tp::ByteSpan input = std::as_bytes(std::span(data, size)).subspan(4);
  std::vector<std::byte> values(tp::cells_in(extent) * tp::size_of(settings.dtype));
  decode(settings.dtype, extent, input, values);
  decode_in_frame(scalar, extent, {data + 4, size - 4}, values);
  encode_and_damage(settings, input, extent[2], data[1] << 8 | data[2]);
  return 0;
}
