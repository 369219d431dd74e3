// Computes a formula for one box of cells at a time, in double precision. It goes through the box in short
// runs, whose terms stay in the fastest cache. Only what a derivative is taken of is kept for the whole box.
#pragma once

#include <span>

#include "common/expression/stencil.hpp"

namespace tp::expression {

// A box with `halo` more cells before and after it along each of the grid's axes.
struct Frame {
  Box box;
  Extent halo{};

  [[nodiscard]] Point lengths() const;
};

// An operand's cells in a frame, in C order, with room for kOverrun more. Beyond a periodic axis's ends are
// those of Axis::cell_at(), and beyond others' any numbers.
struct OperandCells {
  Numbers numbers;
  Point strides{};  // 0 along the axes that it lacks.
};

Point strides_of(const Point& lengths);

class Evaluator {
 public:
  // `is_full` says of each operand whether it has the result's shape, as at least one does. Each has a grid,
  // all of the same lengths and periods. A derivative goes by that of the first full one in its argument, or
  // else in the formula.
  Evaluator(Formula formula, std::vector<Grid> grids, const std::vector<bool>& is_full);

  // What it keeps for each cell of a frame.
  [[nodiscard]] size_t bytes_for_a_cell() const { return (stages_.size() - 1) * sizeof(double); }

  // The halo is at least the formula's reach, but along axes of one cell. `out` gets the box's cells.
  void run(const Frame& frame, std::span<const OperandCells> operands, double* out) const;

 private:
  struct Instruction {
    uint32_t term = 0;
    size_t out = 0;  // Registers, each of which holds a run.
    std::array<size_t, 3> arguments{};
  };
  // Computes one term for the whole box. All but the last keep that for derivatives.
  struct Stage {
    Extent margin{};
    std::vector<Instruction> instructions;
    size_t registers = 0;
  };
  class Pass;

  [[nodiscard]] Stage stage_for(uint32_t result, const Extent& margin) const;

  Formula formula_;
  std::vector<Grid> grids_;
  std::vector<uint32_t> first_operands_;  // By term.
  std::vector<Stage> stages_;
};

}  // namespace tp::expression
