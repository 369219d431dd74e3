#include "results/reader/describe.hpp"
#include "results/reader/figures.hpp"

namespace tp {
namespace {

Json describe_labels(const Step& step) {
  const RunId& id = step.declaration().id;
  Json json{{"name", id.name}, {"run", id.run}, {"step", step.number()}};
  json.update(describe(step.manifest().label));
  json["published_unix_ms"] = step.manifest().published_unix_ms;
  json["kept"] = step.has_values();
  json["fields"] = Json::object();
  return json;
}

Json describe_entry(const StepFields& fields, uint32_t id) {
  const auto& [manifest, position, kind, level, error, mark] = fields.entry(id);
  Json json = describe(fields.spec(id));
  json["kind"] = name_of(kind);
  json["level"] = level;
  json["stored_bytes"] = manifest->whole ? manifest->whole->fields[position].stored_bytes
                                         : stored_bytes(manifest->fields[position]);
  return json;
}

// In the order of the manifest, in which their sections lie side by side.
std::vector<uint32_t> ids_on_all_levels(const Step& step) {
  std::vector<uint32_t> ids;
  for (const FieldSpec& field : step.declaration().fields)
    std::ranges::copy(step.outline().ids_of(field.name), std::back_inserter(ids));
  return ids;
}

void place_entry(const Step& step, uint32_t id, Json entry, Json& fields) {
  Json& coarsest = fields[step.outline().spec(id).name];
  if (coarsest.is_null()) {
    coarsest = std::move(entry);
    coarsest["finer"] = Json::array();
  } else {
    coarsest["finer"].push_back(std::move(entry));
  }
}

Result<Json> describe_whole_step(const Step& step) {
  return step.load(ids_on_all_levels(step)).map([&](const std::vector<const FieldResult*>& results) {
    Json json = describe_labels(step);
    for (const FieldResult* result : results) {
      Json entry = describe_entry(step.outline(), result->field);
      entry.update(describe(step.spec(*result), *result));
      place_entry(step, result->field, std::move(entry), json["fields"]);
    }
    json["attributes"] = describe(step.declaration().attributes);
    return json;
  });
}

}  // namespace

Json describe_outline(const Step& step) {
  Json json = describe_labels(step);
  for (const uint32_t id : ids_on_all_levels(step))
    place_entry(step, id, describe_entry(step.outline(), id), json["fields"]);
  return json;
}

Result<Json> describe(const Step& step) {
  if (step.manifest().whole) return step.with_attributes().and_then(describe_whole_step);
  return step.fields().map([&](const std::vector<const FieldResult*>& results) {
    Json json = describe_labels(step);
    for (const FieldResult* result : results)
      json["fields"][step.spec(*result).name] = describe(step.spec(*result), *result);
    return json;
  });
}

}  // namespace tp
