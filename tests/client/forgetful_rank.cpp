// Puts a block when a line arrives on standard input, and ends without closing its pool.
// Arguments: the pool file, and "return", "exit" or "impatient".
#include <iostream>
#include <tidepool/tidepool.hpp>

int main(int /*argc*/, char** argv) {
  const std::string ending = argv[2];
  const tidepool::Options options{.exit_timeout = ending == "impatient" ? 0.2 : 0};
  const tidepool::Simulation sim =
      tidepool::Pool(argv[1], options)
          .open({.name = ending, .fields = {{.name = "u", .shape = {1}, .lossless = true}}});
  std::cout << "open\n" << std::flush;
  std::cin.get();
  const float value = 7;
  sim.put(0, "u", 0, {0}, tidepool::Array(&value, {1}));
  if (ending == "exit") std::exit(0);
}
