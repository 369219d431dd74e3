/* Each language has the same four functions. Shapes and strides (in values) are in C order. A call returns
 * its duration in seconds, or a negative number if it fails. */
#include <string.h>
#include <tidepool/tidepool.h>
#include <time.h>

static tidepool_pool* pool;
static tidepool_sim* sim;

double bench_now(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

double bench_memcpy(void* target, const void* source, size_t size) {
  const double began = bench_now();
  memcpy(target, source, size);
  return bench_now() - began;
}

int c_open(const char* path, const char* run, const int64_t* shape) {
  const tidepool_field field = {sizeof field,    .name = "u",
                                .dimensions = 3, .shape = {shape[0], shape[1], shape[2]},
                                .blocks = 1,     .abs_error = 1e-3};
  const tidepool_declaration declaration = {sizeof declaration, "interfaces", run, .fields = &field,
                                            .field_count = 1};
  return tidepool_connect(path, NULL, &pool) || tidepool_open(pool, &declaration, &sim);
}

double c_call(int put, int step, const float* data, const int64_t* shape, const int64_t* strides) {
  const double began = bench_now();
  const tidepool_block block = {sizeof block,
                                .step = step,
                                .field = "u",
                                .dimensions = 3,
                                .shape = {shape[0], shape[1], shape[2]},
                                .float32 = data,
                                .strides = {4 * strides[0], 4 * strides[1], 4 * strides[2]}};
  return (put ? tidepool_put : tidepool_send)(sim, &block) == TIDEPOOL_OK ? bench_now() - began : -1;
}

int c_flush(void) { return tidepool_flush(sim, TIDEPOOL_FOREVER); }

void c_close(void) { tidepool_free(pool); }
