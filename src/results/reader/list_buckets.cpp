#include "results/reader/list_buckets.hpp"

#include <sys/mman.h>

#include <bit>
#include <numeric>

#include "common/base/parallel.hpp"

namespace tp {
namespace {

constexpr uint64_t kEntryBits = 16;
constexpr uint64_t kEntriesOfABatch = uint64_t{1} << kEntryBits;

constexpr uint64_t low_bits(uint64_t count) { return (uint64_t{1} << count) - 1; }

// Only a hint.
void ask_for_huge_pages(std::span<std::byte> bytes) {
  constexpr size_t kHugePage = size_t{2} << 20;
  void* start = bytes.data();
  size_t size = bytes.size();
  if (std::align(kHugePage, kHugePage, start, size) != nullptr) ::madvise(start, size, MADV_HUGEPAGE);
}

// How a bucket lies in a box, along one axis.
struct BucketAxis {
  uint64_t corner = 0;  // Huge if it lies before the box.
  uint64_t shift = 0;
  uint64_t length = 1;  // These two are the box's.
  uint64_t pitch = 0;
};
using BucketAxes = std::array<BucketAxis, kMaxAxes>;  // The listed ones, from the last.

// Each move is written and then kept or not, since no branch could be predicted at a box's edge.
template <size_t kAxes>
CellMove* write_moves(std::span<const uint64_t> words, BucketAxes axes, uint64_t first_entry, uint64_t pitch,
                      CellMove* __restrict moves) {
  for (const uint64_t word : words) {
    uint64_t place = word >> kEntryBits;
    uint64_t position = 0;
    bool inside = true;
#pragma GCC unroll 5
    for (size_t axis = 0; axis < kAxes; ++axis) {
      const uint64_t index = axes[axis].corner + (place & low_bits(axes[axis].shift));
      place >>= axes[axis].shift;
      inside &= index < axes[axis].length;
      position += index * axes[axis].pitch;
    }
    *moves = {position, (first_entry + (word & low_bits(kEntryBits))) * pitch};
    moves += static_cast<size_t>(inside);
  }
  return moves;
}

}  // namespace

ListBuckets::ListBuckets(const Selection& cells, std::vector<size_t> axes, const Point& usual, size_t threads)
    : cells_(cells), axes_(std::move(axes)), memory_(cells.lists[axes_[0]].size_bytes()) {
  ask_for_huge_pages(memory_.bytes);
  const std::span words(reinterpret_cast<uint64_t*>(memory_.bytes.data()), cells.lists[axes_[0]].size());
  for (uint64_t first = 0; first < words.size(); first += kEntriesOfABatch)
    batches_.push_back({first, words.subspan(first, std::min(kEntriesOfABatch, words.size() - first))});
  (void)for_each_in_parallel(batches_.size(), threads, [&](size_t batch) {
    lay_grid(batches_[batch], usual);
    sort(batches_[batch]);
    return Result<>();
  });
}

void ListBuckets::lay_grid(Batch& batch, const Point& usual) const {
  for (const size_t axis : axes_) {
    uint64_t lowest = UINT64_MAX;
    uint64_t highest = 0;
    for (const uint64_t index : cells_.lists[axis].subspan(batch.first_entry, batch.words.size())) {
      lowest = std::min(lowest, index);  // ranges::minmax would branch on each pair.
      highest = std::max(highest, index);
    }
    batch.lowest[axis] = lowest;
    batch.highest[axis] = highest;
    // Buckets that cannot line up with the boxes are smaller, so that less of them juts out.
    batch.shifts[axis] = std::bit_width(usual[axis] / (std::has_single_bit(usual[axis]) ? 2 : 4));
  }
  while (true) {  // Until there are no more buckets than entries, or two along each axis.
    double buckets = 1;
    for (const size_t axis : axes_) buckets *= static_cast<double>(batch.further_buckets(axis)) + 1;
    if (buckets <= static_cast<double>(std::max<size_t>(batch.words.size(), 1U << kMaxAxes)))
      return batch.starts.resize(static_cast<size_t>(buckets) + 1);
    ++batch.shifts[std::ranges::max(axes_, {}, [&](size_t axis) { return batch.further_buckets(axis); })];
  }
}

void ListBuckets::sort(Batch& batch) const {
  const size_t count = batch.words.size();
  std::vector<uint32_t> buckets(count);
  std::vector<uint64_t> places(count);
  uint64_t bits = kEntryBits;
  for (const size_t axis : axes_) {
    const uint64_t* const indexes = &cells_.lists[axis][batch.first_entry];
    const uint64_t shift = batch.shifts[axis];
    const uint64_t first = batch.first_bucket(axis);
    const uint64_t further = batch.further_buckets(axis);
    for (size_t entry = 0; entry < count; ++entry) {
      const uint64_t index = indexes[entry];
      // The limit keeps it in bounds even if the caller has changed the list.
      buckets[entry] = buckets[entry] * (further + 1) + std::min((index >> shift) - first, further);
      places[entry] = places[entry] << shift | (index & low_bits(shift));
    }
    bits += shift;
  }
  batch.has_places = bits <= std::numeric_limits<uint64_t>::digits;
  for (const uint32_t bucket : buckets) ++batch.starts[bucket];
  std::partial_sum(batch.starts.begin(), batch.starts.end(), batch.starts.begin());
  for (size_t entry = count; entry-- > 0;)
    batch.words[--batch.starts[buckets[entry]]] = places[entry] << kEntryBits | entry;
}

void ListBuckets::add_moves(const Batch& batch, const Box& box, uint64_t pitch,
                            std::vector<CellMove>& moves) const {
  const Point first = box.first();
  const Point lengths = box.lengths();
  const Point pitches = pitches_of(lengths);
  Point low{};
  Point high{};
  for (const size_t axis : axes_) {
    const uint64_t last = first[axis] + lengths[axis] - 1;
    if (lengths[axis] == 0 || first[axis] > batch.highest[axis] || last < batch.lowest[axis]) return;
    low[axis] = std::max(first[axis], batch.lowest[axis]) >> batch.shifts[axis];
    high[axis] = std::min(last, batch.highest[axis]) >> batch.shifts[axis];
  }
  const auto advance = [&](Point& near) {
    for (size_t axis = kMaxAxes; axis-- > 0; near[axis] = low[axis]) {
      if (near[axis]++ < high[axis]) return true;
    }
    return false;
  };
  Point near = low;
  BucketAxes placed;
  do {
    uint64_t bucket = 0;
    for (size_t left = axes_.size(); const size_t axis : axes_) {
      const uint64_t shift = batch.shifts[axis];
      bucket = bucket * (batch.further_buckets(axis) + 1) + near[axis] - batch.first_bucket(axis);
      placed[--left] = {(near[axis] << shift) - first[axis], shift, lengths[axis], pitches[axis]};
    }
    const auto words = batch.words.first(batch.starts[bucket + 1]).subspan(batch.starts[bucket]);
    if (batch.has_places) {
      moves.resize(moves.size() + words.size());
      const auto write = axes_.size() <= 3 ? write_moves<3> : write_moves<kMaxAxes>;
      CellMove* const fresh = std::span(moves).last(words.size()).data();
      moves.resize(write(words, placed, batch.first_entry, pitch, fresh) - moves.data());
      continue;
    }
    for (const uint64_t word : words) {
      const uint64_t entry = batch.first_entry + (word & low_bits(kEntryBits));
      Point cell = first;
      for (const size_t axis : axes_) cell[axis] = cells_.lists[axis][entry];
      if (std::ranges::all_of(axes_, [&](size_t axis) { return cell[axis] - first[axis] < lengths[axis]; }))
        moves.push_back({box.position_of(cell), entry * pitch});
    }
  } while (advance(near));
}

bool ListBuckets::lies_below(const Point& ends) const {
  return std::ranges::all_of(batches_, [&](const Batch& batch) {
    return std::ranges::all_of(axes_, [&](size_t axis) { return batch.highest[axis] < ends[axis]; });
  });
}

uint64_t ListBuckets::count_in(const Box& box, uint64_t enough) const {
  uint64_t count = 0;
  std::vector<CellMove> moves;
  for (auto batch = batches_.begin(); batch != batches_.end() && count < enough; ++batch) {
    moves.clear();
    add_moves(*batch, box, 1, moves);
    count += moves.size();
  }
  return count;
}

std::vector<CellMove> ListBuckets::moves_in(const Box& box, uint64_t pitch) const {
  std::vector<CellMove> moves;
  for (const Batch& batch : batches_) add_moves(batch, box, pitch, moves);
  return moves;
}

}  // namespace tp
