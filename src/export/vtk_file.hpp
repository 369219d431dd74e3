// One step's fields on one grid, as a VTK XML file.
#pragma once

#include <pugixml.hpp>

#include "export/output.hpp"
#include "reader/dataset.hpp"

namespace tp {

// "vti" for an image, or "vtr" if an axis is stretched.
const char* vtk_suffix(const FieldSpec& field);

// The fields share their axes, and the step has them all.
Result<> write_vtk_file(const std::filesystem::path& path, const DatasetStep& entry,
                        std::span<const Variable* const> variables);

pugi::xml_node add_element(pugi::xml_node parent, const char* name,
                           std::initializer_list<std::pair<const char*, std::string>> attributes = {});
std::string xml_text(const pugi::xml_node& node);

}  // namespace tp
