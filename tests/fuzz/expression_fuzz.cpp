// The input is an expression. One that is accepted is computed on a small grid with an axis of each kind.
#include "common/expression/evaluator.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp::expression;
  const tp::Result<Formula> formula = compile({reinterpret_cast<const char*>(data), size});
  if (!formula) return 0;
  Grid grid{Axis{2, 2}, Axis{3}, Axis{3}};
  grid[2].set_coordinates(std::make_shared<const std::vector<double>>(std::vector<double>{0, 1, 3}));
  const Frame frame{{.extent = {2, 3, 3}}, formula->reach()};
  const std::vector<float> cells(tp::Box::of({}, frame.lengths()).cells() + kOverrun, 0.5F);
  const size_t count = formula->operands.size();
  std::vector<OperandCells> operands(count, {{cells.data(), true}, strides_of(frame.lengths())});
  std::vector<bool> is_full(count, true);
  is_full.back() = count == 1;
  if (count > 1) operands.back().strides = {};
  std::vector<double> out(frame.box.cells());
  Evaluator(*formula, std::vector(count, grid), is_full).run(frame, operands, out.data());
  return 0;
}
