#include "common/format/packed_stats.hpp"

#include <bit>

namespace tp {
namespace {

class StatsUnpacker {
 public:
  explicit StatsUnpacker(std::string_view bytes) : rest_(bytes) {}

  bool read(Stats& stats) {
    if (++depth_ > 2) return false;  // A part has no parts.
    const bool is_read =
        read_struct(stats.count, stats.min, stats.max, stats.mean, stats.squared_deviations, stats.nan_count,
                    stats.inf_count, stats.fill_count, stats.histogram, stats.parts, stats.log_histogram);
    --depth_;
    return is_read;
  }

 private:
  enum Tag : uint8_t {
    kLastSmall = 0x7f,
    kShortArray = 0x90,
    kLastShortArray = 0x9f,
    kFloat64 = 0xcb,
    kUint8 = 0xcc,
    kUint64 = 0xcf,
    kInt8 = 0xd0,
    kInt64 = 0xd3,
    kArray16 = 0xdc,
    kFirstNegative = 0xe0,
  };

  bool read(Histogram& even) { return read_struct(even.exponent, even.first_bin, even.counts); }
  bool read(LogHistogram& log) { return read_struct(log.digits, log.zeros, log.bins); }
  bool read(LogBin& bin) { return read_struct(bin.exponent, bin.number, bin.count); }

  template <class T>
  bool read(std::vector<T>& list) {
    uint64_t length = 0;
    if (!read_length(length) || length > kMaxLogBins) return false;  // No list is longer.
    list.resize(length);
    return std::ranges::all_of(list, [this](T& item) { return this->read(item); });
  }

  template <std::integral T>
  bool read(T& value) {
    uint64_t tag = 0;
    if (!take(1, tag)) return false;
    value = static_cast<T>(tag);
    return tag <= kLastSmall || read_long(tag, value);
  }

  template <class T>
  bool read_long(uint64_t tag, T& value) {
    const auto set = [&](auto number) {
      value = static_cast<T>(number);
      if constexpr (std::integral<T>) return std::in_range<T>(number);
      return true;
    };
    uint64_t bits = 0;
    if (tag >= kFirstNegative) return set(static_cast<int64_t>(tag) - 0x100);
    if (tag < kUint8 || tag > kInt64) return false;
    const size_t size = size_t{1} << (tag - (tag <= kUint64 ? kUint8 : kInt8));
    if (!take(size, bits)) return false;
    const size_t unused = 8 * (sizeof bits - size);
    return tag <= kUint64 ? set(bits) : set(static_cast<int64_t>(bits << unused) >> unused);
  }

  // A whole number is written as an integer.
  bool read(double& value) {
    uint64_t tag = 0;
    if (!take(1, tag)) return false;
    value = static_cast<double>(tag);
    if (tag != kFloat64) return tag <= kLastSmall || read_long(tag, value);
    uint64_t bits = 0;
    if (!take(sizeof bits, bits)) return false;
    value = std::bit_cast<double>(bits);
    return true;
  }

  bool read_struct(auto&... members) {
    uint64_t length = 0;
    return read_length(length) && length == sizeof...(members) && (... && read(members));
  }

  bool read_length(uint64_t& length) {
    uint64_t tag = 0;
    if (!take(1, tag)) return false;
    length = tag - kShortArray;
    return tag == kArray16 ? take(2, length) : tag >= kShortArray && tag <= kLastShortArray;
  }

  // Big-endian.
  bool take(size_t size, uint64_t& number) {
    if (rest_.size() < size) return false;
    number = 0;
    for (size_t at = 0; at < size; ++at) number = number << 8U | static_cast<uint8_t>(rest_[at]);
    rest_.remove_prefix(size);
    return true;
  }

  std::string_view rest_;
  int depth_ = 0;
};

}  // namespace

bool unpack_stats(std::string_view bytes, Stats& stats) { return StatsUnpacker(bytes).read(stats); }

}  // namespace tp
