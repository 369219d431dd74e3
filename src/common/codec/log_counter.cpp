// A magnitude's *key* is its exponent field and first kLogDigits digits. Keys are counted in a window that
// ends at the largest. Those below it count as its first, which is in a bin that settle() widens to reach
// zero.
#include "common/codec/log_counter.hpp"

#include <bit>
#include <tuple>

#include "common/codec/floats.hpp"
#include "common/codec/log_histogram.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/codec/log_counter.cpp"
#include <hwy/foreach_target.h>  // Must come before any other use of Highway.

#include "common/codec/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tp::codec::HWY_NAMESPACE {

template <class T>
class KeyCounter {
 public:
  KeyCounter(T fill, T magnitude)
      : fill_(fill),
        first_key_(std::max<Bits<T>>(std::bit_cast<Bits<T>>(magnitude) >> kShift, kKeys - 1) - (kKeys - 1)) {}

  // Takes kWordCells cells.
  HWY_INLINE void add(const T* cells) {
    const Tag<Bits<T>> d;
    alignas(kVectorBytes) std::array<Bits<T>, kWordCells> slots;
    const auto first = hn::Set(d, hn::GetLane(slots_of(cells)));
    auto differences = hn::Zero(d);
#pragma GCC unroll 8
    for (size_t i = 0; i < kWordCells; i += hn::Lanes(d)) {
      const auto some = slots_of(cells + i);
      differences = hn::Or(differences, hn::Xor(some, first));
      hn::Store(some, d, &slots[i]);
    }
    if (hn::AllTrue(d, hn::Eq(differences, hn::Zero(d)))) {
      counts_[slots[0]][0] += kWordCells;
      return;
    }
#pragma GCC unroll 64
    for (size_t i = 0; i < kWordCells; ++i) ++counts_[slots[i]][i % kWays];
  }

  [[nodiscard]] LogHistogram finish() const {
    constexpr int kBias = std::numeric_limits<T>::max_exponent - 1;
    constexpr int kPerOctave = 1 << kLogDigits;
    LogHistogram histogram{.zeros = count_in(kZero)};
    for (size_t slot = 0; slot < 2 * kKeys; ++slot) {
      const uint32_t count = count_in(slot);
      if (count == 0) continue;
      const auto key = static_cast<int>(first_key_ + slot % kKeys);
      const int number = key < kPerOctave ? key : kPerOctave + key % kPerOctave;
      histogram.bins.push_back(
          {std::max(key / kPerOctave, 1) - kBias - kLogDigits, slot < kKeys ? number : ~number, count});
    }
    return histogram;
  }

 private:
  static constexpr int kShift = kMantissaBits<T> - kLogDigits;
  static constexpr int kKeyBits = 10;
  static constexpr size_t kKeys = size_t{1} << kKeyBits;
  static_assert((kKeys >> kLogDigits) > kLogOctaves + 2);
  // The slots are those of the positive keys, those of the negative ones, and these two.
  static constexpr size_t kZero = 2 * kKeys;
  static constexpr size_t kInvalid = kZero + 1;
  // Neighbours often share a slot, and would wait for each other at one counter.
  static constexpr size_t kWays = 4;

  [[nodiscard]] HWY_INLINE auto slots_of(const T* cells) const {
    const Tag<T> df;
    const Tag<Bits<T>> d;
    const auto v = hn::LoadU(df, cells);
    const auto least = hn::BitCast(df, hn::Set(d, first_key_ << kShift));
    const auto key = hn::ShiftRight<kShift>(hn::BitCast(d, hn::Max(hn::Abs(v), least)));
    const auto sign = hn::ShiftLeft<kKeyBits>(hn::ShiftRight<8 * sizeof(T) - 1>(hn::BitCast(d, v)));
    const auto slot = hn::IfThenElse(hn::RebindMask(d, hn::Eq(v, hn::Zero(df))), hn::Set(d, kZero),
                                     hn::Or(hn::Sub(key, hn::Set(d, first_key_)), sign));
    return hn::IfThenElse(hn::RebindMask(d, is_valid(v, hn::Set(df, fill_))), slot, hn::Set(d, kInvalid));
  }

  [[nodiscard]] uint32_t count_in(size_t slot) const {
    uint32_t count = 0;
    for (const uint32_t part : counts_[slot]) count += part;
    return count;
  }

  std::array<std::array<uint32_t, kWays>, kInvalid + 1> counts_{};
  T fill_;
  Bits<T> first_key_;
};

template <class T>
LogHistogram count_log_bins(ByteSpan values, T fill, ValueRange range) {
  KeyCounter<T> counter(fill, static_cast<T>(std::max(-range.min, range.max)));
  const size_t words = values.size() / sizeof(T) / kWordCells;
  for (size_t word = 0; word < words; ++word) counter.add(cells_of<T>(values) + word * kWordCells);
  counter.add(last_word(values, std::numeric_limits<T>::quiet_NaN()).data());
  LogHistogram histogram = counter.finish();
  settle(histogram, range);
  return histogram;
}

auto log_counters() { return std::tuple(&count_log_bins<float>, &count_log_bins<double>); }

}  // namespace tp::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tp::codec {

HWY_EXPORT(log_counters);

template <class T>
LogHistogram count_log_bins(ByteSpan values, T fill, ValueRange range) {
  return std::get<decltype(&count_log_bins<T>)>(HWY_DYNAMIC_DISPATCH(log_counters)())(values, fill, range);
}

template LogHistogram count_log_bins(ByteSpan, float, ValueRange);
template LogHistogram count_log_bins(ByteSpan, double, ValueRange);

}  // namespace tp::codec
#endif
