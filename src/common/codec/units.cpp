#include "common/codec/units.hpp"

#include <tuple>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/units.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

// Each of these takes whole vectors, and then calls itself for the rest, a cell at a time.
template <class T, class D = Tag<T>>
void to_units(const Units<T>& units, ByteSpan values, float* cells) {
  const D d;
  const hn::Rebind<float, D> df;
  const auto origin = hn::Set(d, units.origin);
  const auto per_step = hn::Set(d, 1 / units.step);
  size_t i = 0;
  for (; i + hn::Lanes(d) <= values.size() / sizeof(T); i += hn::Lanes(d)) {
    const auto scaled = (hn::LoadU(d, cells_of<T>(values) + i) - origin) * per_step;
    if constexpr (std::is_same_v<T, float>) {
      hn::StoreU(scaled, df, cells + i);
    } else {
      hn::StoreU(hn::DemoteTo(df, scaled), df, cells + i);
    }
  }
  if constexpr (hn::MaxLanes(d) > 1)
    to_units<T, hn::CappedTag<T, 1>>(units, values.subspan(i * sizeof(T)), cells + i);
}

template <class T, class D = Tag<T>>
void from_units(const Units<T>& units, const float* cells, std::span<std::byte> values) {
  const D d;
  const auto origin = hn::Set(d, units.origin);
  const auto step = hn::Set(d, units.step);
  const auto least = hn::Set(d, units.least);
  const auto most = hn::Set(d, units.most);
  size_t i = 0;
  for (; i + hn::Lanes(d) <= values.size() / sizeof(T); i += hn::Lanes(d)) {
    hn::Vec<D> value;
    if constexpr (std::is_same_v<T, float>) {
      value = hn::LoadU(d, cells + i);
    } else {
      value = hn::PromoteTo(d, hn::LoadU(hn::Rebind<float, D>(), cells + i));
    }
    value = value * step + origin;
    // Min and Max treat -0 differently on different targets.
    value = hn::IfThenElse(value < least, least, hn::IfThenElse(value > most, most, value));
    hn::StoreU(value, d, reinterpret_cast<T*>(values.data()) + i);
  }
  if constexpr (hn::MaxLanes(d) > 1)
    from_units<T, hn::CappedTag<T, 1>>(units, cells + i, values.subspan(i * sizeof(T)));
}

template <class T, class D = Tag<T>>
bool keeps_bound(const Quantiser<T>& grid, ByteSpan values, ByteSpan decoded) {
  const D d;
  const hn::RebindToUnsigned<D> du;
  size_t i = 0;
  for (; i + hn::Lanes(d) <= values.size() / sizeof(T); i += hn::Lanes(d)) {
    const auto value = hn::LoadU(d, cells_of<T>(values) + i);
    const auto back = hn::LoadU(d, cells_of<T>(decoded) + i);
    const auto close =
        hn::AndNot(back == hn::Set(d, grid.fill), hn::Abs(back - value) < hn::Set(d, grid.tolerance));
    if (!hn::AllTrue(d, hn::Or(close, hn::RebindMask(d, hn::BitCast(du, back) == hn::BitCast(du, value)))))
      return false;
  }
  if constexpr (hn::MaxLanes(d) > 1)
    return keeps_bound<T, hn::CappedTag<T, 1>>(grid, values.subspan(i * sizeof(T)),
                                               decoded.subspan(i * sizeof(T)));
  return true;
}

auto unit_loops() {
  return std::tuple(&to_units<float>, &to_units<double>, &from_units<float>, &from_units<double>,
                    &keeps_bound<float>, &keeps_bound<double>);
}

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(unit_loops);

template <class T>
void to_units(const Units<T>& units, ByteSpan values, float* cells) {
  std::get<decltype(&to_units<T>)>(HWY_DYNAMIC_DISPATCH(unit_loops)())(units, values, cells);
}

template <class T>
void from_units(const Units<T>& units, const float* cells, std::span<std::byte> values) {
  std::get<decltype(&from_units<T>)>(HWY_DYNAMIC_DISPATCH(unit_loops)())(units, cells, values);
}

template <class T>
bool keeps_bound(const Quantiser<T>& grid, ByteSpan values, ByteSpan decoded) {
  return std::get<decltype(&keeps_bound<T>)>(HWY_DYNAMIC_DISPATCH(unit_loops)())(grid, values, decoded);
}

template void to_units(const Units<float>&, ByteSpan, float*);
template void from_units(const Units<float>&, const float*, std::span<std::byte>);
template bool keeps_bound(const Quantiser<float>&, ByteSpan, ByteSpan);
template void to_units(const Units<double>&, ByteSpan, float*);
template void from_units(const Units<double>&, const float*, std::span<std::byte>);
template bool keeps_bound(const Quantiser<double>&, ByteSpan, ByteSpan);

}  // namespace tp::codec
#endif
