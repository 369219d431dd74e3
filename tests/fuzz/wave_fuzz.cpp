// The wave coding needs more cells than a fuzzer's input has. So here five bytes choose a type and a large
// extent, and the rest is repeated to make the cells. The rest is also read as a body, and as damage to a
// good one.
#include "common/codec/wave_chunk.hpp"
#include "common/codec/wave_shape.hpp"

namespace {

// Either slopes with the input as their noise, or the input's bits.
std::vector<std::byte> cells_from(std::span<const uint8_t> input, tp::Dtype dtype, size_t count,
                                  unsigned kind) {
  std::vector<std::byte> cells(count * tp::size_of(dtype));
  for (size_t i = 0; i < cells.size(); ++i) cells[i] = std::byte{input[i % input.size()]};
  if (kind == 0) return cells;
  tp::with_scalar(dtype, [&]<class T>(T /*zero*/) {
    for (size_t i = 0; i < count; ++i) {
      const uint8_t noise = input[i % input.size()];
      if (noise < 250)
        tp::codec::store(&cells[i * sizeof(T)], static_cast<T>((i % 97 << 5 * (kind - 1)) + noise));
    }
  });
  return cells;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 8) return 0;
  const tp::CodecSettings settings{
      .dtype = static_cast<tp::Dtype>(data[0] % 16 < 10 ? data[0] % 16 : data[0] % 2),
      .error = (data[0] >> 5) * 0.3,
      .pointwise = (data[0] & 16) != 0};
  tp::Extent extent{data[1] % 40U + 1, data[2] + 1U, 1};
  extent[2] = tp::codec::divide_up(tp::codec::kLeastWaveCells + data[3], tp::cells_in(extent));
  std::rotate(extent.begin(), extent.begin() + data[4] % 3, extent.end());
  const std::span input(data + 5, size - 5);
  const std::vector<std::byte> cells = cells_from(input, settings.dtype, tp::cells_in(extent), data[4] / 64);
  std::vector<std::byte> values(cells.size());
  const auto decode = [&](const tp::Buffer& chunk) {
    const bool decodes = tp::decode_chunk(settings.dtype, extent, chunk.span(), values).has_value();
    tp::invariant(!decodes || tp::check_chunk(settings.dtype, extent, chunk.span()),
                  "a good chunk is refused");
    return decodes;
  };

  std::vector<uint8_t> body(1000 + input.size());
  for (size_t i = 0; i < body.size(); ++i) body[i] = input[i % input.size()];
  body[1] %= 4;  // So that the sizes of its parts mostly fit.
  body[2] = body[4] = body[5] = 0;
  const std::array<uint8_t, 10> uniform{1, 4};
  decode(tp::codec::write_frame(
      {.method = tp::codec::Method::kWave,
       .cells = static_cast<uint32_t>(tp::cells_in(extent)),
       .escapes = size % 2 == 0 ? 100U : 0U,
       .body = body,
       .patterns = std::as_bytes(std::span(uniform)).first(2 + tp::size_of(settings.dtype))}));

  const tp::Buffer fast = tp::encode_chunk(settings, extent, cells).bytes;
  tp::invariant(decode(fast), "the encoder's output does not decode");
  if (const tp::codec::Method method{static_cast<uint8_t>(fast.text()[1])};
      method == tp::codec::Method::kRaw || method == tp::codec::Method::kUniform)
    return 0;
  const std::vector<std::byte> expected = values;
  const tp::Buffer wave = tp::codec::write_wave_chunk(
      settings.dtype, extent, tp::codec::load<tp::codec::ChunkHeader>(fast.data()), expected);
  tp::invariant(decode(wave) && values == expected, "the wave coding changed a value");

  // The model ends the body.
  const std::span good(tp::codec::cells_of<uint8_t>(wave.span()), wave.size());
  tp::codec::Frame frame = tp::codec::read_frame(good).value();
  std::vector<uint8_t> damaged(frame.body.begin(), frame.body.end());
  for (size_t i = 0; i + 3 <= std::min<size_t>(input.size(), 12); i += 3)
    damaged[damaged.size() - 1 - tp::codec::load<uint16_t>(&input[i]) % damaged.size()] ^= input[i + 2];
  frame.body = damaged;
  decode(tp::codec::write_frame(frame));
  return 0;
}
