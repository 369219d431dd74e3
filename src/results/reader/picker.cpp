#include "results/reader/picker.hpp"

#include <bit>
#include <cstring>
#include <numeric>

namespace tp {
namespace {

// Positions in a box's array and among the selected cells, or distances there.
struct Move {
  uint64_t from = 0;
  uint64_t to = 0;
};

// The selected cells of a box along one axis of the result: listed, masked, or else evenly spaced.
struct Moves {
  uint64_t count = 1;
  Move step;
  std::vector<Move> listed;
  std::vector<CellMask::Stretch> masked;

  [[nodiscard]] bool is_even() const { return listed.empty() && masked.empty(); }

  template <class Visit>
  void for_each(Move at, Visit visit) const {
#pragma GCC unroll 4
    for (const Move& move : listed) visit(Move{at.from + move.from, at.to + move.to});
    // Copies, since to the compiler any byte that is written may be a member.
    const auto [steps, by] = std::pair(is_even() ? count : 0, step);
    const auto evenly = [visit, by = by](Move first, uint64_t cells) {
#pragma GCC unroll 4
      for (uint64_t i = 0; i < cells; ++i) visit(Move{first.from + i * by.from, first.to + i * by.to});
    };
    evenly(at, steps);
    for (const CellMask::Stretch& stretch : masked) {
      Move next{at.from + stretch.position, at.to + stretch.rank * by.to};
      if (stretch.bits == UINT64_MAX) {
        evenly(next, std::numeric_limits<uint64_t>::digits);
        continue;
      }
      for (uint64_t bits = stretch.bits; bits != 0; bits &= bits - 1, next.to += by.to)
        visit(Move{next.from + std::countr_zero(bits) * by.from, next.to});
    }
  }
};

template <class Copy>
void for_each_move(std::span<const Moves> axes, Move at, const Copy& copy) {
  if (axes.size() == 1) return axes[0].for_each(at, copy);
  axes[0].for_each(at, [&](Move next) { for_each_move(axes.subspan(1), next, copy); });
}

// The distance between neighbours along each axis of a C-order array.
Point pitches_of(const Point& lengths) {
  Point pitches = kOnes;
  for (size_t axis = kMaxAxes - 1; axis > 0; --axis) pitches[axis - 1] = pitches[axis] * lengths[axis];
  return pitches;
}

void copy_moves(std::vector<Moves> axes, Move first, Dtype dtype, std::span<const uint32_t> components,
                const std::byte* from, std::byte* to) {
  const size_t cell = size_of(dtype);
  size_t run = cell;
  if (components.empty() && !axes.empty() && axes.back().is_even() && axes.back().step.from == 1 &&
      axes.back().step.to == 1) {
    run *= axes.back().count;
    axes.pop_back();
  }
  if (axes.empty()) axes.emplace_back();
  with_scalar(dtype, [&](auto zero) {
    constexpr size_t kScalar = sizeof zero;  // A size that is a constant makes each copy one instruction.
    if (!components.empty()) {
      for_each_move(axes, first, [=](Move at) {
        for (size_t i = 0; i < components.size(); ++i) {
          std::memcpy(to + (at.to * components.size() + i) * kScalar,
                      from + at.from * cell + components[i] * kScalar, kScalar);
        }
      });
    } else if (run == kScalar) {
      for_each_move(axes, first,
                    [=](Move at) { std::memcpy(to + at.to * kScalar, from + at.from * kScalar, kScalar); });
    } else {
      for_each_move(axes, first,
                    [=](Move at) { std::memcpy(to + at.to * cell, from + at.from * cell, run); });
    }
  });
}

}  // namespace

Picker::Buckets::Buckets(const Selection& cells, std::vector<size_t> listed_axes, const Point& usual)
    : axes(std::move(listed_axes)), entries_(cells.lists[axes[0]].size()) {
  Point last{};
  for (const size_t axis : axes) {
    last[axis] = std::ranges::max(cells.lists[axis]);
    shifts_[axis] = std::bit_width(usual[axis] / 2);
  }
  while (true) {  // Until there are no more buckets than entries.
    for (const size_t axis : axes) counts_[axis] = (last[axis] >> shifts_[axis]) + 1;
    if (std::accumulate(counts_.begin(), counts_.end(), 1.0, std::multiplies<double>()) <=
        static_cast<double>(entries_.size()))
      break;
    ++shifts_[std::ranges::max_element(counts_) - counts_.begin()];
  }
  const auto bucket_of = [&](uint64_t entry) {
    uint64_t bucket = 0;
    for (const size_t axis : axes)
      bucket = bucket * counts_[axis] + (cells.lists[axis][entry] >> shifts_[axis]);
    return bucket;
  };
  starts_.resize(pitches_of(counts_)[0] * counts_[0] + 1);
  for (uint64_t entry = 0; entry < entries_.size(); ++entry) ++starts_[bucket_of(entry)];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  for (uint64_t entry = entries_.size(); entry-- > 0;) entries_[--starts_[bucket_of(entry)]] = entry;
}

template <class Visit>
void Picker::Buckets::for_each_in(const Selection& cells, const Box& box, Visit visit) const {
  const Point first = box.first();
  const Point lengths = box.lengths();
  const Point pitches = pitches_of(lengths);
  Point low{};
  Point spans = kOnes;
  for (const size_t axis : axes) {
    low[axis] = first[axis] >> shifts_[axis];
    if (lengths[axis] == 0 || low[axis] >= counts_[axis]) return;
    spans[axis] =
        std::min(counts_[axis], ((first[axis] + lengths[axis] - 1) >> shifts_[axis]) + 1) - low[axis];
  }
  const Point periods = pitches_of(spans);
  for (uint64_t near = 0; near < periods[0] * spans[0]; ++near) {
    uint64_t bucket = 0;
    for (const size_t axis : axes)
      bucket = bucket * counts_[axis] + low[axis] + near / periods[axis] % spans[axis];
    for (uint64_t at = starts_[bucket]; at < starts_[bucket + 1]; ++at) {
      bool inside = true;
      uint64_t position = 0;
      for (const size_t axis : axes) {
        const uint64_t index =
            cells.lists[axis][entries_[at]] - first[axis];  // Huge if it lies before the box.
        inside &= index < lengths[axis];
        position += index * pitches[axis];
      }
      if (inside && !visit(entries_[at], position)) return;
    }
  }
}

Picker::Picker(const Selection& cells, const Point& usual) : cells_(cells) {
  std::vector<std::vector<size_t>> groups;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (cells.lists[axis].empty()) continue;
    (cells.paired && !groups.empty() ? groups.back() : groups.emplace_back()).push_back(axis);
  }
  for (std::vector<size_t>& axes : groups) lists_.emplace_back(cells, std::move(axes), usual);
}

bool Picker::is_sliced(size_t axis) const {
  return cells_.lists[axis].empty() && !(cells_.mask && cells_.mask->covers(axis));
}

uint64_t Picker::count_in(const Box& box, uint64_t enough_of_a_list) const {
  const Point along = cells_.positions_in(box).lengths();
  uint64_t count = 1;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) count *= is_sliced(axis) ? along[axis] : 1;
  if (cells_.mask && count > 0)
    count *=
        enough_of_a_list == 1 ? static_cast<uint64_t>(cells_.mask->meets(box)) : cells_.mask->count_in(box);
  for (const Buckets& list : lists_) {
    uint64_t found = 0;
    if (count > 0)
      list.for_each_in(cells_, box, [&](uint64_t, uint64_t) { return ++found < enough_of_a_list; });
    count *= found;
  }
  return count;
}

uint64_t Picker::count_in(const Box& box) const { return count_in(box, UINT64_MAX); }

bool Picker::meets(const Box& box) const { return count_in(box, 1) > 0; }

void Picker::gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const {
  const Box part = cells_.positions_in(box);
  const Point from = pitches_of(box.lengths());
  const Point to = pitches_of(cells_.lengths());
  Move first;
  std::vector<Moves> axes;
  auto list = lists_.begin();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    Moves moves;
    if (is_sliced(axis)) {
      const Slice slice = cells_.along(axis);
      first.from += (slice.start + part.first()[axis] * slice.stride - box.first()[axis]) * from[axis];
      first.to += part.first()[axis] * to[axis];
      moves = {part.lengths()[axis], {slice.stride * from[axis], to[axis]}};
    } else if (list != lists_.end() && list->axes[0] == axis) {
      (list++)->for_each_in(cells_, box, [&](uint64_t entry, uint64_t position) {
        moves.listed.push_back({position, entry * to[axis]});
        return true;
      });
      moves.count = moves.listed.size();
    } else if (cells_.mask && cells_.mask->first_axis() == axis) {
      moves = {.step = {from[cells_.mask->last_axis()], to[axis]}, .masked = cells_.mask->stretches_in(box)};
      moves.count = moves.masked.size();
    }
    if (moves.count == 0) return;
    if (moves.count > 1 || !moves.is_even()) axes.push_back(std::move(moves));
  }
  copy_moves(std::move(axes), first, dtype, cells_.components, source.data(), selected.data());
}

}  // namespace tp
