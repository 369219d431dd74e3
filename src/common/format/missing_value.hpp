// The numbers that mark a cell as having no data: the fill value, the attribute `missing_value`, by which
// xarray masks cells too, and their twins. A solver's float64 cells may hold a mark in the other precision:
// 1.00000002e20, which is float32's 1e20, where 1e20 is declared, or the reverse. That is the mark's twin.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

constexpr const char* kMissingValue = "missing_value";

// As a cell of a floating-point field would hold it.
double as_cell(const FieldSpec& field, double value);

// As a cell holds it.
std::optional<double> missing_value_of(const FieldSpec& field);

// Whether it has one that is not its fill value too.
bool has_own_missing_value(const FieldSpec& field);

// The field with no attribute but this `missing_value`.
FieldSpec with_missing_value(FieldSpec field, const Attribute& mark);

// kInvalid if the error bound lets cells move onto it or off it. Stored runs may have been declared so.
Result<> check_missing_value(const FieldSpec& field);

// The mark itself if it has none.
double twin_of(double mark);

// All that the field has, as its cells hold them: the fill value, `missing_value`, and then their twins.
std::vector<double> marks_of(const FieldSpec& field);

// Puts each mark in the place of its twin, for whatever knows only the declared numbers.
class MarkTwins {
 public:
  explicit MarkTwins(const FieldSpec& field);
  // Those that a writer replaces: an error bound would move them, but a lossless field keeps every bit.
  static MarkTwins to_send(const FieldSpec& field);

  [[nodiscard]] bool empty() const { return twins_.empty(); }
  // The cells with each twin replaced, or nothing if they have none.
  [[nodiscard]] std::optional<Buffer> replaced_in(ByteSpan cells) const;
  void replace_in(std::span<std::byte> cells) const;

 private:
  struct Twin {
    uint64_t bits;
    double mark;
  };
  std::vector<Twin> twins_;
};

}  // namespace tp
