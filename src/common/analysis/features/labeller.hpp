// Finds the face-connected regions of one chunk. It works on runs of cells along the last axis, never on
// single cells, and keeps its memory from one chunk to the next.
#pragma once

#include "common/analysis/features/region.hpp"
#include "common/analysis/kernels.hpp"
#include "common/analysis/stages.hpp"

namespace tp::analysis {

class Labeller {
 public:
  explicit Labeller(FieldSpec field) : field_(std::move(field)) {}

  // Valid until the next call. Faces on the domain's border are left out, unless their axis is periodic.
  const Patch& label(const Cells& cells);

 private:
  struct Run {
    uint32_t begin = 0;  // Columns.
    uint32_t end = 0;
    uint32_t region = 0;
  };

  template <class T>
  void find_regions(const T* values);
  void find_runs();
  void join_runs();
  template <class T>
  void measure(const T* values);
  void add_face(size_t axis, bool upper);
  void add_row_to_face(uint32_t row, uint32_t offset);
  void add_row_end_to_face(uint32_t row, bool upper, bool continues_face_row);

  FieldSpec field_;
  Box box_;
  uint32_t rows_ = 0;  // Over all planes.
  MarkedRuns bits_;
  std::vector<RunPair> contacts_;
  std::vector<Run> runs_;
  std::vector<uint32_t> row_starts_;  // Row r has runs_[row_starts_[r]] up to runs_[row_starts_[r + 1]].
  DisjointSets sets_;                 // Of runs.
  std::vector<double> value_sums_;    // By region.
  Patch patch_;
};

}  // namespace tp::analysis
