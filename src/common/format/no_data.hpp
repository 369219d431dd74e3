// A field may have several marks of cells without data (common/format/missing_value.hpp), but statistics and
// analyses know one fill value. So they are shown cells in which that one stands for all.
#pragma once

#include "common/codec/codec.hpp"
#include "common/format/declaration.hpp"

namespace tp {

// Those of marks_of() that a cell can hold, with no 64-bit integer rounded.
std::vector<long double> exact_marks_of(const FieldSpec& field);

class NoData {
 public:
  explicit NoData(const FieldSpec& field);

  // Of the cells that are shown. It is the field's type, unless a mark is an integer that no double holds.
  [[nodiscard]] Dtype dtype() const { return shown_; }
  [[nodiscard]] std::optional<double> fill_value() const { return fill_; }
  // Nothing if the field's cells can be shown as they are.
  [[nodiscard]] std::optional<Buffer> shown(ByteSpan cells) const;

  // As encode_chunk(), with statistics that leave out every mark.
  [[nodiscard]] EncodedChunk encode(CodecSettings settings, const Extent& extent, ByteSpan cells) const;
  [[nodiscard]] Stats measure(const Extent& extent, ByteSpan cells) const;
  // Whether statistics that took the marks for data may have counted one.
  [[nodiscard]] bool may_be_counted_in(const Stats& stats) const;

 private:
  Dtype stored_;
  Dtype shown_;
  std::optional<double> fill_;
  std::vector<long double> others_;  // The marks that `fill_` stands for. This type holds any cell exactly.
};

}  // namespace tp
