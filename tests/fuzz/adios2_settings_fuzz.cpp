// The input is a byte that chooses a parameter of the ADIOS2 engine, and its value.
#include <cmath>

#include "adios2/settings.hpp"
#include "common/base/result.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr std::array kKeys{"AbsError", "Finish", "AppendAfterSteps", "OpenTimeoutSecs", "Codec", "Run"};
  if (size == 0) return 0;
  const std::string text(data + 1, data + size);
  try {
    const tp::adios::Settings settings(
        {{"Pool", std::string("pool")}, {kKeys[data[0] % kKeys.size()], text}});
    tidepool::Field field;
    settings.set_bound("fields/u", field);
    tp::invariant(std::isfinite(field.abs_error) && field.abs_error >= 0, "a bound that is taken is valid");
    tp::invariant(settings.simulation(text).find('/') == std::string::npos, "a file's folder is left out");
  } catch (const std::invalid_argument&) {
  }
  return 0;
}
