// Arguments: the pool file, and how to connect. For each line of standard input it sends the next step once,
// and prints the status, with the reason if the block was not saved.
#include <iostream>
#include <tidepool/tidepool.hpp>

namespace {

// As the header of the first release has it.
struct ReleasedOptions {
  size_t struct_size = sizeof(ReleasedOptions);
  int64_t encode = 0;
  uint64_t buffer_bytes = 0;
  double open_timeout = 0;
  double exit_timeout = 0;
};

template <class Send>
void serve(Send send) {
  std::cout << "open\n" << std::flush;
  for (int64_t step = 0; std::cin.get() == '\n'; ++step) {
    const int status = send(step);
    std::cout << status << ' ' << (status == TIDEPOOL_OK ? "" : tidepool_last_error()) << '\n' << std::flush;
  }
}

void serve_in_c(const char* path, const char* name, const tidepool_options* options) {
  tidepool_pool* pool = nullptr;
  tidepool_sim* sim = nullptr;
  const tidepool_field field{
      .struct_size = sizeof field, .name = "u", .dimensions = 1, .shape = {1}, .blocks = 1, .lossless = 1};
  const tidepool_declaration declaration{
      .struct_size = sizeof declaration, .name = name, .fields = &field, .field_count = 1};
  tidepool::check(tidepool_connect(path, options, &pool));
  tidepool::check(tidepool_open(pool, &declaration, &sim));
  serve([sim](int64_t step) {
    const float value = 7;
    const tidepool_block block{.struct_size = sizeof block,
                               .step = step,
                               .field = "u",
                               .dimensions = 1,
                               .shape = {1},
                               .float32 = &value};
    return tidepool_send(sim, &block);
  });
  tidepool_free(pool);
}

void serve_in_cpp(const char* path, const char* name, const tidepool::Options& options) {
  const tidepool::Simulation sim =
      tidepool::Pool(path, options)
          .open({.name = name, .fields = {{.name = "u", .shape = {1}, .lossless = true}}});
  serve([&sim](int64_t step) {
    const float value = 7;
    return static_cast<int>(sim.send(step, "u", 0, {0}, tidepool::Array(&value, {1})));
  });
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string way = argv[2];
  const tidepool_options zeroed{.struct_size = sizeof zeroed};
  const tidepool_options chosen{
      .struct_size = sizeof chosen, .encode = TIDEPOOL_ENCODE_HELPER, .uplink = TIDEPOOL_UPLINK_PRIVATE};
  const struct {
    ReleasedOptions options;
    int64_t beyond = TIDEPOOL_UPLINK_PRIVATE;  // Which the library must not read.
  } released;
  if (way == "c-null") serve_in_c(argv[1], argv[2], nullptr);
  if (way == "c-zeroed") serve_in_c(argv[1], argv[2], &zeroed);
  if (way == "c-released") serve_in_c(argv[1], argv[2], reinterpret_cast<const tidepool_options*>(&released));
  if (way == "c-chosen") serve_in_c(argv[1], argv[2], &chosen);
  if (way == "cpp") serve_in_cpp(argv[1], argv[2], {});
  if (way == "cpp-chosen")
    serve_in_cpp(argv[1], argv[2], {.encode = TIDEPOOL_ENCODE_HELPER, .uplink = TIDEPOOL_UPLINK_PRIVATE});
}
