#include "common/format/missing_value.hpp"

#include <bit>
#include <charconv>
#include <cmath>

#include "common/codec/cells.hpp"
#include "common/codec/floats.hpp"

namespace tp {
namespace {

// The mark through float32. If that is the mark itself, the number that people type for that float32.
// A mark that float32 rounds to a number that people type, as 999999999 to 1e9, has no twin: that may be
// data.
// Not inlined, so that no arithmetic moves out from under the caller's DefaultFloatMode.
[[gnu::noinline]] double find_twin(double mark) {
  const auto narrow = static_cast<float>(mark);
  if (!std::isnormal(narrow)) return mark;
  const std::string text = fmt::format("{}", narrow);
  double typed = 0;
  std::from_chars(text.data(), text.data() + text.size(), typed);
  if (narrow == mark) return typed;
  return narrow == typed ? mark : narrow;
}

std::vector<double> declared_marks(const FieldSpec& field) {
  std::vector<double> marks;
  if (field.fill_value) marks.push_back(as_cell(field, *field.fill_value));
  if (const std::optional<double> missing = missing_value_of(field)) marks.push_back(*missing);
  return marks;
}

}  // namespace

double as_cell(const FieldSpec& field, double value) {
  const auto narrow = static_cast<float>(value);
  return scalar_of(field.dtype) == Dtype::kFloat32 && std::isfinite(narrow) ? narrow : value;
}

std::optional<double> missing_value_of(const FieldSpec& field) {
  const auto found = field.attributes.find(kMissingValue);
  if (found == field.attributes.end()) return std::nullopt;
  const Attribute& number = found->second;
  return as_cell(field, number.reals.empty() ? static_cast<double>(number.integers.at(0)) : number.reals[0]);
}

bool has_own_missing_value(const FieldSpec& field) {
  const std::optional<double> missing = missing_value_of(field);
  return missing && !(field.fill_value && as_cell(field, *field.fill_value) == *missing);
}

FieldSpec with_missing_value(FieldSpec field, const Attribute& mark) {
  field.attributes = {{kMissingValue, mark}};
  return field;
}

Result<> check_missing_value(const FieldSpec& field) {
  if (field.bound == BoundKind::kLossless || !has_own_missing_value(field)) return {};
  return fail(
      Code::kInvalid,
      "field '{}': with an error bound only the fill value is stored exactly, so its missing_value would "
      "mask nothing. Declare that number as its fill_value too, or make the field lossless",
      field.name);
}

double twin_of(double mark) {
  const codec::DefaultFloatMode float_mode;
  return find_twin(mark);
}

std::vector<double> marks_of(const FieldSpec& field) {
  std::vector<double> marks = declared_marks(field);
  if (scalar_of(field.dtype) != Dtype::kFloat64) return marks;
  for (const double mark : declared_marks(field)) {
    const double twin = twin_of(mark);
    if (!std::isnan(twin) && std::ranges::count(marks, twin) == 0) marks.push_back(twin);
  }
  return marks;
}

MarkTwins::MarkTwins(const FieldSpec& field) {
  if (scalar_of(field.dtype) != Dtype::kFloat64) return;
  const std::vector<double> marks = declared_marks(field);
  for (const double mark : marks) {
    const auto bits = std::bit_cast<uint64_t>(twin_of(mark));
    const auto has_bits = [&](double other) { return std::bit_cast<uint64_t>(other) == bits; };
    if (std::ranges::none_of(marks, has_bits) && std::ranges::count(twins_, bits, &Twin::bits) == 0)
      twins_.push_back({bits, mark});
  }
}

MarkTwins MarkTwins::to_send(const FieldSpec& field) {
  return field.bound == BoundKind::kLossless ? MarkTwins(FieldSpec()) : MarkTwins(field);
}

std::optional<Buffer> MarkTwins::replaced_in(ByteSpan cells) const {
  size_t found = 0;
  for (const auto [bits, mark] : twins_) {
    for (size_t at = 0; at < cells.size(); at += sizeof bits)
      found += codec::load<uint64_t>(cells.data() + at) == bits ? 1 : 0;
  }
  if (found == 0) return std::nullopt;
  const FreshBuffer copy(cells.size());
  std::ranges::copy(cells, copy.bytes.begin());
  replace_in(copy.bytes);
  return copy.buffer;
}

void MarkTwins::replace_in(std::span<std::byte> cells) const {
  for (const auto [bits, mark] : twins_) {
    for (size_t at = 0; at < cells.size(); at += sizeof bits) {
      if (codec::load<uint64_t>(cells.data() + at) == bits) codec::store(cells.data() + at, mark);
    }
  }
}

}  // namespace tp
