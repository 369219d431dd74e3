#include "common/format/axes.hpp"

#include <set>

namespace tp {
namespace {

bool could_hold_coordinates(const FieldSpec& field) {
  return field.is_static && field.dimensions == 1 && components_of(field.dtype) == 1;
}

Result<> check_fit(const FieldSpec& field, const FieldAxis& axis, const FieldSpec& coordinates) {
  if (axis.length != coordinates.shape[2]) {
    return fail(Code::kInvalid,
                "field '{0}' has {1} cells along axis '{2}', but field '{2}' holds {3} coordinates for it: "
                "give an axis of another length another name",
                field.name, axis.length, coordinates.name, coordinates.shape[2]);
  }
  if (axis.origin == 0 && axis.spacing == 1) return {};
  return fail(Code::kInvalid,
              "field '{0}' has an origin or spacing along axis '{1}', but field '{1}' holds its coordinates: "
              "leave them at 0 and 1",
              field.name, coordinates.name);
}

// With the names as they were given.
std::vector<FieldAxis> given_axes(const FieldSpec& field) {
  std::vector<FieldAxis> axes = field.outer;
  for (size_t axis = 3 - field.dimensions; axis < 3; ++axis) {
    axes.push_back({field.axis_names[axis], field.shape[axis], field.origin[axis], field.spacing[axis],
                    field.stretched[axis]});
  }
  return axes;
}

}  // namespace

std::string axis_name(const FieldSpec& field, size_t axis) {
  return field.axis_names[axis].empty() ? std::string(1, "zyx"[axis]) : field.axis_names[axis];
}

std::vector<FieldAxis> axes_of(const FieldSpec& field) {
  std::vector<FieldAxis> axes = given_axes(field);
  for (size_t at = 0; at < axes.size(); ++at) {
    if (axes[at].name.empty()) axes[at].name = std::string(1, "vwzyx"[kMaxAxes - axes.size() + at]);
  }
  return axes;
}

void set_axes(FieldSpec& field, std::span<const FieldAxis> axes) {
  field.dimensions = std::min<size_t>(axes.size(), 3);
  field.outer.assign(axes.begin(), axes.end() - field.dimensions);
  const FieldAxis unused;
  for (size_t axis = 0; axis < 3; ++axis) {
    const FieldAxis& given = axis + axes.size() < 3 ? unused : axes[axis + axes.size() - 3];
    field.axis_names[axis] = given.name;
    field.shape[axis] = given.length;
    field.origin[axis] = given.origin;
    field.spacing[axis] = given.spacing;
    field.stretched[axis] = given.stretched;
  }
}

bool holds_coordinates(const FieldSpec& field) {
  return could_hold_coordinates(field) && axis_name(field, 2) == field.name;
}

Result<> check_axis_names(const FieldSpec& field) {
  for (size_t axis = 0; axis + field.dimensions < 3; ++axis) {
    if (!field.axis_names[axis].empty()) return fail(Code::kInvalid, "it names more axes than it has");
  }
  const std::vector<FieldAxis> axes = given_axes(field);
  if (std::ranges::all_of(axes, &std::string::empty, &FieldAxis::name)) return {};
  for (const FieldAxis& axis : axes) {
    if (auto named = check_name("the name of an axis", axis.name); !named) return named;
    if (std::ranges::count(axes, axis.name, &FieldAxis::name) > 1) {
      return fail(Code::kInvalid, "two of its axes are named '{}'", axis.name);
    }
  }
  return {};
}

Result<> link_coordinates(std::vector<FieldSpec>& fields) {
  std::set<std::string> names;
  for (const FieldSpec& field : fields) {
    for (const FieldAxis& axis : axes_of(field)) names.insert(axis.name);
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
    const std::vector<FieldAxis> axes = axes_of(field);
    for (size_t at = 0; at < axes.size(); ++at) {
      const auto found = coordinates.find(axes[at].name);
      bool& stretched =
          at < field.outer.size() ? field.outer[at].stretched : field.stretched[at + 3 - axes.size()];
      stretched = found != coordinates.end();
      if (!stretched) continue;
      if (auto fits = check_fit(field, axes[at], *found->second); !fits) return fits;
    }
  }
  return {};
}

}  // namespace tp
