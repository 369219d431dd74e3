// The input is the date in units such as "days since 2000-01-01".
#include "common/base/result.hpp"
#include "results/reader/reference_date.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  const std::string text(reinterpret_cast<const char*>(data), std::min<size_t>(size, 256));
  for (const char* calendar : {"standard", "360_day"}) {
    for (const char* start : {"", "1582-10-15 0", "2000-12-30 23"}) {
      const auto date = parse_reference_date(start + text, calendar);
      if (date && std::abs(date->year) < 10'000'000)
        invariant(parse_reference_date(to_string(*date), calendar) == date,
                  "a date that is printed reads the same");
    }
  }
  return 0;
}
