// Declares every option over time. Usage: windows_in_cpp POOL_FILE
#include <tidepool/tidepool.hpp>

int main(int /*argc*/, char** argv) {
  tidepool::Pool pool(argv[1]);
  const tidepool::Field u{.name = "u",
                          .shape = {2, 3},
                          .dtype = TIDEPOOL_INT32,
                          .periodic = 1 << 1,
                          .mean_over = 2,
                          .variance_over = 3,
                          .min_over = 4,
                          .max_over = 5,
                          .drop_snapshots = true};
  auto sim = pool.open({.name = "cpp", .run = "0", .fields = {u}, .expire_after = 3600, .keep_last = 7});
  for (const int step : {0, 1}) {
    const std::vector<int32_t> cells(6, step);
    sim.put(step, "u", 0, {0, 0}, tidepool::Array(cells.data(), {2, 3}));
  }
  sim.finish(1);
  pool.close();
}
