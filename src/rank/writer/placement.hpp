// A block as the user describes it, and its place in the declaration.
#pragma once

#include "rank/client/block.hpp"
#include "rank/writer/array.hpp"

namespace tp {

// Unchecked. Only the first `dimensions` entries of each array count.
struct UserArray {
  int dimensions = 0;
  std::array<int64_t, kMaxAxes> start{};
  std::array<int64_t, kMaxAxes> shape{};
  std::array<int64_t, kMaxAxes> strides{};  // In bytes. All zero stands for C order.
  Dtype dtype = Dtype::kFloat32;
  const std::byte* data = nullptr;  // May be null if the box is empty.
  int64_t component_stride = 0;
};

struct UserBlock {
  int64_t step = 0;
  std::string_view field;
  int64_t block = 0;
  StepLabel label;
  UserArray array;
};

struct PlacedArray {
  Box box;           // What is stored of it, which lies in the field's domain.
  ArrayView values;  // Of all given cells, in the given type: see copy_as_stored().
};

struct Placement {
  int64_t step = 0;
  FieldBlock position;
  BlockKey key{};
  Box box;
  StepLabel label;
  ArrayView values;  // Of the box with its rim.
  Rim rim = 0;
};

// kInvalid names the cause. They do not read the values.
Result<PlacedArray> place_array(const FieldSpec& field, const UserArray& array);
Result<Placement> place(const Declaration& declaration, const UserBlock& block);

Result<> check_label(int64_t step, const StepLabel& label);

// Such as: step 50, field 'rho', block 3. Or: step 50 of writer 3.
std::string describe(const Declaration& declaration, const Placement& placement);

}  // namespace tp
