// Puts the steps up to 2, or a later one, of a field of four cells, and finishes the run. Arguments: the pool
// file, the name, the step to start with, the cells in a block, the interface ("c" or "cpp"), and the
// wait_timeout.
#include <iostream>
#include <tidepool/tidepool.hpp>

namespace {

constexpr std::array<float, 4> kValues{};

int write_in_c(char** argv, int first_step, int cells) {
  const tidepool_field field{
      .struct_size = sizeof field, .name = "u", .dimensions = 1, .shape = {4}, .blocks = 1, .lossless = 1};
  const tidepool_declaration declaration{
      .struct_size = sizeof declaration, .name = argv[2], .fields = &field, .field_count = 1};
  tidepool_block block{.struct_size = sizeof block,
                       .field = "u",
                       .dimensions = 1,
                       .shape = {cells},
                       .float32 = kValues.data()};
  tidepool_pool* pool = nullptr;
  tidepool_sim* sim = nullptr;
  const tidepool_options options{.struct_size = sizeof options, .wait_timeout = std::stod(argv[6])};
  const int last_step = std::max(first_step, 2);
  tidepool_status status = tidepool_connect(argv[1], &options, &pool);
  if (status == TIDEPOOL_OK) status = tidepool_open(pool, &declaration, &sim);
  for (block.step = first_step; status == TIDEPOOL_OK && block.step <= last_step; ++block.step)
    status = tidepool_put(sim, &block);
  if (status == TIDEPOOL_OK) status = tidepool_finish(sim, last_step, TIDEPOOL_FOREVER);
  if (status != TIDEPOOL_OK) std::cerr << tidepool_last_error();
  tidepool_free(pool);
  return status;
}

// It never closes, so a mistake that only the end shows must change its exit status.
int write_in_cpp(char** argv, int first_step, int cells) try {
  const tidepool::Simulation sim =
      tidepool::Pool(argv[1], {.wait_timeout = std::stod(argv[6])})
          .open({.name = argv[2], .fields = {{.name = "u", .shape = {4}, .lossless = true}}});
  for (int step = first_step; step <= std::max(first_step, 2); ++step)
    sim.put(step, "u", 0, {0}, tidepool::Array(kValues.data(), {cells}));
  if (first_step == 0) sim.finish(2);
  return 0;
} catch (const tidepool::Error& error) {
  std::cerr << error.what();
  return error.status();
}

}  // namespace

int main(int /*argc*/, char** argv) {
  return (std::string(argv[5]) == "c" ? write_in_c : write_in_cpp)(argv, std::stoi(argv[3]),
                                                                   std::stoi(argv[4]));
}
