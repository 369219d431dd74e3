// Readers of CF files, xarray among them, take any units with "since" for a date's, and fail if they are not.
#pragma once

#include <regex>
#include <string>

namespace tp {

// True for "s since ignition", and false for "days since 2000-01-01" and "m".
inline bool is_undated(const std::string& units) {
  static const std::regex dated(
      R"((day|hour|minute|(milli|micro)?second)s? since \d{1,4}-(0?[1-9]|1[0-2])-)"
      R"((0?[1-9]|[12]\d|3[01])([ T][0-2]?\d:[0-5]\d(:[0-5]\d(\.\d+)?)?(Z| UTC)?)?)");
  return units.find("since") != std::string::npos && !std::regex_match(units, dated);
}

// The same units, in words that such a reader leaves alone. To UDUNITS, "after" means what "since" does.
inline std::string cf_units(const std::string& units) {
  return is_undated(units) ? std::regex_replace(units, std::regex("since"), "after") : units;
}

}  // namespace tp
