#include "common/format/no_data.hpp"

#include <cmath>

#include "common/codec/cells.hpp"
#include "common/codec/floats.hpp"
#include "common/format/missing_value.hpp"

namespace tp {
namespace {

constexpr double kNoInteger = 1e300;

bool is_cell_of(Dtype dtype, long double mark) {
  return with_scalar(dtype, [&]<class T>(T /*zero*/) {
    using Limits = std::numeric_limits<T>;
    return std::isfinite(mark) && mark >= Limits::lowest() && mark <= Limits::max() &&
           static_cast<T>(mark) == mark;
  });
}

template <class T>
bool has_any(ByteSpan cells, std::span<const T> marks) {
  size_t found = 0;
  for (const T mark : marks) {
    for (size_t at = 0; at < cells.size(); at += sizeof(T))
      found += codec::load<T>(&cells[at]) == mark ? 1 : 0;
  }
  return found > 0;
}

// A complex value has no data only if both its parts have the mark.
template <class T, class Shown>
Buffer with_fill(ByteSpan cells, std::span<const T> marks, bool are_pairs, Shown fill) {
  const size_t count = cells.size() / sizeof(T);
  const FreshBuffer copy(count * sizeof(Shown));
  for (size_t at = 0; at < count; ++at) {
    const T value = codec::load<T>(&cells[at * sizeof(T)]);
    const bool is_mark = std::ranges::count(marks, value) > 0 &&
                         (!are_pairs || codec::load<T>(&cells[(at ^ 1U) * sizeof(T)]) == value);
    codec::store(&copy.bytes[at * sizeof(Shown)], is_mark ? fill : static_cast<Shown>(value));
  }
  return copy.buffer;
}

}  // namespace

std::vector<long double> exact_marks_of(const FieldSpec& field) {
  const std::vector<double> rounded = marks_of(field);
  std::vector<long double> marks(rounded.begin(), rounded.end());
  const auto missing = field.attributes.find(kMissingValue);
  if (is_integer(field.dtype) && missing != field.attributes.end() && !missing->second.integers.empty())
    marks.back() = missing->second.integers[0];
  std::erase_if(marks, [&](long double mark) { return !is_cell_of(field.dtype, mark); });
  return marks;
}

// With an error bound only the fill value is stored exactly, and writers put it in the place of its twin.
NoData::NoData(const FieldSpec& field) : stored_(field.dtype), shown_(field.dtype), fill_(field.fill_value) {
  if (field.bound != BoundKind::kLossless || (!fill_ && !field.attributes.contains(kMissingValue))) return;
  const codec::DefaultFloatMode float_mode;
  others_ = exact_marks_of(field);
  if (others_.empty()) return;
  fill_ = static_cast<double>(others_.front());
  if (*fill_ == others_.front()) {
    std::erase(others_, *fill_);
  } else {
    shown_ = with_components(Dtype::kFloat64, components_of(stored_));
    fill_ = kNoInteger;
  }
}

std::optional<Buffer> NoData::shown(ByteSpan cells) const {
  if (others_.empty()) return std::nullopt;
  const codec::DefaultFloatMode float_mode;
  return with_scalar(stored_, [&]<class T>(T /*zero*/) -> std::optional<Buffer> {
    const std::vector<T> marks(others_.begin(), others_.end());
    if (shown_ != stored_) return with_fill<T>(cells, marks, false, *fill_);
    if (!has_any<T>(cells, marks)) return std::nullopt;
    return with_fill<T>(cells, marks, is_complex(stored_), static_cast<T>(*fill_));
  });
}

EncodedChunk NoData::encode(CodecSettings settings, const Extent& extent, ByteSpan cells) const {
  if (shown_ == stored_) settings.fill_value = fill_;
  EncodedChunk chunk = encode_chunk(settings, extent, cells);
  if (const std::optional<Buffer> unified = shown(cells))
    chunk.stats = encode_chunk({.dtype = shown_, .fill_value = fill_}, extent, unified->span()).stats;
  return chunk;
}

Stats NoData::measure(const Extent& extent, ByteSpan cells) const {
  const Buffer unified = shown(cells).value_or(Buffer::borrow(cells));
  return encode_chunk({.dtype = shown_, .fill_value = fill_}, extent, unified.span()).stats;
}

bool NoData::may_be_counted_in(const Stats& stats) const {
  const auto is_in_range = [&](long double mark) {
    return stats.count > 0 && stats.min <= static_cast<double>(mark) &&
           static_cast<double>(mark) <= stats.max;
  };
  return (fill_ && is_in_range(*fill_)) || std::ranges::any_of(others_, is_in_range);
}

}  // namespace tp
