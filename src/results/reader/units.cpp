#include "results/reader/units.hpp"

#include <regex>

#include "results/reader/reference_date.hpp"

namespace tp {
namespace {

bool matches(const std::string& text, const char* pattern) {
  return std::regex_match(text, std::regex(pattern, std::regex::icase));
}

struct TimeUnit {
  std::string_view name;  // The spelling that readers know best.
  const char* spellings;
  std::string_view symbol;  // In which the case matters: "Ms" is a million seconds.
  double seconds;
};
constexpr double kSecondsInAYear = 365.2425 * 86400;

std::optional<TimeUnit> time_unit(const std::string& word) {
  constexpr std::array<TimeUnit, 10> kUnits{{{"years", "years?|yrs?", "", kSecondsInAYear},
                                             {"common_years", "common_years?", "", 365 * 86400},
                                             {"months", "months?", "", kSecondsInAYear / 12},
                                             {"days", "days?|d", "", 86400},
                                             {"hours", "hours?|hrs?|h", "", 3600},
                                             {"minutes", "minutes?|mins?", "", 60},
                                             {"seconds", "seconds?|secs?|s", "", 1},
                                             {"milliseconds", "millisec(ond)?s?|msecs?", "ms", 1e-3},
                                             {"microseconds", "microsec(ond)?s?|usecs?", "us", 1e-6},
                                             {"nanoseconds", "nanosec(ond)?s?|nsecs?", "ns", 1e-9}}};
  for (const TimeUnit& unit : kUnits) {
    if (word == unit.symbol || matches(word, unit.spellings)) return unit;
  }
  return std::nullopt;
}

// It fails to open a whole file if one variable has units with "since" that it cannot decode.
bool xarray_decodes(const TimeUnit& of_time, int year, const std::string& calendar, bool has_gaps,
                    Reach reach) {
  constexpr double kNumpyYears = 292;  // 2^63 nanoseconds. cftime counts microseconds.
  const std::string_view unit = of_time.name;
  const double back = -reach.first * of_time.seconds / kSecondsInAYear;
  const double ahead = reach.second * of_time.seconds / kSecondsInAYear;
  if (unit == "years" || std::max(back, ahead) > 1000 * kNumpyYears) return false;
  if (unit == "months" && calendar != "360_day") return false;
  if (unit == "common_years" && calendar != "noleap") return false;
  const bool fits_numpy = matches(calendar, "standard|proleptic_gregorian") && year - back >= 1678 &&
                          year + ahead <= 2261 && std::max(back, ahead) < kNumpyYears;
  if (has_gaps || unit == "nanoseconds") return fits_numpy;
  return matches(calendar, "proleptic_gregorian|noleap|all_leap|360_day") ||
         (year != 0 && matches(calendar, "standard|julian"));
}

// Empty if the units name no date.
std::string dated_units(const FieldSpec& field, Reach reach) {
  constexpr size_t kLongest = 256;  // std::regex takes stack for each character.
  if (field.units.size() > kLongest || field.units.find("since") == std::string::npos) return "";
  const std::regex since(R"( *(\w+) +since +(.*[^ ]) *)");
  std::smatch parts;
  if (!std::regex_match(field.units, parts, since)) return "";
  const std::string calendar = calendar_named(text_in(field.attributes, "calendar"));
  const std::optional<ReferenceDate> date = parse_reference_date(parts[2], calendar);
  const std::optional<TimeUnit> unit = time_unit(parts[1]);
  if (!date || !unit) return "";
  return std::string(unit->name) +
         (xarray_decodes(*unit, date->year, calendar, field.holes, reach) ? " since " : " Since ") +
         to_string(*date);
}

}  // namespace

bool is_undated(const FieldSpec& field, Reach reach) {
  return field.units.find("since") != std::string::npos &&
         dated_units(field, reach).find("since") == std::string::npos;
}

std::string cf_units(const FieldSpec& field, Reach reach) {
  const std::string& units = field.units;
  if (std::string dated = dated_units(field, reach); !dated.empty()) return dated;
  const std::regex duration("(day|hour|minute|(milli|micro|nano)?second)s");
  if (std::regex_match(units, duration)) return units.substr(0, units.size() - 1);
  return std::regex_replace(units, std::regex("since"), "after");
}

FieldSpec TimeScale::as_field() const {
  FieldSpec field{.holes = has_gaps, .units = units};
  if (!calendar.empty()) field.attributes["calendar"] = {.text = calendar};
  if (has_bounds) field.attributes["bounds"] = {.text = kTimeBounds};
  return field;
}

TimeScale time_scale_of(const Attributes& of_run) {
  return {text_in(of_run, "time_units"), text_in(of_run, "calendar")};
}

}  // namespace tp
