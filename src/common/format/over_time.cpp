#include "common/format/over_time.hpp"

#include <cmath>

#include "common/base/digest.hpp"
#include "common/format/declaration.hpp"

namespace tp {
namespace {

constexpr std::string_view kWindowsInfix = ".over";
constexpr std::string_view kDerivedSuffix = ".derived";

}  // namespace

Result<> check_expiry(const Expiry& expiry) {
  constexpr double kMostSeconds = 1000 * 366 * 86400.0;
  if (expiry.after_seconds >= 0 && expiry.after_seconds <= kMostSeconds) return {};
  return fail(Code::kInvalid, "steps are to expire after {} s, which is not from 0 to a thousand years",
              expiry.after_seconds);
}

std::string to_string(const Expiry& expiry) {
  if (!expiry.is_set()) return "never";
  std::string age = "at once";
  for (const auto& [unit, seconds] : {std::pair("s", 1), {"min", 60}, {"h", 3600}, {"d", 86400}}) {
    if (expiry.after_seconds > 0 && (seconds == 1 || std::fmod(expiry.after_seconds, seconds) == 0))
      age = fmt::format("after {} {}", expiry.after_seconds / seconds, unit);
  }
  return expiry.keep_last == 0 ? age : fmt::format("{}, but for the last {} steps", age, expiry.keep_last);
}

std::string with_suffix(const std::string& name, std::string_view suffix) {
  if (name.size() + suffix.size() <= kMaxNameBytes) return name + std::string(suffix);
  return fmt::format("{:.12}-{:016x}{}", name, checksum(bytes_of(name)), suffix);
}

std::string name_of_windows(const std::string& simulation, uint32_t length) {
  if (length == kDerivedSeries) return with_suffix(simulation, kDerivedSuffix);
  return with_suffix(simulation, fmt::format("{}{}", kWindowsInfix, length));
}

RunId id_of_windows(const RunId& source, uint32_t length) {
  return {name_of_windows(source.name, length), source.run,
          uid_from(checksum(bytes_of(serialize(source.uid)), length))};
}

bool are_windows_of(const RunId& windows, const RunId& source, uint32_t length) {
  const auto derived = static_cast<uint64_t>(id_of_windows(source, length).uid);
  const auto number = static_cast<uint64_t>(windows.uid);
  return is_nested(windows.uid) ? static_cast<uint32_t>(number) == static_cast<uint32_t>(derived)
                                : number == derived;
}

uint32_t length_of_windows(const std::string& simulation) {
  if (simulation.ends_with(kDerivedSuffix)) return kDerivedSeries;
  return std::strtoul(&simulation[simulation.find_last_not_of("0123456789") + 1], nullptr, 10);
}

bool is_name_of_windows(std::string_view simulation) {
  if (simulation.ends_with(kDerivedSuffix)) return true;
  const size_t digits = simulation.find_last_not_of("0123456789") + 1;
  return digits < simulation.size() && simulation.substr(0, digits).ends_with(kWindowsInfix);
}

}  // namespace tp
