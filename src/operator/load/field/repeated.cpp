#include "operator/load/field/field.hpp"

namespace tp::load {
namespace {

class Repeated final : public FieldSource {
 public:
  Repeated(Buffer values, Dtype dtype, const Extent& shape)
      : values_(std::move(values)), cell_bytes_(size_of(dtype)), shape_(shape) {}

  void fill(const FieldKey& key, const Box& box, std::span<std::byte> values) const override {
    const uint64_t roll = key.simulation + key.step + key.variant;
    std::byte* next = values.data();
    for (uint64_t z = box.start[0]; z < box.end(0); ++z) {
      for (uint64_t y = box.start[1]; y < box.end(1); ++y) {
        const uint64_t row = ((z + roll) % shape_[0] * shape_[1] + y % shape_[1]) * shape_[2];
        for (uint64_t x = box.start[2]; x < box.end(2);) {
          const uint64_t cells = std::min(shape_[2] - x % shape_[2], box.end(2) - x);
          next = std::copy_n(values_.data() + (row + x % shape_[2]) * cell_bytes_, cells * cell_bytes_, next);
          x += cells;
        }
      }
    }
  }

 private:
  Buffer values_;
  size_t cell_bytes_;
  Extent shape_;
};

}  // namespace

Result<std::unique_ptr<FieldSource>> repeated_field(Buffer values, Dtype dtype, const Extent& shape) {
  if (values.empty() || values.size() != cells_in(shape) * size_of(dtype)) {
    return fail(Code::kInvalid, "it has {} bytes, but {}x{}x{} cells of {} take {}", values.size(), shape[0],
                shape[1], shape[2], name_of(dtype), cells_in(shape) * size_of(dtype));
  }
  return std::make_unique<Repeated>(std::move(values), dtype, shape);
}

}  // namespace tp::load
