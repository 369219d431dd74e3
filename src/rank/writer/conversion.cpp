#include "rank/writer/conversion.hpp"

#include "common/format/chunks.hpp"
#include "common/format/narrowing.hpp"

namespace tp {

Result<ArrayView> copy_as_stored(const FieldSpec& field, const ArrayView& source, std::byte* target) {
  if (!field.narrowed) {
    const ArrayView copy = copy_in_c_order(source, target);
    if (is_bool(field.dtype)) {
      for (std::byte& cell : std::span(target, copy.size_bytes())) cell = std::min(cell, std::byte{1});
    }
    return copy;
  }
  const Box all{.extent = source.extent, .stack = {.extent = source.stack}};
  const FreshBuffer ordered(source.in_c_order() ? 0 : std::min(source.size_bytes(), kMaxChunkBytes));
  for (const Chunk& chunk : chunks_of(all, source.dtype)) {
    ArrayView doubles = source.part(chunk.box);
    if (!doubles.in_c_order()) doubles = copy_in_c_order(doubles, ordered.bytes.data());
    const Result<> done =
        narrow(field, {doubles.data, chunk.size}, {target + chunk.offset / 2, chunk.size / 2});
    if (!done) return fail(done.error());
  }
  return c_order_view(target, field.dtype, all);
}

std::vector<ArrayView> box_and_layers(const ArrayView& source, Rim rim) {
  Box box{.stack = {.extent = source.stack}};
  std::ranges::transform(source.extent, with_rim({}, rim).extent, box.extent.begin(), std::minus());
  std::vector<ArrayView> parts;
  for (const Box& part : box_and_layers(box, rim)) parts.push_back(source.part(part));
  return parts;
}

}  // namespace tp
