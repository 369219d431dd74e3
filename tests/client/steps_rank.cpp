// Writes the step that test_step_languages.py expects, after two attempts that are abandoned.
#include <iostream>
#include <numeric>
#include <tidepool/tidepool.hpp>

int main(int /*argc*/, char** argv) {
  const tidepool::Pool pool(argv[1]);
  const auto sim = pool.open({.name = "steps_rank", .writer = 0, .writers = 1});
  std::vector<double> values(24);
  std::iota(values.begin(), values.end(), 0);

  try {
    const auto step = sim.step(3);
    step.put("stale", 1);
    throw std::runtime_error("the solver has failed");
  } catch (const std::runtime_error&) {
  }
  const auto refused = sim.step(4);
  try {
    refused.put({.name = "u", .shape = {4, 6}}, {0}, tidepool::Array(values.data(), {4, 6}));
  } catch (const tidepool::Error&) {
  }
  try {
    refused.submit();
  } catch (const tidepool::Error& error) {
    std::cout << error.what();
  }

  const auto step = sim.step(41, {.cycle = 7, .time = 0.5});
  step.set_attributes({{"title", "test"}});
  step.put({.name = "u", .shape = {2, 4}, .attributes = {{"long_name", "speed"}}}, {0, 0},
           tidepool::Array(values.data(), {4, 6}).interior(1));
  step.put({.name = "u", .shape = {4, 8}, .abs_error = 1e-3}, {1, 2}, tidepool::Array(values.data(), {1, 6}),
           1);
  step.put("dt", 0.25, "s");
  step.put("done", true);
  step.put("note", "text");
  step.append("ions", {{{.name = "id"}, std::vector<int32_t>{5, 6}},
                       {{.name = "v", .abs_error = 1e-3}, tidepool::Array(values.data(), 2).interleaved(3)}});
  while (step.end() != tidepool::Outcome::kSaved) {
  }
  sim.step(50).submit();
  sim.finish(50);
  pool.close();
}
