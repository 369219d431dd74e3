#include "operator/load/field/field.hpp"

// A cube of the generator's default field, for its first simulation.
extern "C" void bench_fill(uint64_t step, const uint64_t* start, uint64_t side, float* values) {
  static const auto field = synthetic_field(tp::load::FieldKind::kTurbulence, tp::Dtype::kFloat32, 1);
  const tp::Box box{{start[0], start[1], start[2]}, {side, side, side}};
  field->fill({.step = step}, box, std::as_writable_bytes(std::span(values, box.cells())));
}
