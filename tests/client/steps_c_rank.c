/* Writes the step that test_step_languages.py expects, after two attempts that are abandoned. */
#include <stdio.h>
#include <stdlib.h>
#include <tidepool/steps.h>

#define FIELD(...) (&(tidepool_field){.struct_size = sizeof(tidepool_field), __VA_ARGS__})
#define ARRAY(...) ((tidepool_array){.struct_size = sizeof(tidepool_array), .field = __VA_ARGS__})

static void expect(tidepool_status status, tidepool_status expected) {
  if (status == expected) return;
  fprintf(stderr, "status %d: %s\n", status, tidepool_last_error());
  exit(1);
}

static void put(tidepool_step step, tidepool_array array) {
  expect(tidepool_step_put(step, &array, TIDEPOOL_FOREVER), TIDEPOOL_OK);
}

int main(int argc, char** argv) {
  tidepool_pool* pool = NULL;
  tidepool_sim* sim = NULL;
  tidepool_step step = {0};
  const tidepool_declaration run = {.struct_size = sizeof run, .name = "steps_c_rank", .writers = 1};
  expect(tidepool_step_submit(step), TIDEPOOL_INVALID);
  expect(tidepool_connect(argv[argc - 1], NULL, &pool), TIDEPOOL_OK);
  expect(tidepool_open(pool, &run, &sim), TIDEPOOL_OK);

  expect(tidepool_step_begin(sim, 3, NULL, NULL, &step), TIDEPOOL_OK);
  expect(tidepool_step_put(step, NULL, 0), TIDEPOOL_INVALID);
  expect(tidepool_step_begin(sim, 4, NULL, NULL, &step), TIDEPOOL_OK);
  expect(tidepool_step_put(step, &ARRAY(FIELD(.name = "no values")), 0), TIDEPOOL_INVALID);
  expect(tidepool_step_submit(step), TIDEPOOL_INVALID);
  puts(tidepool_last_error());

  double values[24];
  for (int at = 0; at < 24; ++at) values[at] = at;
  expect(tidepool_step_begin(sim, 41, &(double){0.5}, &(int64_t){7}, &step), TIDEPOOL_OK);
  expect(tidepool_step_attributes(step, &(tidepool_attribute){.name = "title", .text = "test"}, 1),
         TIDEPOOL_OK);
  tidepool_field* u = FIELD(.name = "u", .dtype = TIDEPOOL_FLOAT64, .dimensions = 2, .shape = {2, 4});
  u->attributes = &(tidepool_attribute){.name = "long_name", .text = "speed"};
  u->attribute_count = 1;
  put(step, ARRAY(u, .shape = {2, 4}, .values = values + 7, .strides = {48, 8}));
  u = FIELD(.name = "u", .dtype = TIDEPOOL_FLOAT64, .dimensions = 2, .shape = {4, 8}, .abs_error = 1e-3);
  put(step, ARRAY(u, .level = 1, .start = {1, 2}, .shape = {1, 6}, .values = values));
  put(step, ARRAY(FIELD(.name = "dt", .dtype = TIDEPOOL_FLOAT64, .units = "s"), .values = &(double){0.25}));
  put(step, ARRAY(FIELD(.name = "done", .dtype = TIDEPOOL_BOOL), .values = &(char){7}));
  put(step, ARRAY(FIELD(.name = "note"), .text = "text"));
  const tidepool_field* v = FIELD(.name = "v", .dtype = TIDEPOOL_FLOAT64, .abs_error = 1e-3, .components = 3);
  const int32_t ids[] = {5, 6};
  const tidepool_array columns[] = {
      ARRAY(FIELD(.name = "id", .dtype = TIDEPOOL_INT32), .shape = {2}, .values = ids),
      ARRAY(v, .shape = {2}, .values = values)};
  expect(tidepool_step_append(step, "ions", columns, 2, TIDEPOOL_FOREVER), TIDEPOOL_OK);
  expect(tidepool_step_submit(step), TIDEPOOL_OK);

  expect(tidepool_step_begin(sim, 50, NULL, NULL, &step), TIDEPOOL_OK);
  expect(tidepool_step_submit(step), TIDEPOOL_OK);
  expect(tidepool_finish(sim, 50, TIDEPOOL_FOREVER), TIDEPOOL_OK);
  tidepool_free(pool);
  return 0;
}
