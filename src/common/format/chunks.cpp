#include "common/format/chunks.hpp"

#include <cmath>
#include <limits>

#include "common/format/narrowing.hpp"

namespace tp {
namespace {

// Appends near-equal cuts of `slab` along `axis`. Its extent is 1 on the axes before that one.
void cut_evenly(const Box& slab, size_t axis, uint64_t unit_cells, Dtype dtype, size_t most_bytes,
                std::vector<Chunk>& chunks) {
  const uint64_t units = slab.lengths()[axis];
  const uint64_t most = most_bytes / counted_size(dtype) / unit_cells;
  const uint64_t count = (units + most - 1) / most;
  for (uint64_t cut = 0; cut < count; ++cut) {
    const uint64_t before = units * cut / count;
    Point first = slab.first();
    Point lengths = slab.lengths();
    first[axis] += before;
    lengths[axis] = units * (cut + 1) / count - before;
    const size_t offset = chunks.empty() ? 0 : chunks.back().offset + chunks.back().size;
    chunks.push_back({Box::of(first, lengths), offset, lengths[axis] * unit_cells * size_of(dtype)});
  }
}

// A little under fraction * range, since both the range and the product may have been rounded up.
double share_of_range(double fraction, double range) {
  using Limits = std::numeric_limits<double>;
  const double share = fraction * std::min(range, Limits::max()) * (1 - 2 * Limits::epsilon());
  return share >= Limits::min() ? share : 0;
}

// A little under what the rounding to float32 leaves of a bound.
double left_by_narrowing(double error, bool pointwise, double largest) {
  const double magnitude = pointwise ? 1 : std::max<double>(largest, std::numeric_limits<float>::min());
  return std::max(error - magnitude * kNarrowingError, 0.0) * (1 - 2 * kNarrowingError);
}

}  // namespace

std::vector<Chunk> chunks_of(const Box& box, Dtype dtype, size_t most_bytes) {
  std::vector<Chunk> chunks;
  if (box.cells() == 0) return chunks;
  if (box.cells() * counted_size(dtype) <= most_bytes) return {{box, 0, box.cells() * size_of(dtype)}};
  Point slab = box.lengths();
  Point slabs = kOnes;  // How many there are along each axis.
  size_t axis = 0;
  uint64_t unit_cells = box.cells() / slab[0];
  for (; unit_cells * counted_size(dtype) > most_bytes; unit_cells /= slab[++axis])
    std::swap(slab[axis], slabs[axis]);
  for_each_row(Box::of(box.first(), slabs), [&](const Point& first) {
    cut_evenly(Box::of(first, slab), axis, unit_cells, dtype, most_bytes, chunks);
  });
  return chunks;
}

bool is_block_sized(const Box& box, Dtype dtype) {
  const Point ends = box.ends();
  if (ends[0] > INT32_MAX || ends[1] > INT32_MAX) return false;
  // Exact near the limit, and cannot overflow.
  double bytes = static_cast<double>(counted_size(dtype)) * static_cast<double>(box.stack.grids());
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
  if (box.stack != Stack{}) {
    for (const auto& part : {box.stack.start, box.stack.extent})
      words.insert(words.end(), part.begin(), part.end());
  }
  for (const Digest& digest : chunk_digests) words.insert(words.end(), {digest.high, digest.low});
  return digest_of(std::as_bytes(std::span(words)));
}

bool needs_range(const FieldSpec& field) {
  return field.bound == (field.narrowed ? BoundKind::kAbsolute : BoundKind::kRangeRelative);
}

double scale_of(const FieldSpec& field, const ValueRange& range) {
  return field.narrowed ? std::max(std::abs(range.min), std::abs(range.max)) : range.max - range.min;
}

CodecSettings codec_settings(const FieldSpec& field, double scale) {
  CodecSettings settings{.dtype = field.dtype,
                         .mode = field.codec,
                         .error = field.bound == BoundKind::kLossless ? 0 : component_error(field),
                         .pointwise = field.bound == BoundKind::kPointwise,
                         .fill_value = field.fill_value};
  if (field.bound == BoundKind::kRangeRelative) settings.error = share_of_range(settings.error, scale);
  if (field.narrowed) settings.error = left_by_narrowing(settings.error, settings.pointwise, scale);
  return settings;
}

}  // namespace tp
