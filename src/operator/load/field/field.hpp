// Fields for load tests. Each is defined at every coordinate, so any box can be computed on its own, and has
// the same bits on every machine. This library needs nothing of the pool.
#pragma once

#include <memory>

#include "common/base/box.hpp"

namespace tp::load {

enum class FieldKind : uint8_t {
  kTurbulence,  // A 128^3 block spans a range of about 1.
  kFill,        // The same, with about 70% of the cells set to kSyntheticFill, in patches.
  kNoise,       // Independent random integers that use the type's whole precision.
};

constexpr double kSyntheticFill = 1e20;

// Every key gives another field.
struct FieldKey {
  uint64_t simulation = 0;
  uint64_t step = 0;
  uint64_t variant = 0;  // For retries with other bytes.
};

// Thread-safe.
class FieldSource {
 public:
  virtual ~FieldSource() = default;
  // `values` is a C-order array of box.extent, aligned for the source's type.
  virtual void fill(const FieldKey& key, const Box& box, std::span<std::byte> values) const = 0;
};

std::unique_ptr<FieldSource> synthetic_field(FieldKind kind, Dtype dtype, uint64_t seed);

// A C-order array, repeated along every axis. It is rolled along the first by the sum of the key's numbers.
// kInvalid if `values` does not have the size of the array.
Result<std::unique_ptr<FieldSource>> repeated_field(Buffer values, Dtype dtype, const Extent& shape);

}  // namespace tp::load
