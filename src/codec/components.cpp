#include "codec/components.hpp"

#include "codec/chunk_format.hpp"

namespace tp::codec {
namespace {

// Strides count values.
void copy_values(Dtype dtype, size_t count, const std::byte* from, size_t from_stride, std::byte* to,
                 size_t to_stride) {
  with_scalar(dtype, [=](auto zero) {
#pragma GCC unroll 4
    for (size_t i = 0; i < count; ++i) {
      std::memcpy(to + i * to_stride * sizeof zero, from + i * from_stride * sizeof zero, sizeof zero);
    }
  });
}

std::span<std::byte> room_for_component(Dtype dtype, const Extent& extent) {
  return {Workspace::of_this_thread().component.as<std::byte>(),
          cells_in(extent) * size_of(scalar_of(dtype))};
}

}  // namespace

EncodedChunk encode_components(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  const size_t components = components_of(settings.dtype);
  CodecSettings scalar = settings;
  scalar.dtype = scalar_of(settings.dtype);
  const std::span<std::byte> plain = room_for_component(settings.dtype, extent);
  const ChunkHeader header{.method = Method::kComponents};
  std::vector<uint32_t> sizes(components);
  Buffers pieces{Buffer::borrow(std::as_bytes(std::span(&header, 1)).first(kRawHeaderBytes)),
                 Buffer::borrow(std::as_bytes(std::span(sizes)))};
  Stats stats;
  for (size_t component = 0; component < components; ++component) {
    copy_values(scalar.dtype, cells_in(extent), &values[component * size_of(scalar.dtype)], components,
                plain.data(), 1);
    EncodedChunk part = encode_chunk(scalar, extent, plain);
    sizes[component] = part.bytes.size();
    pieces.push_back(std::move(part.bytes));
    stats.merge(part.stats);
    stats.parts.push_back(std::move(part.stats));
  }
  return {join(pieces), std::move(stats)};
}

bool decode_components(Dtype dtype, const Extent& extent, ByteSpan body, std::span<std::byte> values) {
  const size_t components = components_of(dtype);
  const Dtype scalar = scalar_of(dtype);
  if (body.size() < components * sizeof(uint32_t)) return false;
  const std::span<std::byte> plain = room_for_component(dtype, extent);
  ByteSpan rest = body.subspan(components * sizeof(uint32_t));
  for (size_t component = 0; component < components; ++component) {
    const auto size = load<uint32_t>(&body[component * sizeof(uint32_t)]);
    if (size > rest.size() || !decode_chunk(scalar, extent, rest.first(size), plain)) return false;
    rest = rest.subspan(size);
    copy_values(scalar, cells_in(extent), plain.data(), 1, &values[component * size_of(scalar)], components);
  }
  return rest.empty();
}

}  // namespace tp::codec
