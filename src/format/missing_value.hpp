// The attribute `missing_value`, by which xarray masks cells. The codec knows only the fill value.
#pragma once

#include "format/declaration.hpp"

namespace tp {

// As a cell of a floating-point field would hold it.
std::optional<double> missing_value_of(const FieldSpec& field);

// kInvalid if the error bound lets cells move onto it or off it. Stored runs may have been declared so.
Result<> check_missing_value(const FieldSpec& field);

}  // namespace tp
