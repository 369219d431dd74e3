// Writes "flow" to the pool that the first argument names, and reads it back.
#include <iostream>
#include <numeric>
#include <tidepool/results.hpp>

namespace {

void write(const std::string& path) {
  const tidepool::Pool pool(path);
  const std::array<std::string, 3> axes{"k", "j", "i"};
  const auto sim = pool.open(
      {.name = "flow",
       .run = "cpp",
       .fields =
           {{.name = "v",
             .shape = {2, 3, 4},
             .lossless = true,
             .components = 3,
             .axes = axes,
             .attributes = {{"long_name", "velocity"}, {"limits", std::vector{0.0, 200.0}}}},
            {.name = "id", .shape = {2, 3, 4}, .dtype = TIDEPOOL_INT32, .fill_value = -1, .axes = axes},
            {.name = "mask", .shape = {3, 4}, .dtype = TIDEPOOL_INT8, .is_static = true, .axes = {"j", "i"}},
            {.name = "i", .shape = {4}, .dtype = TIDEPOOL_FLOAT64, .lossless = true, .is_static = true}},
       .attributes = {{"title", "Flow at 20 °C"}, {"cells", 24}}});
  const std::array coordinates{0.0, 1.0, 3.0, 7.0};
  const std::array<int8_t, 4> mask_row{0, 1, 0, 1};
  sim.put(0, "i", 0, {0}, tidepool::Array(coordinates.data(), {4}));
  sim.put(0, "mask", 0, {0, 0}, tidepool::Array(mask_row.data(), {3, 4}, {0, 1}));

  std::vector<int32_t> id(25);
  std::iota(id.begin(), id.end(), -1);
  for (const int step : {0, 1}) sim.put(step, "id", 0, {0, 0, 0}, tidepool::Array(&id[step], {2, 3, 4}));
  std::array<std::array<std::array<std::array<float, 3>, 6>, 5>, 4> ghosted{};
  std::array<float, 72> planar{};
  for (int n = 0; n < 72; ++n) {
    ghosted[1 + n / 36][1 + n / 12 % 3][1 + n / 3 % 4][n % 3] = static_cast<float>(n);
    planar[n % 3 * 24 + n / 3] = static_cast<float>(100 + n);
  }
  sim.put(0, "v", 0, {0, 0, 0},
          tidepool::Array(ghosted[0][0][0].data(), {4, 5, 6}).interleaved(3).interior(1));
  sim.put(1, "v", 0, {0, 0, 0}, tidepool::Array(planar.data(), {2, 3, 4}).components(3, 24));
  pool.close();
}

void read(const std::string& path) {
  const auto step = tidepool::Results(path).run("flow", "cpp").wait(1, std::chrono::minutes(1));
  if (!step || step->read<float>("v").back() != 171 || step->read<int32_t>("id").back() != 23 ||
      step->read<int8_t>("mask").back() != 1) {
    throw std::runtime_error("other values came back");
  }
}

}  // namespace

int main(int argc, char** argv) {
  try {
    write(argv[argc - 1]);
    read(argv[argc - 1]);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
