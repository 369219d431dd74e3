// Sends the first of a step's two blocks in main(), and does the rest from an exit handler that is older than
// its connection. Arguments: the pool file, the store, and the simulation's name. That is also what the
// handler does: "send" the other block and read the step, or "nothing".
#include <iostream>
#include <numeric>
#include <tidepool/results.hpp>
#include <tidepool/tidepool.hpp>

namespace {

constexpr int64_t kEdge = 64;
char** arguments = nullptr;
std::optional<tidepool::Simulation> sim;

// In Fortran order, so that it is transposed.
void send(int64_t step, int64_t block) {
  std::vector<float> values(kEdge * kEdge * kEdge);
  std::iota(values.begin(), values.end(), 0.0F);
  const auto array = tidepool::Array(values.data(), {kEdge, kEdge, kEdge}, {1, kEdge, kEdge * kEdge});
  while (sim->send(step, "u", block, {block * kEdge, 0, 0}, array) != tidepool::Outcome::kSaved) {
  }
}

void print_a_cell(int64_t step) {
  const tidepool::Run run = tidepool::Results(arguments[2]).run(arguments[3]);
  std::cout << run.wait(step, std::chrono::minutes(1)).value().read<float>("u").at(1) << '\n';
}

void end() {
  if (std::string(arguments[3]) == "nothing") return;
  send(1, 1);
  print_a_cell(1);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  arguments = argv;
  (void)std::atexit(end);
  sim = tidepool::Pool(argv[1]).open({.name = argv[3],
                                      .fields = {{.name = "u",
                                                  .shape = {2 * kEdge, kEdge, kEdge},
                                                  .blocks = 2,
                                                  .abs_error = 0.01,
                                                  .codec = TIDEPOOL_CODEC_SMALL}}});
  send(0, 0);
  send(0, 1);
  print_a_cell(0);
  send(1, 0);
}
