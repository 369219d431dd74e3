// Arrays that are not stored as they are given: narrowed doubles, and booleans, whose true may be any byte
// but 0.
#pragma once

#include "common/format/rim.hpp"
#include "rank/writer/array.hpp"

namespace tp {

inline bool is_converted(const FieldSpec& field) { return field.narrowed || is_bool(field.dtype); }

// Copies an array of given_type(field) to `target`, in C order and in the field's stored type. It serves any
// field. kInvalid names a value that cannot be stored within the bound.
Result<ArrayView> copy_as_stored(const FieldSpec& field, const ArrayView& source, std::byte* target);

// The parts of an array that ends in a rim, in the order of box_and_layers().
std::vector<ArrayView> box_and_layers(const ArrayView& source, Rim rim);

}  // namespace tp
