#include "results/reader/describe.hpp"

#include <cmath>

#include "common/format/axes.hpp"
#include "common/format/narrowing.hpp"
#include "results/reader/figures.hpp"
#include "results/reader/quantiles.hpp"

namespace tp {
namespace {

constexpr std::array kProbabilities{0.01, 0.05, 0.25, 0.5, 0.75, 0.95, 0.99};
constexpr std::array kBoundNames{"lossless", "absolute", "range-relative", "pointwise"};

Json describe_histogram(const Stats& stats) {
  const std::vector<uint64_t>& counts = stats.histogram.counts;
  Json edges = Json::array();
  for (size_t bin = 0; !counts.empty() && bin <= counts.size(); ++bin) {
    edges.push_back(json_number(bin_edge(stats.histogram, bin)));
  }
  return {{"edges", edges}, {"counts", counts}};
}

// How far the values that were counted may lie from those that were sent, or are read.
struct Blur {
  double error = 0;
  bool is_relative = false;

  [[nodiscard]] double at(double size) const { return is_relative ? size * error / (1 - error) : error; }
};

Json describe_figures(const Stats& stats, const Blur& blur) {
  const double largest = std::max(std::abs(stats.min), std::abs(stats.max));
  const auto figure = [&](double value) { return stats.count > 0 ? json_number(value) : Json(); };
  Json quantiles;
  Json errors;
  for (const double probability : kProbabilities) {
    const std::string key = fmt::format("{}", probability);
    const Estimate estimate = quantile(stats, probability);
    quantiles[key] = figure(estimate.value);
    errors[key] =
        figure(estimate.error + blur.at(std::min(std::abs(estimate.value) + estimate.error, largest)));
  }
  return {{"count", stats.count},
          {"min", figure(stats.min)},
          {"max", figure(stats.max)},
          {"mean", figure(stats.mean)},
          {"variance", figure(variance(stats))},
          {"nan_count", stats.nan_count},
          {"inf_count", stats.inf_count},
          {"fill_count", stats.fill_count},
          {"quantiles", quantiles},
          {"quantile_errors", errors},
          {"quantile_error", figure(quantile_error(stats) + blur.at(largest))},
          {"histogram", describe_histogram(stats)}};
}

Json describe_analysis(const FieldSpec& spec, const FieldResult& field) {
  Stats stats = statistics_of(field);
  Blur blur{field.recount ? field.error : 0, spec.bound == BoundKind::kPointwise};
  Json analysis = describe_figures(stats, blur);
  if (const size_t components = components_of(spec.dtype); components > 1) {
    std::vector<Stats>& parts = stats.parts;
    parts.resize(components + 1);  // It has none if all its blocks are empty.
    for (size_t part = 0; part < components; ++part)
      analysis["components"].push_back(describe_figures(parts[part], blur));
    if (!blur.is_relative) blur.error *= std::sqrt(components);
    analysis["magnitude"] = describe_figures(parts.back(), blur);
  }
  const Json more = whole_field_analyses(field);
  for (const auto& [name, value] : more.items()) analysis.emplace(name, Json(value));
  return analysis;
}

}  // namespace

Json json_number(double value) {
  if (std::isnan(value)) return "NaN";
  if (std::isinf(value)) return value > 0 ? "Infinity" : "-Infinity";
  return value;
}

std::string json_text(const Json& value) { return value.dump(2, ' ', false, Json::error_handler_t::replace); }

Json whole_field_analyses(const FieldResult& field) {
  return field.analysis_json.empty() ? Json::object() : Json::parse(field.analysis_json);
}

Json describe(const Attributes& attributes) {
  const auto numbers = [](const auto& values) { return values.size() == 1 ? Json(values[0]) : Json(values); };
  Json json = Json::object();
  for (const auto& [name, attribute] : attributes) {
    json[name] = attribute.text;
    if (!attribute.integers.empty()) json[name] = numbers(attribute.integers);
    if (!attribute.reals.empty()) json[name] = numbers(attribute.reals);
    if (!attribute.texts.empty()) json[name] = attribute.texts;
  }
  return json;
}

Json describe(const FieldSpec& field) {
  const auto of_each_axis = [axes = axes_of(field)](auto FieldAxis::*member) {
    Json values = Json::array();
    for (const FieldAxis& axis : axes) values.push_back(axis.*member);
    return values;
  };
  const std::array nodal{false, false, field.nodal[0], field.nodal[1], field.nodal[2]};
  return {{"shape", of_each_axis(&FieldAxis::length)},
          {"dtype", name_of(field.dtype)},
          {"components", values_in(field.dtype)},
          {"blocks", field.blocks},
          {"every", field.every},
          {"static", field.is_static},
          {"bound", kBoundNames.at(static_cast<size_t>(field.bound))},
          {"error", field.error},
          {"fill_value", field.fill_value ? json_number(*field.fill_value) : Json()},
          {"holes", field.holes},
          {"units", field.units},
          {"axes", of_each_axis(&FieldAxis::name)},
          {"stretched", of_each_axis(&FieldAxis::stretched)},
          {"origin", of_each_axis(&FieldAxis::origin)},
          {"spacing", of_each_axis(&FieldAxis::spacing)},
          {"nodal", own_axes(field, nodal)},
          {"as_float32", field.narrowed},
          {"attributes", describe(field.attributes)}};
}

Json describe(const RunInfo& run) {
  const Declaration& declaration = run.declaration;
  Json fields = Json::object();
  for (const FieldSpec& field : declaration.fields) fields[field.name] = describe(field);
  return {{"name", declaration.id.name},
          {"run", declaration.id.run},
          {"uid", std::to_string(static_cast<uint64_t>(declaration.id.uid))},
          {"owner", run.owner},
          {"writers", declaration.writers > 0 ? Json(declaration.writers) : Json()},
          {"first_step", declaration.writers > 0 ? Json() : Json(declaration.first_step)},
          {"step_stride", declaration.writers > 0 ? Json() : Json(declaration.step_stride)},
          {"attributes", describe(declaration.attributes)},
          {"fields", fields}};
}

Json describe(const StepLabel& label) {
  return {{"cycle", label.cycle ? Json(*label.cycle) : Json()},
          {"time", label.time ? json_number(*label.time) : Json()}};
}

Json describe(const FieldSpec& spec, const FieldResult& field) {
  Json attachments = Json::array();
  for (const Attachment& attachment : field.attachments) attachments.push_back(attachment.name);
  return {{"raw_bytes", raw_bytes(field, spec.dtype)},
          {"stored_bytes", stored_bytes(field)},
          {"max_error", value_error(spec, field.error)},
          {"analysis", describe_analysis(spec, field)},
          {"attachments", attachments}};
}

}  // namespace tp
