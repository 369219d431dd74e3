// A field's values as VTK takes them: x fastest, then y, then z, and NaN where there is no data.
#pragma once

#include "export/output.hpp"
#include "export/vtk_grid.hpp"

namespace tp {

class VtkArray {
 public:
  // Both must outlive it. `may_mask` is false for integers that float64 would round.
  VtkArray(const Step& step, const FieldResult& result, bool may_mask);

  [[nodiscard]] const FieldResult& result() const { return *result_; }
  [[nodiscard]] const FieldSpec& field() const { return step_->spec(*result_); }
  // Whether the fill value and `missing_value` are written as NaN, which is all that VTK knows of no data.
  [[nodiscard]] bool is_masked() const { return !marks_.empty(); }
  // Masked integers become the narrowest floats that hold them. ParaView's vectors have three components, so
  // a field of two gets a third that is zero.
  [[nodiscard]] Dtype dtype() const;
  [[nodiscard]] uint64_t size_bytes() const { return cells_in(field().shape) * size_of(dtype()); }

  // Writes size_bytes() from `offset` on, holding only a piece of the field at a time.
  Result<> write(const VtkGrid& grid, OutputFile& file, uint64_t offset) const;

 private:
  const Step* step_;
  const FieldResult* result_;
  std::vector<double> marks_;
};

}  // namespace tp
