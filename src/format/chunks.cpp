#include "format/chunks.hpp"

#include <cmath>
#include <limits>

namespace tp {
namespace {

// Appends near-equal cuts of `slab` along `axis`. Its extent is 1 on the axes before that one.
void cut_evenly(const Box& slab, size_t axis, uint64_t unit_cells, Dtype dtype, std::vector<Chunk>& chunks) {
  const uint64_t units = slab.extent[axis];
  const uint64_t most = kMaxChunkBytes / counted_size(dtype) / unit_cells;
  const uint64_t count = (units + most - 1) / most;
  for (uint64_t cut = 0; cut < count; ++cut) {
    const uint64_t first = units * cut / count;
    Chunk chunk{.box = slab, .offset = chunks.empty() ? 0 : chunks.back().offset + chunks.back().size};
    chunk.box.start[axis] += first;
    chunk.box.extent[axis] = units * (cut + 1) / count - first;
    chunk.size = chunk.box.cells() * size_of(dtype);
    chunks.push_back(chunk);
  }
}

// A little under fraction * range, since both the range and the product may have been rounded up.
double share_of_range(double fraction, double range) {
  using Limits = std::numeric_limits<double>;
  const double share = fraction * std::min(range, Limits::max()) * (1 - 2 * Limits::epsilon());
  return share >= Limits::min() ? share : 0;
}

}  // namespace

std::vector<Chunk> chunks_of(const Box& box, Dtype dtype) {
  std::vector<Chunk> chunks;
  if (box.cells() == 0) return chunks;
  const Extent unit_cells{box.extent[1] * box.extent[2], box.extent[2], 1};
  size_t axis = 0;
  Box slab = box;
  while (unit_cells[axis] * counted_size(dtype) > kMaxChunkBytes) slab.extent[axis++] = 1;
  for (slab.start[0] = box.start[0]; slab.start[0] < box.end(0); slab.start[0] += slab.extent[0]) {
    for (slab.start[1] = box.start[1]; slab.start[1] < box.end(1); slab.start[1] += slab.extent[1]) {
      cut_evenly(slab, axis, unit_cells[axis], dtype, chunks);
    }
  }
  return chunks;
}

bool is_block_sized(const Box& box, Dtype dtype) {
  double bytes = static_cast<double>(counted_size(dtype));  // Exact near the limit, and cannot overflow.
  for (size_t axis = 0; axis < 3; ++axis) {
    if (box.start[axis] > kMaxFieldCells || box.extent[axis] > kMaxFieldCells) return false;
    bytes *= static_cast<double>(box.extent[axis]);
  }
  return bytes <= kMaxBlockBytes;
}

Digest block_digest(const Box& box, std::span<const Digest> chunk_digests) {
  std::vector<uint64_t> words;
  words.reserve(6 + 2 * chunk_digests.size());
  for (const Extent& part : {box.start, box.extent}) words.insert(words.end(), part.begin(), part.end());
  for (const Digest& digest : chunk_digests) words.insert(words.end(), {digest.high, digest.low});
  return digest_of(std::as_bytes(std::span(words)));
}

CodecSettings codec_settings(const FieldSpec& field, double block_range) {
  CodecSettings settings{.dtype = field.dtype,
                         .mode = field.codec,
                         .error = field.bound == BoundKind::kLossless ? 0 : field.error,
                         .pointwise = field.bound == BoundKind::kPointwise,
                         .fill_value = field.fill_value};
  if (field.bound == BoundKind::kRangeRelative) settings.error = share_of_range(field.error, block_range);
  return settings;
}

}  // namespace tp
