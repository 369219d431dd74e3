#include "operator/verify/plain_cells.hpp"

#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "operator/verify/plain_cells.cpp"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tp::verify::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Doubles = hn::ScalableTag<double>;
using Vector = hn::Vec<Doubles>;

HWY_INLINE Vector load_cells(const double* cells) { return hn::LoadU(Doubles(), cells); }
HWY_INLINE Vector load_cells(const float* cells) {
  return hn::PromoteTo(Doubles(), hn::LoadU(hn::Rebind<float, Doubles>(), cells));
}

template <class T>
void count_in_bins(const Yardstick& yardstick, const T* original, CellTally& tally) {
  const Doubles d;
  const hn::Rebind<int32_t, Doubles> integers;
  const Vector stray = hn::Set(d, static_cast<double>(yardstick.bin_count));
  std::array<int32_t, kPlainRunCells> indexes;
  for (size_t i = 0; i < kPlainRunCells; i += hn::Lanes(d)) {
    const Vector value = load_cells(original + i);
    Vector bin = hn::Floor(hn::Mul(hn::Mul(value, hn::Set(d, yardstick.per_bin_width[0])),
                                   hn::Set(d, yardstick.per_bin_width[1])));
    const auto underflowed = hn::Gt(hn::Mul(bin, hn::Set(d, yardstick.bin_width)), value);
    bin = hn::Sub(bin, hn::IfThenElseZero(underflowed, hn::Set(d, 1)));
    const Vector index = hn::Sub(bin, hn::Set(d, static_cast<double>(yardstick.first_bin)));
    const auto inside = hn::And(hn::Ge(index, hn::Zero(d)), hn::Lt(index, stray));
    hn::StoreU(hn::DemoteTo(integers, hn::IfThenElse(inside, index, stray)), integers, &indexes[i]);
  }
  uint64_t* bins = tally.bins.data();
  for (const int32_t index : indexes) ++bins[index];
}

template <class T>
bool tally_run(const Yardstick& yardstick, const T* original, const T* decoded, CellTally& tally) {
  const Doubles d;
  const Vector error = hn::Set(d, yardstick.error);
  Vector worst = hn::Set(d, tally.worst_error);
  Vector min = hn::Set(d, tally.min);
  Vector max = hn::Set(d, tally.max);
  Vector offsets = hn::Zero(d);
  Vector squares = hn::Zero(d);
  for (size_t i = 0; i < kPlainRunCells; i += hn::Lanes(d)) {
    const Vector value = load_cells(original + i);
    const Vector distance = hn::Abs(hn::Sub(load_cells(decoded + i), value));
    const Vector limit = yardstick.pointwise ? hn::Mul(error, hn::Abs(value)) : error;
    // Neither comparison holds if a cell is NaN or infinite.
    const auto within = hn::Or(hn::Lt(distance, limit), hn::Eq(distance, hn::Zero(d)));
    if (!hn::AllTrue(d, hn::AndNot(hn::Eq(value, hn::Set(d, yardstick.fill)), within))) return false;
    const Vector offset = hn::Sub(value, hn::Set(d, yardstick.mean));
    worst = hn::Max(worst, distance);
    min = hn::Min(min, value);
    max = hn::Max(max, value);
    offsets = hn::Add(offsets, offset);
    squares = hn::MulAdd(offset, offset, squares);
  }
  tally.count += kPlainRunCells;
  tally.worst_error = hn::GetLane(hn::MaxOfLanes(d, worst));
  tally.min = hn::GetLane(hn::MinOfLanes(d, min));
  tally.max = hn::GetLane(hn::MaxOfLanes(d, max));
  tally.offsets += hn::GetLane(hn::SumOfLanes(d, offsets));
  tally.squared_offsets += hn::GetLane(hn::SumOfLanes(d, squares));
  count_in_bins(yardstick, original, tally);
  return true;
}

bool tally_any_run(const Yardstick& yardstick, const void* original, const void* decoded, CellTally& tally) {
  if (yardstick.dtype == Dtype::kFloat32) {
    return tally_run(yardstick, static_cast<const float*>(original), static_cast<const float*>(decoded),
                     tally);
  }
  return tally_run(yardstick, static_cast<const double*>(original), static_cast<const double*>(decoded),
                   tally);
}

}  // namespace tp::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::verify {

HWY_EXPORT(tally_any_run);

Yardstick::Yardstick(const FieldSpec& field, const FieldResult& published)
    : dtype(field.dtype),
      fill(field.fill_value.value_or(std::nan(""))),
      error(field.bound == BoundKind::kRangeRelative ? published.error : field.error),
      pointwise(field.bound == BoundKind::kPointwise),
      mean(published.stats.mean),
      first_bin(published.stats.histogram.first_bin),
      bin_count(published.stats.histogram.counts.size()) {
  if (dtype == Dtype::kFloat32) fill = static_cast<float>(fill);
  const int exponent = published.stats.histogram.exponent;
  bin_width = std::ldexp(1.0, exponent);
  per_bin_width = {std::ldexp(1.0, -(exponent / 2)), std::ldexp(1.0, exponent / 2 - exponent)};
}

bool tally_plain_run(const Yardstick& yardstick, const std::byte* original, const std::byte* decoded,
                     CellTally& tally) {
  // Beyond this, doubles do not tell neighbouring bins apart.
  if (std::abs(static_cast<double>(yardstick.first_bin)) > 0x1p52) return false;
  return HWY_DYNAMIC_DISPATCH(tally_any_run)(yardstick, original, decoded, tally);
}

}  // namespace tp::verify
#endif
