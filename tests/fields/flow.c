/* Writes "flow" to the pool that the first argument names, and "first" as a program built for 0.1.0 does. */
#include <stdio.h>
#include <stdlib.h>
#include <tidepool/tidepool.h>

static void check(tidepool_status status) {
  if (status == TIDEPOOL_OK) return;
  (void)fprintf(stderr, "%s\n", tidepool_last_error());
  _Exit(EXIT_FAILURE);
}

static tidepool_sim* open_flow(tidepool_pool* pool) {
  const double range[] = {0, 200};
  const double fill = -1;
  const int64_t cells = 24;
  const tidepool_attribute of_v[] = {{"long_name", "velocity"}, {"limits", .reals = range, .count = 2}};
  const tidepool_attribute of_run[] = {{"title", "Flow at 20 °C"}, {"cells", .integers = &cells}};
  const size_t size = sizeof(tidepool_field);
  const tidepool_field fields[] = {
      {size,
       "v",
       TIDEPOOL_FLOAT32,
       3,
       {2, 3, 4},
       1,
       .lossless = 1,
       .components = 3,
       .axes = {"k", "j", "i"},
       .attributes = of_v,
       .attribute_count = 2},
      {size, "id", TIDEPOOL_INT32, 3, {2, 3, 4}, 1, .fill_value = &fill, .axes = {"k", "j", "i"}},
      {size, "mask", TIDEPOOL_INT8, 2, {3, 4}, 1, .is_static = 1, .axes = {"j", "i"}},
      {size, "i", TIDEPOOL_FLOAT64, 1, {4}, 1, .lossless = 1, .is_static = 1}};
  const tidepool_declaration flow = {sizeof flow, "flow", "c", 0, 1, fields, 4, of_run, 2};
  tidepool_sim* sim = NULL;
  check(tidepool_open(pool, &flow, &sim));
  return sim;
}

static void write_flow(tidepool_sim* sim) {
  const double coordinates[] = {0, 1, 3, 7};
  const size_t size = sizeof(tidepool_block);
  int8_t mask[12];
  for (int n = 0; n < 12; ++n) mask[n] = (int8_t)(n % 2);
  check(tidepool_put(sim, &(tidepool_block){size, 0, "i", 0, 1, {0}, {4}, .float64 = coordinates}));
  check(tidepool_put(
      sim, &(tidepool_block){size, 0, "mask", 0, 2, {0}, {3, 4}, .values = mask, .dtype = TIDEPOOL_INT8}));
  for (int step = 0; step < 2; ++step) {
    int32_t id[24];
    float v[72];
    for (int n = 0; n < 24; ++n) id[n] = n + step - 1;
    for (int n = 0; n < 72; ++n) v[step == 0 ? n : n % 3 * 24 + n / 3] = (float)(100 * step + n);
    check(tidepool_put(
        sim,
        &(tidepool_block){size, step, "id", 0, 3, {0}, {2, 3, 4}, .values = id, .dtype = TIDEPOOL_INT32}));
    check(tidepool_put(sim, &(tidepool_block){size,
                                              step,
                                              "v",
                                              0,
                                              3,
                                              {0},
                                              {2, 3, 4},
                                              .float32 = v,
                                              .components = 3,
                                              .component_stride = step == 0 ? 0 : 96}));
  }
}

/* The sizes are those of 0.1.0's structs. What lies after them must not be read. */
static void write_first(tidepool_pool* pool) {
  const float values[] = {1, 2};
  const tidepool_field field = {184, "u", TIDEPOOL_FLOAT32, 1, {2}, 1, .lossless = 1, .components = -1};
  const tidepool_declaration first = {56, "first", "0", 0, 1, &field, 1, .attribute_count = 9};
  tidepool_sim* sim = NULL;
  check(tidepool_open(pool, &first, &sim));
  check(tidepool_put(sim, &(tidepool_block){144, 0, "u", 0, 1, {0}, {2}, values, .values = values}));
}

int main(int argc, char** argv) {
  tidepool_pool* pool = NULL;
  check(tidepool_connect(argv[argc - 1], NULL, &pool));
  write_flow(open_flow(pool));
  write_first(pool);
  check(tidepool_close(pool, TIDEPOOL_FOREVER));
  tidepool_free(pool);
  return 0;
}
