// The names of a field's axes, and the fields that hold coordinates along them.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

// The name declared for one of the grid's three axes, or else "z", "y" or "x".
std::string axis_name(const FieldSpec& field, size_t axis);

// The field's one to five axes, in C order. Those without a name get theirs of "v", "w", "z", "y", "x".
std::vector<FieldAxis> axes_of(const FieldSpec& field);
// The reverse, which keeps empty names empty. Requires 1 to kMaxAxes of them.
void set_axes(FieldSpec& field, std::span<const FieldAxis> axes);

// True for a static 1D field of plain numbers that is named as its own axis is. Its values are the
// coordinates of every axis of that name, so that no declaration has to carry them.
bool holds_coordinates(const FieldSpec& field);

inline bool is_stretched(const FieldSpec& field) { return std::ranges::count(field.stretched, true) > 0; }

// kInvalid unless all or none of the field's own axes have names, and they differ.
Result<> check_axis_names(const FieldSpec& field);

// Sets each field's `stretched`, and names the axis of a field that was meant to hold coordinates. kInvalid
// if coordinates do not fit an axis that has their name.
Result<> link_coordinates(std::vector<FieldSpec>& fields);

}  // namespace tp
