#include "results/reader/units.hpp"

#include <regex>

#include "results/reader/reference_date.hpp"

namespace tp {
namespace {

bool matches(const std::string& text, const char* pattern) {
  return std::regex_match(text, std::regex(pattern, std::regex::icase));
}

// The spelling that readers know best, or empty if this is no unit of time.
std::string time_unit(const std::string& word) {
  constexpr std::array<std::pair<const char*, const char*>, 10> kUnits{
      {{"years", "years?|yrs?"},
       {"common_years", "common_years?"},
       {"months", "months?"},
       {"days", "days?|d"},
       {"hours", "hours?|hrs?|h"},
       {"minutes", "minutes?|mins?"},
       {"seconds", "seconds?|secs?|s"},
       {"milliseconds", "millisec(ond)?s?|msecs?"},
       {"microseconds", "microsec(ond)?s?|usecs?"},
       {"nanoseconds", "nanosec(ond)?s?|nsecs?"}}};
  // In these the case matters: "Ms" is a million seconds.
  if (word == "ms") return "milliseconds";
  if (word == "us") return "microseconds";
  if (word == "ns") return "nanoseconds";
  for (const auto& [unit, spellings] : kUnits) {
    if (matches(word, spellings)) return unit;
  }
  return "";
}

// It fails to open a whole file if one variable has units with "since" that it cannot decode.
bool xarray_decodes(const std::string& unit, int year, const std::string& calendar, bool has_gaps) {
  if (unit == "years") return false;
  if (unit == "months" && calendar != "360_day") return false;
  if (unit == "common_years" && calendar != "noleap") return false;
  const bool fits_numpy = matches(calendar, "standard|proleptic_gregorian") && year > 1677 && year < 2262;
  if (has_gaps || unit == "nanoseconds") return fits_numpy;
  return matches(calendar, "proleptic_gregorian|noleap|all_leap|360_day") ||
         (year != 0 && matches(calendar, "standard|julian"));
}

// Empty if the units name no date.
std::string dated_units(const FieldSpec& field) {
  constexpr size_t kLongest = 256;  // std::regex takes stack for each character.
  if (field.units.size() > kLongest || field.units.find("since") == std::string::npos) return "";
  const std::regex since(R"( *(\w+) +since +(.*[^ ]) *)");
  std::smatch parts;
  if (!std::regex_match(field.units, parts, since)) return "";
  const std::string calendar = calendar_named(text_in(field.attributes, "calendar"));
  const std::optional<ReferenceDate> date = parse_reference_date(parts[2], calendar);
  const std::string unit = time_unit(parts[1]);
  if (!date || unit.empty()) return "";
  return unit + (xarray_decodes(unit, date->year, calendar, field.holes) ? " since " : " Since ") +
         to_string(*date);
}

}  // namespace

bool is_undated(const FieldSpec& field) {
  return field.units.find("since") != std::string::npos &&
         dated_units(field).find("since") == std::string::npos;
}

std::string cf_units(const FieldSpec& field) {
  const std::string& units = field.units;
  if (std::string dated = dated_units(field); !dated.empty()) return dated;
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
