// A block as the user describes it, and its place in the declaration.
#pragma once

#include "client/block.hpp"
#include "writer/array.hpp"

namespace tp {

// Unchecked. Only the first `dimensions` entries of each array count.
struct UserBlock {
  int64_t step = 0;
  std::string_view field;
  int64_t block = 0;
  StepLabel label;
  int dimensions = 0;
  std::array<int64_t, 3> start{};
  std::array<int64_t, 3> shape{};
  Strides strides{};  // All zero stands for C order.
  Dtype dtype = Dtype::kFloat32;
  const std::byte* data = nullptr;  // May be null if the box is empty.
  int64_t component_stride = 0;
};

struct Placement {
  int64_t step = 0;
  FieldBlock position;
  BlockKey key{};
  Box box;
  StepLabel label;
  ArrayView values;
};

// kInvalid names the cause. It does not read the values.
Result<Placement> place(const Declaration& declaration, const UserBlock& block);

// Such as: step 50, field 'rho', block 3.
std::string describe(const Declaration& declaration, const Placement& placement);

}  // namespace tp
