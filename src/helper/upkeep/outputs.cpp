#include "helper/upkeep/outputs.hpp"

#include <cfloat>
#include <cmath>
#include <numbers>

namespace tp::upkeep {
namespace {

constexpr double kCodingShare = 0.25;
constexpr double kCoarsestVariance = 0x1p-10;
constexpr double kFinestPointwise = 0x1p-23;

bool is_moment(Statistic statistic) { return statistic <= Statistic::kVariance; }

// From a distance along each part to one in the complex plane.
double plane_factor(const WindowInput& input) {
  return is_complex(input.field.dtype) ? std::numbers::sqrt2 : 1;
}

double largest_in(const WindowInput& input, const Magnitudes& sizes) {
  return plane_factor(input) * std::max(-sizes.lowest, sizes.highest);
}

// No value that was read is further than this from the one that was sent.
double input_error(const WindowInput& input, const Magnitudes& sizes) {
  // See kNarrowingError.
  const double largest = std::max<double>(largest_in(input, sizes), input.field.narrowed ? 2 * FLT_MIN : 0);
  return std::max(input.absolute_error, input.pointwise_error / (1 - input.pointwise_error) * largest);
}

std::string squared_units(const std::string& units) {
  if (units.empty() || units == "1") return units;
  const std::string squared = fmt::format("({})^2", units.substr(0, units.find(" since ")));
  return squared.size() <= kMaxNameBytes ? squared : "";
}

}  // namespace

std::string output_name(const FieldSpec& field, Statistic statistic) {
  return field.is_static ? field.name : with_suffix(field.name, fmt::format("_{}", name_of(statistic)));
}

double scale_in(const Attributes& attributes) {
  const auto scale = attributes.find("scale_factor");
  if (scale == attributes.end()) return 1;
  const Attribute& given = scale->second;
  if (!given.reals.empty()) return given.reals.front();
  return given.integers.empty() ? 1 : static_cast<double>(given.integers.front());
}

FieldSpec output_field(const WindowInput& input, Statistic statistic) {
  const FieldSpec& given = input.field;
  FieldSpec field{.name = output_name(given, statistic),
                  .dimensions = given.dimensions,
                  .shape = given.shape,
                  .dtype = given.dtype,
                  .codec = given.codec,
                  .holes = given.holes,
                  .units = given.units,
                  .origin = given.origin,
                  .spacing = given.spacing,
                  .is_static = given.is_static,
                  .axis_names = given.axis_names,
                  .outer = given.outer};
  if (!given.holes) field.nodal = given.nodal;
  if (is_moment(statistic) && is_integer(given.dtype))
    field.dtype = with_components(Dtype::kFloat64, components_of(given.dtype));
  // A mean may equal any number, so floats have NaN for no data.
  if (given.is_static || is_integer(field.dtype)) field.fill_value = given.fill_value;
  if (statistic == Statistic::kVariance) field.units = squared_units(given.units);
  return field;
}

Attributes output_attributes(const WindowInput& input, Statistic statistic, Attributes of_input) {
  if (input.field.is_static) return of_input;
  Attributes attributes = std::move(of_input);
  constexpr std::array kMethods{"mean", "variance", "minimum", "maximum"};
  const std::string earlier = text_in(attributes, "cell_methods");
  const bool builds_on = !earlier.empty() && earlier != "time: point";
  attributes["cell_methods"] = {.text = fmt::format("{}time: {}", builds_on ? earlier + " " : "",
                                                    kMethods.at(static_cast<size_t>(statistic)))};
  attributes.erase("actual_range");
  if (is_moment(statistic) || !is_integer(input.field.dtype)) {
    for (const char* name : {"missing_value", "flag_values", "flag_masks", "flag_meanings"})
      attributes.erase(name);
  }
  if (statistic != Statistic::kVariance) return attributes;
  for (const char* name : {"add_offset", "valid_min", "valid_max", "valid_range", "calendar"})
    attributes.erase(name);
  if (const double factor = scale_in(attributes); attributes.contains("scale_factor"))
    attributes["scale_factor"] = {.reals = {std::min(factor * factor, DBL_MAX)}};
  return attributes;
}

NoData no_data_of(const WindowInput& input, Statistic statistic) {
  FieldSpec field = output_field(input, statistic);
  field.attributes = output_attributes(input, statistic, input.field.attributes);
  return NoData(field);
}

CodecSettings output_coding(const WindowInput& input, Statistic statistic, const Magnitudes& of_tile) {
  const FieldSpec field = output_field(input, statistic);
  CodecSettings settings{.dtype = field.dtype, .mode = field.codec, .fill_value = field.fill_value};
  if (field.is_static) return settings;
  if (statistic != Statistic::kVariance && input.pointwise_error == 0) {
    settings.error = kCodingShare * input.absolute_error / plane_factor(input);
    return settings;
  }
  // A variance is coded pointwise, so that none becomes negative and quiet cells keep their digits.
  const double error = input_error(input, of_tile);
  double share = kCodingShare * input.pointwise_error;
  if (statistic == Statistic::kVariance && error > 0 && of_tile.variance > 0)
    share = std::min(kCoarsestVariance, 2 * kCodingShare * error / std::sqrt(of_tile.variance));
  settings.pointwise = share >= kFinestPointwise;
  if (settings.pointwise) settings.error = share;
  return settings;
}

void set_bound(const WindowInput& input, Statistic statistic, const Magnitudes& of_field, FieldSpec& output) {
  constexpr double kSlack = 1 + 0x1p-20;  // For the rounding of these very formulas.
  const bool is_single = scalar_of(output.dtype) == Dtype::kFloat32;
  const double summing = is_moment(statistic) ? 0x1p-51 * static_cast<double>(input.steps() + 1) : 0;
  const double rounding = summing + (is_moment(statistic) && is_single ? 0x1p-24 : 0);
  const double coding = output.is_static ? 0 : kCodingShare;
  const double error = input_error(input, of_field);

  const bool cancels = of_field.lowest < 0 && of_field.highest > 0;
  const double own = coding * input.pointwise_error * (1 + rounding) + rounding;
  const double share = (input.pointwise_error + own * (1 + input.pointwise_error)) * kSlack;
  if (input.field.bound == BoundKind::kPointwise && input.absolute_error == 0 && share < 1 &&
      (!is_moment(statistic) || (statistic == Statistic::kMean && !cancels))) {
    output.bound = BoundKind::kPointwise;
    output.error = share;
    return;
  }
  double bound = (1 + coding) * error + rounding * largest_in(input, of_field);
  if (statistic == Statistic::kVariance) {
    // Values that move by `shift` move their standard deviation by no more.
    const double shift = error + 2 * summing * largest_in(input, of_field);
    bound = 2 * (1 + coding) * std::sqrt(of_field.variance) * shift + shift * shift +
            rounding * of_field.variance;
  }
  if (is_moment(statistic)) bound += is_single ? FLT_TRUE_MIN : DBL_MIN;
  output.error = std::fmin(bound * kSlack, DBL_MAX);
  output.bound = output.error > 0 ? BoundKind::kAbsolute : BoundKind::kLossless;
}

}  // namespace tp::upkeep
