// A dataset's layout, as the xarray backend takes it.
#include "results/reader/describe.hpp"
#include "results/reader/units.hpp"

namespace tp {

Json describe(const Dataset& dataset) {
  Json steps = Json::array();
  for (const DatasetStep& step : dataset.steps) {
    steps.push_back({{"run", step.run.id().run},
                     {"uid", std::to_string(static_cast<uint64_t>(step.run.id().uid))},
                     {"step", step.number}});
    steps.back().update(describe(step.label));
  }
  Json axes = Json::object();
  for (const Axis& axis : dataset.axes) {
    if (!axis.even) continue;
    axes[axis.name] = {{"size", axis.size}, {"origin", axis.origin}, {"spacing", axis.spacing}};
  }
  Json variables = Json::object();
  for (const Variable& variable : dataset.variables) {
    Json& json = variables[variable.field.name] = describe(variable.field);
    json["axes"] = variable.axes;
    json["component_axis"] = variable.component_axis;
    json["array_dtype"] = name_of(variable.dtype);
    json["only_step"] = variable.only_step ? Json(*variable.only_step) : Json();
    json["step_axis"] = variable.step_axis;
    if (variable.step_axis != dataset.step_name) json["positions"] = dataset.positions_of(variable);
    json["masked"] = variable.masked;
    json["attributes"] = describe(cf_attributes(dataset, variable));
    json["undated"] = is_undated(variable.field, variable.reach);
    json["cf_units"] = cf_units(variable.field, variable.reach);
    json["tile"] = variable.on_axes(variable.tile);
    json["kind"] = name_of(variable.kind);
    Json& lacking = json["lacking"] = Json::array();
    for (size_t position = 0; position < variable.present.size(); ++position) {
      if (!variable.present[position]) lacking.push_back(position);
    }
  }
  Json tracks = Json::object();
  for (const Track& track : dataset.tracks) {
    Json& json =
        tracks[track.name] = {{"dtype", track.is_whole ? "int64" : "float64"}, {"values", Json::array()}};
    for (const double value : track.values) json["values"].push_back(json_number(value));
  }
  const FieldSpec time = dataset.time_scale.as_field();
  const Json names{{"step", dataset.step_name}, {"time", dataset.time_name}, {"cycle", dataset.cycle_name}};
  return {{"name", dataset.name},
          {"attributes", describe(dataset.attributes)},
          {"names", names},
          {"steps", steps},
          {"time",
           {{"units", time.units},
            {"attributes", describe(time.attributes)},
            {"undated", is_undated(time, dataset.time_scale.reach)},
            {"cf_units", cf_units(time, dataset.time_scale.reach)}}},
          {"axes", axes},
          {"tracks", tracks},
          {"fields_left_out", dataset.left_out},
          {"variables", variables},
          {"remarks", dataset.remarks}};
}

}  // namespace tp
