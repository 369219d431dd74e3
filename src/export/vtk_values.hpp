// A field's values in VTK's order: x fastest, then y, then z.
#pragma once

#include "export/output.hpp"
#include "reader/step.hpp"

namespace tp {

// The array's axes that lie along VTK's z, y and x. If their names start with different ones of those letters
// they follow their names, and otherwise the last is x.
std::array<size_t, 3> vtk_order(const FieldSpec& field);

// ParaView's vectors have three components, so a field of two gets a third that is zero.
size_t vtk_components(const FieldSpec& field);
uint64_t vtk_bytes(const FieldSpec& field);

// Writes vtk_bytes() bytes from `offset` on, holding only a piece of the field at a time.
Result<> write_vtk_values(OutputFile& file, uint64_t offset, const Step& step, const FieldResult& field);

}  // namespace tp
