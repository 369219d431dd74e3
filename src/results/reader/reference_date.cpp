#include "results/reader/reference_date.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <regex>

namespace tp {
namespace {

constexpr int kSecondsInADay = 86400;

bool calendar_has(const std::string& calendar, const ReferenceDate& date) {
  const std::chrono::month month(date.month);
  if (calendar == "360_day") return month.ok() && date.day >= 1 && date.day <= 30;
  if (calendar == "standard" && date.year == 1582 && date.month == 10 && date.day > 4 && date.day < 15)
    return false;
  if (date.month != 2 || date.day != 29) return (month / std::chrono::day(date.day)).ok();
  if (calendar == "noleap" || calendar == "all_leap") return calendar == "all_leap";
  if (calendar == "julian" || (calendar == "standard" && date.year < 1582))
    return (date.year < 0 ? date.year + 1 : date.year) % 4 == 0;
  return std::chrono::year(date.year % 400).is_leap();
}

// To the day before, or the day after.
void turn_day(ReferenceDate& date, int by, const std::string& calendar) {
  const auto carries = [by](int& count, int most) {
    count = (count - 1 + by + most) % most + 1;
    return count == (by > 0 ? 1 : most);
  };
  date.second -= by * kSecondsInADay;
  do {
    if (carries(date.day, 31) && carries(date.month, 12)) date.year += by;
  } while (!calendar_has(calendar, date));
}

}  // namespace

std::string calendar_named(std::string name) {
  std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
  if (name.empty() || name == "gregorian") return "standard";
  return name == "365_day" ? "noleap" : name == "366_day" ? "all_leap" : name;
}

std::optional<ReferenceDate> parse_reference_date(const std::string& text, const std::string& calendar) {
  static const std::regex full(R"((-?\d{1,7})[-/](\d\d?)[-/](\d\d?))"
                               R"((?:(?: +|T)([01]?\d|2[0-3])(?::([0-5]?\d)(?::([0-5]?\d)(\.\d*)?)?)?)?)"
                               R"( *(?:Z|UTC|GMT|([ +-])([01]?\d)(?::?([0-5]\d))?)?)");
  static const std::regex brief(R"(((?:1[7-9]|2[01])\d\d)(?:-(\d\d?))?)");
  static const std::regex packed(
      R"(((?:1[7-9]|2[01])\d\d)(\d\d)(\d\d)(?:T([01]\d|2[0-3])([0-5]\d)([0-5]\d)Z?)?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, full) && !std::regex_match(text, parts, brief) &&
      !std::regex_match(text, parts, packed))
    return std::nullopt;
  if (parts[8] == " " && !parts[5].matched) return std::nullopt;  // As likely a time as a zone.
  const auto number = [&](size_t at, int absent = 0) {
    return parts[at].matched ? std::stoi(parts[at]) : absent;
  };
  const int zone_minutes = (parts[8] == "-" ? -1 : 1) * (60 * number(9) + number(10));
  ReferenceDate date{number(1), number(2, 1), number(3, 1),
                     3600 * number(4) + 60 * (number(5) - zone_minutes) + number(6), parts[7]};
  date.fraction.erase(date.fraction.find_last_not_of(".0") + 1);
  if (!calendar_has(calendar, date)) return std::nullopt;
  if (date.second < 0 || date.second >= kSecondsInADay) turn_day(date, date.second < 0 ? -1 : 1, calendar);
  return date;
}

std::string to_string(const ReferenceDate& date) {
  std::string day =
      fmt::format("{}{:04}-{:02}-{:02}", date.year < 0 ? "-" : "", std::abs(date.year), date.month, date.day);
  if (date.second == 0 && date.fraction.empty()) return day;
  return fmt::format("{} {:02}:{:02}:{:02}{}", day, date.second / 3600, date.second / 60 % 60,
                     date.second % 60, date.fraction);
}

}  // namespace tp
