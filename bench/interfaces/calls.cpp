// See calls.c. A failure throws, which ends the benchmark.
#include <tidepool/tidepool.hpp>

namespace {
std::unique_ptr<tidepool::Simulation> sim;
}

extern "C" {

double bench_now();

int cpp_open(const char* path, const char* run, const int64_t* shape) {
  const tidepool::Field field{.name = "u", .shape = {shape[0], shape[1], shape[2]}, .abs_error = 1e-3};
  sim = std::make_unique<tidepool::Simulation>(
      tidepool::Pool(path).open({.name = "interfaces", .run = run, .fields = {field}}));
  return 0;
}

double cpp_call(int put, int step, const float* data, const int64_t* shape, const int64_t* strides) {
  const double began = bench_now();
  const tidepool::Array array(data, {shape[0], shape[1], shape[2]}, {strides[0], strides[1], strides[2]});
  if (put != 0) {
    sim->put(step, "u", 0, {0, 0, 0}, array);
  } else if (sim->send(step, "u", 0, {0, 0, 0}, array) != tidepool::Outcome::kSaved) {
    return -1;
  }
  return bench_now() - began;
}

int cpp_flush() {
  sim->flush();
  return 0;
}

void cpp_close() { sim.reset(); }
}
