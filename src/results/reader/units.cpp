#include "results/reader/units.hpp"

#include <cmath>
#include <regex>

#include "common/format/missing_value.hpp"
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
bool xarray_decodes(const TimeUnit& of_time, int year, const std::string& calendar, Reach reach) {
  constexpr double kNumpyYears = 292;  // 2^63 nanoseconds. cftime counts microseconds.
  constexpr int kFirstNumpyYear = 1678;
  constexpr int kLastNumpyYear = 2261;
  const std::string_view unit = of_time.name;
  const double first = reach.least * of_time.seconds / kSecondsInAYear;
  const double last = reach.most * of_time.seconds / kSecondsInAYear;
  const double back = std::max(0.0, -first);
  const double ahead = std::max(0.0, last);
  if (unit == "years" || std::max(back, ahead) > 1000 * kNumpyYears) return false;
  if (unit == "months" && calendar != "360_day") return false;
  if (unit == "common_years" && calendar != "noleap") return false;
  const bool has_numpy_s_calendar = matches(calendar, "standard|proleptic_gregorian");
  // It takes the type of all pieces from two cells, and casts the others' dates to it without a word.
  const auto crosses = [&](int edge) { return year + first < edge + 1 && year + last > edge - 2; };
  if (reach.is_of_cells && has_numpy_s_calendar && (crosses(kFirstNumpyYear) || crosses(kLastNumpyYear + 1)))
    return false;
  const bool fits_numpy = has_numpy_s_calendar && year - back >= kFirstNumpyYear &&
                          year + ahead <= kLastNumpyYear && std::max(back, ahead) < kNumpyYears;
  if (reach.has_gaps || unit == "nanoseconds") return fits_numpy;
  return matches(calendar, "proleptic_gregorian|noleap|all_leap|360_day") ||
         (year != 0 && matches(calendar, "standard|julian"));
}

// Empty if the units name no date.
std::string dated_units(const FieldSpec& field, Reach reach) {
  constexpr size_t kLongest = 256;  // std::regex takes stack for each character.
  if (field.units.size() > kLongest || !may_name_a_date(field)) return "";
  const std::regex since(R"( *(\w+) +since +(.*[^ ]) *)");
  std::smatch parts;
  if (!std::regex_match(field.units, parts, since)) return "";
  const std::string calendar = calendar_named(text_in(field.attributes, "calendar"));
  const std::optional<ReferenceDate> date = parse_reference_date(parts[2], calendar);
  const std::optional<TimeUnit> unit = time_unit(parts[1]);
  if (!date || !unit) return "";
  reach.has_gaps |= field.holes;
  return std::string(unit->name) +
         (xarray_decodes(*unit, date->year, calendar, reach) ? " since " : " Since ") + to_string(*date);
}

double number_in(const Attributes& attributes, const char* name, double otherwise) {
  const auto found = attributes.find(name);
  if (found == attributes.end()) return otherwise;
  const Attribute& number = found->second;
  if (!number.reals.empty()) return number.reals[0];
  return number.integers.empty() ? otherwise : static_cast<double>(number.integers[0]);
}

}  // namespace

void Reach::add(double time) {
  has_gaps |= std::isnan(time);
  least = std::fmin(least, time);
  most = std::fmax(most, time);
}

void Reach::add(const Reach& other) {
  least = std::min(least, other.least);
  most = std::max(most, other.most);
  has_gaps |= other.has_gaps;
  is_of_cells |= other.is_of_cells;
}

Reach reach_of(const FieldSpec& field, const Stats& stats) {
  Reach reach{.has_gaps = stats.nan_count > 0 || stats.fill_count > 0, .is_of_cells = true};
  const std::vector<double> marks = marks_of(field);
  if (stats.inf_count > 0) {
    reach.has_gaps = true;
    if (std::ranges::none_of(marks, [](double mark) { return std::isinf(mark); }))
      reach.add(std::numeric_limits<double>::infinity());
  }
  if (stats.count == 0) return reach;
  const std::optional<double> missing = missing_value_of(field);
  // Earlier releases counted it in the statistics, where it may hide any time.
  if (missing == stats.min || missing == stats.max) reach.add(std::numeric_limits<double>::infinity());
  reach.has_gaps |= has_own_missing_value(field) && stats.min <= missing && missing <= stats.max;
  const double scale = number_in(field.attributes, "scale_factor", 1);
  const double offset = number_in(field.attributes, "add_offset", 0);
  for (const double extreme : {stats.min, stats.max}) reach.add(extreme * scale + offset);
  return reach;
}

bool is_undated(const FieldSpec& field, Reach reach) {
  return may_name_a_date(field) && dated_units(field, reach).find("since") == std::string::npos;
}

std::string cf_units(const FieldSpec& field, Reach reach) {
  const std::string& units = field.units;
  if (std::string dated = dated_units(field, reach); !dated.empty()) return dated;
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
