// A field's values as VTK takes them: x fastest, then y, then z, and NaN where there is no data.
#pragma once

#include "results/export/arrays.hpp"
#include "results/export/vtk_file.hpp"
#include "results/export/vtk_grid.hpp"

namespace tp {

class VtkArray {
 public:
  // Both must outlive it. `may_mask` is false for integers that float64 would round.
  VtkArray(const Step& step, const FieldResult& result, bool may_mask);

  [[nodiscard]] const FieldResult& result() const { return *result_; }
  [[nodiscard]] const FieldSpec& field() const { return step_->spec(*result_); }
  [[nodiscard]] bool may_mask() const { return may_mask_; }
  // Whether the fill value and `missing_value` are written as NaN, which is all that VTK knows of no data.
  [[nodiscard]] bool is_masked() const { return may_mask_ && !marks_of(field()).empty(); }
  // Masked integers become the narrowest floats that hold them. ParaView's vectors have three components, so
  // a field of two gets a third that is zero, unless they are the parts of a complex value.
  [[nodiscard]] Dtype dtype() const;

  // Adds the cells of `box`, which `grid` lays out, to a PointData or CellData element. A field of four or
  // five axes gives an array for each of its grids, such as "f[0,2]". This and `grid` must outlive the file.
  void add_to(VtkFile& file, pugi::xml_node parent, const VtkGrid& grid, Box box) const;

 private:
  // Holds only a piece of the field at a time.
  Result<> write(const VtkGrid& grid, const Box& window, OutputFile& file, uint64_t offset) const;

  const Step* step_;
  const FieldResult* result_;
  bool may_mask_;
};

}  // namespace tp
