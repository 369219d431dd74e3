#include "results/reader/picker.hpp"

#include <bit>
#include <cstring>

#include "results/reader/masked_copy.hpp"

namespace tp {
namespace {

// The selected cells of a box along one axis of the result: listed, masked, or else evenly spaced.
struct Moves {
  uint64_t count = 1;
  CellMove step;
  std::vector<CellMove> listed;
  std::vector<CellMask::Stretch> masked;

  [[nodiscard]] bool is_even() const { return listed.empty() && masked.empty(); }
  [[nodiscard]] bool is_of_neighbours() const { return step.from == 1 && step.to == 1; }

  template <class Visit>
  void for_each(CellMove at, Visit visit) const {
#pragma GCC unroll 4
    for (const CellMove& move : listed) visit(CellMove{at.from + move.from, at.to + move.to});
    // Copies, since to the compiler any byte that is written may be a member.
    const auto [steps, by] = std::pair(is_even() ? count : 0, step);
    const auto evenly = [visit, by = by](CellMove first, uint64_t cells) {
#pragma GCC unroll 4
      for (uint64_t i = 0; i < cells; ++i) visit(CellMove{first.from + i * by.from, first.to + i * by.to});
    };
    evenly(at, steps);
    for (const CellMask::Stretch& stretch : masked) {
      CellMove next{at.from + stretch.position, at.to + stretch.rank * by.to};
      if (stretch.bits == UINT64_MAX) {
        evenly(next, std::numeric_limits<uint64_t>::digits);
        continue;
      }
      for (uint64_t bits = stretch.bits; bits != 0; bits &= bits - 1, next.to += by.to)
        visit(CellMove{next.from + std::countr_zero(bits) * by.from, next.to});
    }
  }
};

template <class Copy>
void for_each_move(std::span<const Moves> axes, CellMove at, const Copy& copy) {
  if (axes.size() == 1) return axes[0].for_each(at, copy);
  axes[0].for_each(at, [&](CellMove next) { for_each_move(axes.subspan(1), next, copy); });
}

void copy_moves(std::vector<Moves> axes, CellMove first, Dtype dtype, std::span<const uint32_t> components,
                ByteSpan source, std::byte* to) {
  const std::byte* const from = source.data();
  const size_t cell = size_of(dtype);
  Moves row;  // The last axis, if its cells need not be moved one by one.
  if (components.empty() && !axes.empty() && axes.back().is_of_neighbours() &&
      (axes.back().is_even() || cell == 4 || cell == 8)) {
    row = std::move(axes.back());
    axes.pop_back();
  }
  if (axes.empty()) axes.emplace_back();
  if (!row.masked.empty()) {
    return for_each_move(axes, first, [&](CellMove at) {
      copy_masked(row.masked, cell, source.subspan(at.from * cell), to + at.to * cell);
    });
  }
  const size_t run = cell * row.count;
  with_scalar(dtype, [&](auto zero) {
    constexpr size_t kScalar = sizeof zero;  // A size that is a constant makes each copy one instruction.
    if (!components.empty()) {
      for_each_move(axes, first, [=](CellMove at) {
        for (size_t i = 0; i < components.size(); ++i) {
          std::memcpy(to + (at.to * components.size() + i) * kScalar,
                      from + at.from * cell + components[i] * kScalar, kScalar);
        }
      });
    } else if (run == kScalar) {
      for_each_move(axes, first, [=](CellMove at) {
        std::memcpy(to + at.to * kScalar, from + at.from * kScalar, kScalar);
      });
    } else {
      for_each_move(axes, first,
                    [=](CellMove at) { std::memcpy(to + at.to * cell, from + at.from * cell, run); });
    }
  });
}

}  // namespace

Picker::Picker(const Selection& cells, const Point& usual, size_t threads) : cells_(cells) {
  std::vector<std::vector<size_t>> groups;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (cells.lists[axis].empty()) continue;
    (cells.paired && !groups.empty() ? groups.back() : groups.emplace_back()).push_back(axis);
  }
  for (std::vector<size_t>& axes : groups) lists_.emplace_back(cells, std::move(axes), usual, threads);
}

bool Picker::fits(const Box& domain) const {
  return cells_.slices_fit(domain) && std::ranges::all_of(lists_, [&](const ListBuckets& list) {
           return list.lies_below(domain.lengths());
         });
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
  for (const ListBuckets& list : lists_) count *= count > 0 ? list.count_in(box, enough_of_a_list) : 0;
  return count;
}

uint64_t Picker::count_in(const Box& box) const { return count_in(box, UINT64_MAX); }

bool Picker::meets(const Box& box) const { return count_in(box, 1) > 0; }

void Picker::gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const {
  const Box part = cells_.positions_in(box);
  const Point from = pitches_of(box.lengths());
  const Point to = pitches_of(cells_.lengths());
  CellMove first;
  std::vector<Moves> axes;
  auto list = lists_.begin();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    Moves moves;
    if (is_sliced(axis)) {
      const Slice slice = cells_.along(axis);
      first.from += (slice.start + part.first()[axis] * slice.stride - box.first()[axis]) * from[axis];
      first.to += part.first()[axis] * to[axis];
      moves = {part.lengths()[axis], {slice.stride * from[axis], to[axis]}};
    } else if (list != lists_.end() && list->first_axis() == axis) {
      moves.listed = (list++)->moves_in(box, to[axis]);
      moves.count = moves.listed.size();
    } else if (cells_.mask && cells_.mask->first_axis() == axis) {
      moves = {.step = {from[cells_.mask->last_axis()], to[axis]}, .masked = cells_.mask->stretches_in(box)};
      moves.count = moves.masked.size();
    }
    if (moves.count == 0) return;
    if (moves.count > 1 || !moves.is_even()) axes.push_back(std::move(moves));
  }
  copy_moves(std::move(axes), first, dtype, cells_.components, source, selected.data());
}

}  // namespace tp
