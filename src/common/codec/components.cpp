#include "common/codec/components.hpp"

#include "common/codec/chunk_format.hpp"
#include "common/codec/triples.hpp"

namespace tp::codec {
namespace {

// Each component's values, one component after the other.
std::byte* planes() { return Workspace::of_this_thread().planes.as<std::byte>(); }

std::span<std::byte> plane(Dtype dtype, const Extent& extent, size_t component) {
  const size_t bytes = cells_in(extent) * size_of(scalar_of(dtype));
  return {planes() + component * bytes, bytes};
}

// From cells to planes if `kSplit`, and otherwise back.
template <bool kSplit>
void rearrange(Dtype dtype, size_t count, const std::byte* source, std::byte* target) {
  with_scalar(dtype, [=]<class T>(T /*zero*/) {
    const size_t components = components_of(dtype);
    const auto* from = reinterpret_cast<const T*>(source);
    auto* to = reinterpret_cast<T*>(target);
    size_t done = 0;
    if constexpr (std::is_floating_point_v<T>) {
      if (components == 3) done = (kSplit ? triples<T>().split : triples<T>().join)(from, count, to);
    }
    for (size_t component = 0; component < components; ++component) {
#pragma GCC unroll 4
      for (size_t i = done; i < count; ++i) {
        const size_t in_cells = i * components + component;
        const size_t in_planes = component * count + i;
        std::memcpy(to + (kSplit ? in_planes : in_cells), from + (kSplit ? in_cells : in_planes), sizeof(T));
      }
    }
  });
}

}  // namespace

EncodedChunk encode_components(const CodecSettings& settings, const Extent& extent, ByteSpan values) {
  const size_t components = components_of(settings.dtype);
  CodecSettings scalar = settings;
  scalar.dtype = scalar_of(settings.dtype);
  rearrange<true>(settings.dtype, cells_in(extent), values.data(), planes());
  Buffers parts;
  Stats stats;
  for (size_t component = 0; component < components; ++component) {
    EncodedChunk part = encode_chunk(scalar, extent, plane(settings.dtype, extent, component));
    parts.push_back(std::move(part.bytes));
    stats.merge(part.stats);
    stats.parts.push_back(std::move(part.stats));
  }
  return {join_components(parts), std::move(stats)};
}

Buffer join_components(const Buffers& parts) {
  const ChunkHeader header{.method = Method::kComponents};
  std::vector<uint32_t> sizes(parts.size());
  std::ranges::transform(parts, sizes.begin(), &Buffer::size);
  Buffers pieces{Buffer::borrow(std::as_bytes(std::span(&header, 1)).first(kRawHeaderBytes)),
                 Buffer::borrow(std::as_bytes(std::span(sizes)))};
  pieces.insert(pieces.end(), parts.begin(), parts.end());
  return join(pieces);
}

std::vector<ByteSpan> split_components(Dtype dtype, ByteSpan body) {
  std::vector<ByteSpan> parts(components_of(dtype));
  if (body.size() < parts.size() * sizeof(uint32_t)) return {};
  ByteSpan rest = body.subspan(parts.size() * sizeof(uint32_t));
  for (size_t component = 0; component < parts.size(); ++component) {
    const auto size = load<uint32_t>(&body[component * sizeof(uint32_t)]);
    if (size > rest.size()) return {};
    parts[component] = rest.first(size);
    rest = rest.subspan(size);
  }
  if (!rest.empty()) return {};
  return parts;
}

bool decode_components(Dtype dtype, const Extent& extent, ByteSpan body, std::span<std::byte> values,
                       bool skims) {
  const std::vector<ByteSpan> parts = split_components(dtype, body);
  if (parts.empty()) return false;
  const Dtype scalar = scalar_of(dtype);
  for (size_t component = 0; component < parts.size(); ++component) {
    if (!(skims ? check_chunk(scalar, extent, parts[component])
                : decode_chunk(scalar, extent, parts[component], plane(dtype, extent, component))))
      return false;
  }
  if (!skims) rearrange<false>(dtype, cells_in(extent), planes(), values.data());
  return true;
}

}  // namespace tp::codec
