// Declares derived fields, and a condition that drops the step. Usage: derived_in_cpp POOL_FILE
#include <tidepool/tidepool.hpp>

int main(int /*argc*/, char** argv) {
  tidepool::Pool pool(argv[1]);
  auto sim = pool.open({.name = "cpp",
                        .fields = {{.name = "u", .shape = {2, 3}, .lossless = true}},
                        .derive = {{.name = "slope", .expression = "ddx(u)", .abs_error = 1e-3},
                                   {.name = "square", .expression = "u**2", .store = false}},
                        .keep_if = "max(square) > 300"});
  const std::vector<float> cells{1, 2, 4, 7, 11, 16};
  sim.put(0, "u", 0, {0, 0}, tidepool::Array(cells.data(), {2, 3}));
  sim.finish(0);
  pool.close();
}
