// Writes "waves" to the pool that the first argument names, and reads it back.
#include <iostream>
#include <numeric>
#include <tidepool/results.hpp>

namespace {

using tidepool::Array;

void write_and_read(const std::string& path) {
  const tidepool::Pool pool(path);
  const auto sim = pool.open(
      {.name = "waves",
       .run = "cpp",
       .fields =
           {{.name = "f",
             .shape = {2, 3, 4, 5, 6},
             .dtype = TIDEPOOL_INT32,
             .blocks = 2,
             .origin = {1, 2, 3, 4, 5},
             .spacing = {5, 4, 3, 2, 1},
             .components = 2,
             .axes = {"species", "energy", "z", "y", "x"}},
            {.name = "psi",
             .shape = {3, 4},
             .dtype = TIDEPOOL_COMPLEX128,
             .lossless = true,
             .codec = TIDEPOOL_CODEC_BEST},
            {.name = "wet", .shape = {3, 4}, .dtype = TIDEPOOL_BOOL, .blocks = 2},
            {.name = "t", .shape = {3, 4}, .dtype = TIDEPOOL_FLOAT64, .lossless = true, .as_float32 = true},
            {.name = "flux", .shape = {3, 4}, .dtype = TIDEPOOL_INT32, .blocks = 2, .nodal = 1 << 1}},
       .attributes = {{"species", std::vector<std::string>{"electron", "ion"}}}});
  std::vector<int32_t> f(1440);
  std::iota(f.begin(), f.end(), 0);
  std::vector<std::complex<double>> psi(12);
  std::array<bool, 12> wet{};
  std::array<double, 12> t{};
  for (int n = 0; n < 12; ++n) {
    psi[n] = {1.0 * n, 1.0 * (-2 * n)};
    wet[n] = n % 3 == 0;
    t[n] = n / 10.0;
  }
  const tidepool::Axes strides{360, 120, 30, 6, 1};
  sim.put(0, "f", 0, {0, 0, 0, 0, 0}, Array(f.data(), {2, 1, 4, 5, 6}, strides).interleaved(2));
  sim.put(0, "f", 1, {0, 1, 0, 0, 0}, Array(&f[240], {2, 2, 4, 5, 6}, strides).interleaved(2));
  sim.put(0, "psi", 0, {0, 0}, Array(psi.data(), {3, 4}));
  sim.put(0, "wet", 0, {0, 0}, Array(wet.data(), {2, 4}));
  sim.put(0, "wet", 1, {2, 0}, Array(&wet[8], {1, 4}));
  sim.put(0, "t", 0, {0, 0}, Array(t.data(), {3, 4}), {.cycle = 7});
  sim.put(0, "flux", 0, {0, 0}, Array(f.data(), {3, 3}, {4, 1}));
  sim.put(0, "flux", 1, {0, 2}, Array(&f[2], {3, 2}, {4, 1}));
  pool.close();

  const auto step = tidepool::Results(path).run("waves", "cpp").wait(0, std::chrono::minutes(1));
  if (!step || step->time() || step->cycle() != 7 ||
      step->shape("f") != std::vector<uint64_t>{2, 3, 4, 5, 6} || step->read<int32_t>("f") != f ||
      step->read<std::complex<double>>("psi") != psi ||
      !std::ranges::equal(step->read<uint8_t>("wet"), wet)) {
    throw std::runtime_error("other values came back");
  }
}

}  // namespace

int main(int argc, char** argv) try { write_and_read(argv[argc - 1]); } catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
