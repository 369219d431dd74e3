/* Writes three steps of one field from C. Usage: minimal_c POOL */
#include <stdio.h>
#include <stdlib.h>
#include <tidepool/tidepool.h>

static void check(tidepool_status status) {
  if (status == TIDEPOOL_OK) return;
  fprintf(stderr, "%s\n", tidepool_last_error());
  exit(1);
}

int main(int argc, char** argv) {
  tidepool_pool* pool;
  tidepool_sim* sim;
  const tidepool_field rho = {sizeof rho,         .name = "rho", .dtype = TIDEPOOL_FLOAT32, .dimensions = 3,
                              .shape = {2, 3, 4}, .blocks = 1,   .abs_error = 1e-3};
  const tidepool_declaration jet = {sizeof jet, .name = "jet-c", .fields = &rho, .field_count = 1};
  check(tidepool_connect(argc > 1 ? argv[1] : "pool", NULL, &pool));
  check(tidepool_open(pool, &jet, &sim));

  for (int step = 0; step < 3; ++step) {
    float values[2 * 3 * 4];
    for (int cell = 0; cell < 2 * 3 * 4; ++cell) values[cell] = (float)(step + cell);
    const tidepool_block block = {sizeof block,    .step = step,       .field = "rho",     .block = 0,
                                  .dimensions = 3, .start = {0, 0, 0}, .shape = {2, 3, 4}, .float32 = values};
    check(tidepool_put(sim, &block));
  }
  check(tidepool_finish(sim, 2, TIDEPOOL_FOREVER));
  check(tidepool_close(pool, TIDEPOOL_FOREVER));
  tidepool_free(pool);
  return 0;
}
