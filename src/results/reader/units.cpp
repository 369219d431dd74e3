#include "results/reader/units.hpp"

#include <chrono>
#include <regex>

namespace tp {
namespace {

bool matches(const std::string& text, const char* pattern) {
  return std::regex_match(text, std::regex(pattern, std::regex::icase));
}

std::string calendar_of(const FieldSpec& field) { return text_in(field.attributes, "calendar"); }

// The spelling that xarray reads without cftime, or empty if this is no unit of time.
std::string time_unit(const std::string& word, const std::string& calendar) {
  constexpr std::array<std::pair<const char*, const char*>, 7> kUnits{
      {{"days", "days?|d"},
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
  if (matches(word, "months?") && matches(calendar, "360_day")) return "months";
  return matches(word, "common_years?") && matches(calendar, "365_day|noleap") ? "common_years" : "";
}

bool is_date(const std::string& text, const std::string& calendar) {
  const std::regex full(
      R"((-?\d{1,4})[-/](\d\d?)[-/](\d\d?))"
      R"((( +|T)([01]?\d|2[0-3])(:[0-5]?\d(:[0-5]?\d(\.\d*)?)?)?)? *(Z|UTC|GMT|[+-][01]?\d(:?[0-5]\d)?)?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, full)) {
    return matches(text, R"((1[7-9]|2[01])\d\d(-(0?[1-9]|1[0-2])|(0[1-9]|1[0-2])[0-3]\d(T\d{6}Z?)?)?)");
  }
  const std::chrono::month month(std::stoi(parts[2]));
  const std::chrono::day day(std::stoi(parts[3]));
  if (matches(calendar, "360_day")) return month.ok() && day.ok() && day <= std::chrono::day(30);
  if (matches(calendar, "366_day|all_leap|julian")) return (month / day).ok();
  return (std::chrono::year(std::stoi(parts[1])) / month / day).ok();
}

// Empty if the units name no date.
std::string dated_units(const FieldSpec& field) {
  if (field.units.find("since") == std::string::npos) return "";
  const std::regex since(R"( *(\w+) +since +(.*[^ ]) *)");
  std::smatch parts;
  if (!std::regex_match(field.units, parts, since) || !is_date(parts[2], calendar_of(field))) return "";
  const std::string unit = time_unit(parts[1], calendar_of(field));
  return unit.empty() ? "" : unit + " since " + parts[2].str();
}

}  // namespace

bool is_undated(const FieldSpec& field) {
  return field.units.find("since") != std::string::npos && dated_units(field).empty();
}

std::string cf_units(const FieldSpec& field) {
  const std::string& units = field.units;
  if (std::string dated = dated_units(field); !dated.empty()) return dated;
  const std::regex duration("(day|hour|minute|(milli|micro|nano)?second)s");
  if (std::regex_match(units, duration)) return units.substr(0, units.size() - 1);
  return std::regex_replace(units, std::regex("since"), "after");
}

FieldSpec TimeScale::as_field() const {
  FieldSpec field{.units = units};
  if (!calendar.empty()) field.attributes["calendar"] = {.text = calendar};
  if (has_bounds) field.attributes["bounds"] = {.text = kTimeBounds};
  return field;
}

TimeScale time_scale_of(const Attributes& of_run) {
  return {text_in(of_run, "time_units"), text_in(of_run, "calendar")};
}

}  // namespace tp
