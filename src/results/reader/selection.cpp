#include "results/reader/selection.hpp"

#include <cstring>

#include "results/reader/picker.hpp"

namespace tp {
namespace {

template <class T>
void fill_with(T value, std::span<std::byte> values) {
  for (size_t at = 0; at < values.size(); at += sizeof(T)) std::memcpy(&values[at], &value, sizeof(T));
}

}  // namespace

Selection Selection::all_of(const Box& box) {
  Selection cells;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) cells.set(axis, {box.first()[axis], box.lengths()[axis]});
  return cells;
}

Slice Selection::along(size_t axis) const {
  if (axis < kStackAxes) return outer[axis];
  return {start[axis - kStackAxes], count[axis - kStackAxes], stride[axis - kStackAxes]};
}

void Selection::set(size_t axis, const Slice& slice) {
  if (axis < kStackAxes) {
    outer[axis] = slice;
  } else {
    start[axis - kStackAxes] = slice.start;
    count[axis - kStackAxes] = slice.count;
    stride[axis - kStackAxes] = slice.stride;
  }
}

Point Selection::lengths() const {
  Point all{};
  bool is_first = true;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    all[axis] = along(axis).count;
    if (!lists[axis].empty()) all[axis] = std::exchange(is_first, false) || !paired ? lists[axis].size() : 1;
    if (mask && mask->covers(axis)) all[axis] = axis == mask->first_axis() ? mask->count() : 1;
  }
  return all;
}

Box Selection::packed() const {
  return Box::of({outer[0].start, outer[1].start, start[0], start[1], start[2]},
                 {outer[0].count, outer[1].count, count[0], count[1], count[2]});
}

bool Selection::fits(const Box& domain) const {
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (!lists[axis].empty() && std::ranges::max(lists[axis]) >= domain.lengths()[axis]) return false;
  }
  return slices_fit(domain);
}

bool Selection::slices_fit(const Box& domain) const {
  const Point shape = domain.lengths();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (!lists[axis].empty()) continue;
    const Slice slice = along(axis);
    if (slice.stride == 0 || slice.start > shape[axis]) return false;
    if (slice.count == 0) continue;
    const uint64_t room = shape[axis] - slice.start;
    if (room == 0 || slice.count - 1 > (room - 1) / slice.stride) return false;
  }
  return true;
}

bool Selection::dense() const {
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (const Slice slice = along(axis); slice.stride != 1 && slice.count > 1) return false;
    if (!lists[axis].empty()) return false;
  }
  return components.empty() && !mask;
}

Box Selection::positions_in(const Box& box) const {
  Point first = box.first();
  Point lengths{};
  const Point ends = box.ends();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    const auto selected_before = [slice = along(axis)](uint64_t cell) {
      return cell <= slice.start ? 0 : std::min(slice.count, (cell - slice.start - 1) / slice.stride + 1);
    };
    first[axis] = selected_before(first[axis]);
    lengths[axis] = selected_before(ends[axis]) - first[axis];
  }
  return Box::of(first, lengths);
}

void Selection::gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const {
  Picker(*this, box.lengths()).gather(dtype, box, source, selected);
}

void fill_cells(Dtype dtype, double value, std::span<std::byte> values) {
  with_scalar(dtype, [&]<class T>(T /*zero*/) { fill_with(static_cast<T>(value), values); });
}

}  // namespace tp
