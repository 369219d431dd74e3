/* Declares derived fields, and a condition that drops the step. Usage: derived_in_c POOL_FILE */
#include <stdio.h>
#include <tidepool/tidepool.h>

int main(int argc, char** argv) {
  const float cells[] = {1, 2, 4, 7, 11, 16};
  const tidepool_field fields[] = {
      {sizeof(tidepool_field), "u", .dimensions = 2, .shape = {2, 3}, .blocks = 1, .lossless = 1},
      {sizeof(tidepool_field), "slope", .expression = "ddx(u)", .abs_error = 1e-3},
      {sizeof(tidepool_field), "square", .expression = "u**2", .analyses_only = 1}};
  const tidepool_declaration run = {sizeof run, "c", .fields = fields, .field_count = 3,
                                    .keep_if = "max(square) > 300"};
  const tidepool_block block = {sizeof block, .field = "u", .dimensions = 2, .shape = {2, 3},
                                .float32 = cells};
  tidepool_pool* pool = NULL;
  tidepool_sim* sim = NULL;
  const int failed = argc != 2 || tidepool_connect(argv[1], NULL, &pool) || tidepool_open(pool, &run, &sim) ||
                     tidepool_put(sim, &block) || tidepool_finish(sim, 0, TIDEPOOL_FOREVER);
  if (failed) (void)fputs(tidepool_last_error(), stderr);
  tidepool_free(pool);
  return failed;
}
