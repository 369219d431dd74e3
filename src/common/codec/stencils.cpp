// A stencil is the Lorenzo predictor plus fitted multiples of each neighbour's difference from the nearest.
#include "common/codec/stencils.hpp"

#include "common/codec/least_squares.hpp"
#include "common/codec/weights.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/stencils.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

// The target is the error of the Lorenzo predictor, whose neighbours come first.
template <size_t kCells>
void add_samples(std::span<const Tap> neighbours, const uint32_t* cells, const Fit fit) {
  const hn::CappedTag<uint32_t, kCells> d;
  const hn::CappedTag<int32_t, kCells> di;
  const hn::CappedTag<float, kCells> df;
  for (size_t i = 0; i < kCells; i += hn::Lanes(d)) {
    const uint32_t* at = cells + i;
    const auto nearest = hn::LoadU(d, at + neighbours[0].offset);
    auto error = hn::LoadU(d, at) - nearest;
    for (size_t k = 1; k < neighbours.size(); ++k) {
      const auto difference = hn::LoadU(d, at + neighbours[k].offset) - nearest;
      if (k < 7) error -= hn::Set(d, neighbours[k].weight) * difference;
      hn::StoreU(hn::ConvertTo(df, hn::BitCast(di, difference)), df, fit.feature(k - 1) + i);
    }
    hn::StoreU(hn::ConvertTo(df, hn::BitCast(di, error)), df, fit.target() + i);
  }
}

auto sampler(size_t length) { return length == 1 ? &add_samples<1> : &add_samples<kRunCells>; }

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(sampler);

namespace {

constexpr size_t kLeastFittedZone = 128;

using Displacement = std::array<int, 3>;

// Zero unless the neighbour is a corner of the unit cube behind the cell.
int lorenzo_weight(const Displacement& to) {
  int weight = -1;
  for (const int step : to) weight *= step == 0 ? 1 : step == -1 ? -1 : 0;
  return weight;
}

// Every earlier cell within reach: Lorenzo's first, and then by distance.
constexpr int kSpan = kReachBack + 1 + kReachAhead;
using Displacements = std::array<Displacement, kReachBack*(kSpan* kSpan + kSpan + 1)>;

Displacements ranked_displacements() {
  Displacements all;
  for (int i = 0; i < std::ssize(all); ++i)
    all[i] = {i / kSpan / kSpan - kReachBack, i / kSpan % kSpan - kReachBack, i % kSpan - kReachBack};
  std::ranges::sort(all, {}, [](const Displacement& to) {
    const int square = to[0] * to[0] + to[1] * to[1] + to[2] * to[2];
    const bool on_axis = std::ranges::count(to, 0) == 2;
    const bool ahead = to[1] > 0 || to[2] > 0;
    return std::tuple(lorenzo_weight(to) == 0,
                      square * (on_axis ? 2
                                : ahead ? 5
                                        : 4),
                      -to[0], -to[1], -to[2]);
  });
  return all;
}

struct Zone {
  Extent start{};
  Extent extent{};
  std::vector<Tap> neighbours;  // With Lorenzo's weights, as whole numbers.

  [[nodiscard]] bool is_fitted() const {
    return cells_in(extent) >= kLeastFittedZone && neighbours.size() > 1;
  }
  [[nodiscard]] int fraction_bits() const { return fraction_bits_for(cells_in(extent)); }
};

// Those that every cell of the zone has. A small zone could not pay for many.
void find_neighbours(const Extent& whole, Zone& zone) {
  static const Displacements ranked = ranked_displacements();
  const size_t cells = cells_in(zone.extent);
  const size_t most = cells < kLeastFittedZone ? 0 : std::min<size_t>(12 + cells / 1024 * 4, 64);
  zone.neighbours.clear();
  for (const Displacement& to : ranked) {
    if (zone.neighbours.size() >= most && lorenzo_weight(to) == 0) break;
    int64_t offset = 0;
    bool inside = true;
    for (size_t axis = 0; axis < 3; ++axis) {
      const int64_t first = static_cast<int64_t>(zone.start[axis]) + to[axis];
      inside = inside && first >= 0 && first + zone.extent[axis] <= whole[axis];
      offset = offset * static_cast<int64_t>(whole[axis]) + to[axis];
    }
    if (inside)
      zone.neighbours.push_back({static_cast<int32_t>(offset), static_cast<uint32_t>(lorenzo_weight(to))});
  }
}

std::vector<int32_t> fit_zone(const Zone& zone, const Extent& whole, const uint32_t* codes,
                              const uint8_t* mask) {
  const size_t cells = cells_in(zone.extent);
  Fit fit(zone.neighbours.size() - 1);
  const auto add_samples = HWY_DYNAMIC_DISPATCH(sampler)(zone.extent[2]);
  sample_runs(zone.extent, [&](size_t z, size_t y, size_t x, size_t length) {
    const size_t at = ((zone.start[0] + z) * whole[1] + zone.start[1] + y) * whole[2] + zone.start[2] + x;
    add_samples(zone.neighbours, codes + at, fit);
    fit.advance(length, mask == nullptr ? nullptr : mask + at);
  });
  return fit.solve(
      {.population = cells, .most_weights = 40, .fraction_bits = zone.fraction_bits(), .noise = 0.5F});
}

Stencil stencil_of(Zone& zone, std::span<const int32_t> corrections) {
  for (Tap& tap : zone.neighbours) tap.weight <<= kWeightBits;
  for (size_t k = 0; k < corrections.size(); ++k) {
    const uint32_t weight = static_cast<uint32_t>(corrections[k]) << (kWeightBits - zone.fraction_bits());
    zone.neighbours[k + 1].weight += weight;
    zone.neighbours[0].weight -= weight;
  }
  Stencil stencil;
  stencil.taps.reserve(zone.neighbours.size());
  for (const Tap tap : zone.neighbours) {
    const size_t back = -tap.offset;
    if (back <= std::min<size_t>(zone.start[2], kReachBack)) {
      stencil.left[back - 1] = tap.weight;
    } else if (tap.weight != 0) {
      stencil.taps.push_back(tap);
    }
  }
  return stencil;
}

}  // namespace

template <class Corrections>
Stencils::Stencils(Corrections corrections, const Extent& extent)
    : zones_{Zones(extent[0], 0), Zones(extent[1], extent[0] > 1 ? kReachAhead : 0),
             Zones(extent[2], kReachAhead)} {
  stencils_.resize(zones_[0].count() * zones_[1].count() * zones_[2].count());
  Zone zone;
  for (size_t index = 0; index < stencils_.size(); ++index) {
    for (size_t axis = 3, rest = index; axis-- > 0; rest /= zones_[axis].count()) {
      const size_t along = rest % zones_[axis].count();
      zone.start[axis] = zones_[axis].first(along);
      zone.extent[axis] = zones_[axis].first(along + 1) - zone.start[axis];
    }
    find_neighbours(extent, zone);
    stencils_[index] = stencil_of(zone, zone.is_fitted() ? corrections(zone) : std::vector<int32_t>());
  }
}

Stencils::Stencils(const Extent& extent, const uint32_t* codes, const uint8_t* mask, BitWriter& bits)
    : Stencils(
          [&](const Zone& zone) {
            std::vector<int32_t> weights = fit_zone(zone, extent, codes, mask);
            put_weights(weights, zone.fraction_bits(), bits);
            return weights;
          },
          extent) {}

Stencils::Stencils(const Extent& extent, BitReader& bits)
    : Stencils(
          [&](const Zone& zone) {
            return get_weights(zone.neighbours.size() - 1, zone.fraction_bits(), bits);
          },
          extent) {}

}  // namespace tp::codec
#endif
