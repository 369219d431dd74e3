// Prints the time and median of the dropped step 41, and the series of `u`. It fails if that step gives
// values. Usage: summaries_in_cpp STORE NAME
#include <iomanip>
#include <iostream>
#include <tidepool/results.hpp>

int main(int /*argc*/, char** argv) {
  const auto run = tidepool::Results(argv[1]).run(argv[2]);
  const auto summary = run.summary(41);
  std::cout << std::setprecision(17) << summary.time().value_or(0) << ' ' << summary.quantile("u", 0.5) << ' '
            << run.summaries_json("u") << '\n';
  try {
    std::cerr << "it gave " << summary.read<float>("u").size() << " values\n";
    return 1;
  } catch (const tidepool::Error& error) {
    return error.status() == TIDEPOOL_NOT_FOUND ? 0 : 1;
  }
}
