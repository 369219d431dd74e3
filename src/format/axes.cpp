#include "format/axes.hpp"

#include <set>

namespace tp {
namespace {

bool could_hold_coordinates(const FieldSpec& field) {
  return field.is_static && field.dimensions == 1 && components_of(field.dtype) == 1;
}

Result<> check_fit(const FieldSpec& field, size_t axis, const FieldSpec& coordinates) {
  if (field.shape[axis] != coordinates.shape[2]) {
    return fail(Code::kInvalid,
                "field '{0}' has {1} cells along axis '{2}', but field '{2}' holds {3} coordinates for it: "
                "give an axis of another length another name",
                field.name, field.shape[axis], coordinates.name, coordinates.shape[2]);
  }
  if (field.origin[axis] == 0 && field.spacing[axis] == 1) return {};
  return fail(Code::kInvalid,
              "field '{0}' has an origin or spacing along axis '{1}', but field '{1}' holds its coordinates: "
              "leave them at 0 and 1",
              field.name, coordinates.name);
}

}  // namespace

std::string axis_name(const FieldSpec& field, size_t axis) {
  return field.axis_names[axis].empty() ? std::string(1, "zyx"[axis]) : field.axis_names[axis];
}

bool holds_coordinates(const FieldSpec& field) {
  return could_hold_coordinates(field) && axis_name(field, 2) == field.name;
}

Result<> check_axis_names(const FieldSpec& field) {
  if (std::ranges::all_of(field.axis_names, &std::string::empty)) return {};
  for (size_t axis = 0; axis < 3; ++axis) {
    const std::string& name = field.axis_names[axis];
    if (axis + field.dimensions < 3) {
      if (!name.empty()) return fail(Code::kInvalid, "it names more axes than it has");
    } else if (auto named = check_name("the name of an axis", name); !named) {
      return named;
    } else if (std::ranges::count(field.axis_names, name) > 1) {
      return fail(Code::kInvalid, "two of its axes are named '{}'", name);
    }
  }
  return {};
}

Result<> link_coordinates(std::vector<FieldSpec>& fields) {
  std::set<std::string> names;
  for (const FieldSpec& field : fields) {
    for (size_t axis = 3 - field.dimensions; axis < 3; ++axis) names.insert(axis_name(field, axis));
  }
  std::map<std::string, const FieldSpec*> coordinates;
  for (FieldSpec& field : fields) {
    if (could_hold_coordinates(field) && field.axis_names[2].empty() && names.contains(field.name)) {
      field.axis_names[2] = field.name;
    }
    if (holds_coordinates(field)) coordinates[field.name] = &field;
  }
  for (FieldSpec& field : fields) {
    field.stretched = {};
    for (size_t axis = 3 - field.dimensions; axis < 3; ++axis) {
      const auto found = coordinates.find(axis_name(field, axis));
      if (found == coordinates.end()) continue;
      if (auto fits = check_fit(field, axis, *found->second); !fits) return fits;
      field.stretched[axis] = true;
    }
  }
  return {};
}

}  // namespace tp
