// The numbers that mark a cell as having no data: the fill value, and the attribute `missing_value`, by which
// xarray masks cells too. The codec knows only the fill value.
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

// Those of the two that the field has, as its cells hold them.
std::vector<double> marks_of(const FieldSpec& field);

// A solver's float64 cells may hold a mark in the other precision: 1.00000002e20, which is float32's 1e20,
// where 1e20 is declared, or the reverse. Such a twin is sent as the mark itself, if the
// rank knows that.
class MarkTwins {
 public:
  explicit MarkTwins(const FieldSpec& field);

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
