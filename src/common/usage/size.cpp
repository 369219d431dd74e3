#include "common/usage/size.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>

namespace tp {
namespace {

constexpr double kLargestSize = 1e18;

// Sizes that are copied from a page often have a no-break space.
std::string_view without_blanks(std::string_view text) {
  for (size_t before = SIZE_MAX; std::exchange(before, text.size()) != text.size();) {
    for (const std::string_view blank : {" ", "\t", "\r", "\n", "\u00a0", "\u202f"}) {
      if (text.starts_with(blank)) text.remove_prefix(blank.size());
      if (text.ends_with(blank)) text.remove_suffix(blank.size());
    }
  }
  return text;
}

// A bare letter counts in thousands, as in the other options that take a size.
std::optional<double> bytes_in_unit(std::string unit) {
  std::ranges::transform(unit, unit.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (unit.empty() || unit == "b" || unit == "byte" || unit == "bytes") return 1;
  const size_t power = std::string_view("kmgtpe").find(unit.front());
  const std::string rest = unit.substr(1);
  const bool is_binary = rest == "i" || rest == "ib";
  if (power == std::string_view::npos || !(is_binary || rest.empty() || rest == "b")) return std::nullopt;
  return std::pow(is_binary ? 1024 : 1000, power + 1);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const auto refuse = [text](std::string_view why) {
    return fail(Code::kInvalid, "the size '{}' {}. Write it as in 500MB, 1.5TB or 2GiB", text, why);
  };
  text = without_blanks(text);
  if (text.starts_with('-')) return refuse("is negative");
  if (text.find(',') != std::string_view::npos)
    return refuse("has a comma, which could mark decimals or thousands");
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789."));
  double number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc() || end != digits.end()) return refuse("does not begin with a number");
  const std::optional<double> unit = bytes_in_unit(std::string(without_blanks(text.substr(digits.size()))));
  if (!unit) return refuse("has no known unit after its number");
  if (*unit == 1 && digits.find('.') != std::string_view::npos) return refuse("has a fraction of a byte");
  if (number * *unit > kLargestSize) return refuse("is over the limit of 1 EB");
  return std::llround(number * *unit);
}

}  // namespace tp
