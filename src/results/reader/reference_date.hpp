// The date in units such as "days since 2000/1/2 6:00 -6", in one of CF's calendars.
#pragma once

#include <optional>
#include <string>

namespace tp {

// In UTC, since CDO ignores a zone and cftime knows only some spellings of one.
struct ReferenceDate {
  int year = 0;
  int month = 1;
  int day = 1;
  int second = 0;        // Of the day.
  std::string fraction;  // Such as ".5", with no zero at its end.
  bool operator==(const ReferenceDate&) const = default;
};

// One name for each of CF's calendars: "standard" for none or "Gregorian", and "noleap" for "365_day".
std::string calendar_named(std::string name);

// Empty if `text` is no date of the calendar, which is named as above.
std::optional<ReferenceDate> parse_reference_date(const std::string& text, const std::string& calendar);

// The spelling that all readers take alike: "2000-01-02 12:00:00", or "2000-01-02" at midnight.
std::string to_string(const ReferenceDate& date);

}  // namespace tp
