#include "results/reader/valid_range.hpp"

#include <cmath>

namespace tp {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();

std::vector<double> limits_in(const Attributes& attributes, const std::string& name) {
  const auto found = attributes.find(name);
  if (found == attributes.end()) return {};
  const Attribute& limits = found->second;
  return limits.reals.empty() ? std::vector<double>(limits.integers.begin(), limits.integers.end())
                              : limits.reals;
}

}  // namespace

void ValidRange::add(const FieldSpec& of_step) {
  std::vector<double> range = limits_in(of_step.attributes, "valid_range");
  if (range.size() != 2) {
    const std::vector<double> low = limits_in(of_step.attributes, "valid_min");
    const std::vector<double> high = limits_in(of_step.attributes, "valid_max");
    range = {low.empty() ? -kNoLimit : low[0], high.empty() ? kNoLimit : high[0]};
  }
  low_ = std::min(low_, range[0]);
  high_ = std::max(high_, range[1]);
  is_float32_ = scalar_of(of_step.dtype) == Dtype::kFloat32;
}

void ValidRange::note_in(Attributes& attributes, const ErrorBound& error) const {
  if (low_ > high_) return;
  const auto widened = [&](double limit, double side) {
    const double slack = std::max(error.absolute, error.pointwise * std::abs(limit));
    // A cell at the limit was rounded to its type before it was sent.
    const double rounding = slack > 0 && is_float32_ ? std::abs(limit) * 0x1p-23 : 0;
    return limit + side * (slack + rounding);
  };
  const double low = std::isinf(low_) ? low_ : widened(low_, -1);
  const double high = std::isinf(high_) ? high_ : widened(high_, 1);
  const std::map<std::string, std::vector<double>> wanted{
      {"valid_min", {low}}, {"valid_max", {high}}, {"valid_range", {low, high}}};
  for (const auto& [name, limits] : wanted) {
    const std::vector<double> declared = limits_in(attributes, name);
    if (declared.size() != limits.size() || declared == limits) continue;
    attributes["declared_" + name] = attributes.extract(name).mapped();
    if (std::isfinite(limits.front()) && std::isfinite(limits.back())) attributes[name] = {.reals = limits};
  }
}

}  // namespace tp
