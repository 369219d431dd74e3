#include "common/format/attributes.hpp"

#include <cmath>

#include "common/format/text.hpp"

namespace tp {
namespace {

// Tidepool sets these itself in xarray and Zarr.
constexpr std::array<std::string_view, 2> kReserved{"simulation", "units"};
// xarray computes with these.
constexpr std::array<std::string_view, 3> kNumeric{"add_offset", "missing_value", "scale_factor"};

Result<> check_attribute(const std::string& name, const Attribute& attribute) {
  const size_t numbers = attribute.integers.size() + attribute.reals.size();
  if (name.starts_with('_') || std::ranges::count(kReserved, name) > 0) {
    return fail(Code::kInvalid, "its name is reserved, as are '{}' and all that start with '_'",
                fmt::join(kReserved, "', '"));
  }
  const std::array unused{attribute.text.empty(), attribute.integers.empty(), attribute.reals.empty(),
                          attribute.texts.empty()};
  if (std::ranges::count(unused, false) > 1) {
    return fail(Code::kInvalid, "it must have only one of text, integers and reals");
  }
  if (numbers != 1 && std::ranges::count(kNumeric, name) > 0) {
    return fail(Code::kInvalid, "it must be one number");
  }
  if (!std::ranges::all_of(attribute.reals, [](double real) { return std::isfinite(real); })) {
    return fail(Code::kInvalid, "its numbers must be finite");
  }
  if (name == "coordinates" && (numbers > 0 || !attribute.texts.empty())) {
    return fail(Code::kInvalid, "it must be one text, with spaces between the names of fields");
  }
  for (const std::string& text : attribute.texts) {
    if (auto checked = check_text("its text", text, "\t\n\r"); !checked) return checked;
  }
  return check_text("its text", attribute.text, "\t\n\r");
}

}  // namespace

size_t size_in_bytes(const Attributes::value_type& named) {
  const auto& [name, attribute] = named;
  size_t bytes =
      name.size() + attribute.text.size() + 8 * (attribute.integers.size() + attribute.reals.size());
  for (const std::string& text : attribute.texts) bytes += 8 + text.size();
  return bytes;
}

size_t size_in_bytes(const Attributes& attributes) {
  size_t bytes = 0;
  for (const auto& attribute : attributes) bytes += size_in_bytes(attribute);
  return bytes;
}

Result<> check_attributes(const Attributes& attributes) {
  for (const auto& [name, attribute] : attributes) {
    if (auto named = check_name("an attribute's name", name); !named) return named;
    if (auto checked = check_attribute(name, attribute); !checked) {
      return fail(Code::kInvalid, "attribute '{}': {}", name, checked.error().message);
    }
  }
  return {};
}

bool needs_version_3(const Attributes& attributes) {
  return attributes.contains("coordinates") ||
         std::ranges::any_of(attributes, [](const auto& entry) { return !entry.second.texts.empty(); });
}

std::string to_string(const Attribute& attribute) {
  if (!attribute.texts.empty()) return fmt::format("[{:?}]", fmt::join(attribute.texts, ", "));
  if (!attribute.integers.empty()) return fmt::to_string(fmt::join(attribute.integers, ", "));
  if (attribute.reals.empty()) return fmt::format("{:?}", attribute.text);
  std::vector<double> reals = attribute.reals;
  for (double& real : reals) real += 0.0;  // Serializing drops the sign of a zero.
  return fmt::format("{:#}", fmt::join(reals, ", "));
}

}  // namespace tp
