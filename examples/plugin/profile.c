/* An analysis plug-in: the mean of the valid cells in each layer along a field's first axis, such as a
 * temperature profile by height. A field with over 1,024 layers is reported in groups of layers.
 *
 *     cc -O2 -shared -fPIC -I include examples/plugin/profile.c -o PLUGIN_DIR/profile.so -lm */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidepool/plugin.h>

enum { MAX_GROUPS = 1024, DIGIT_BITS = 64, DIGITS = 3, LEAST_EXPONENT = -1088 };

/* Rows are summed as doubles. Those sums are cut into digits at fixed powers of two, and each place is summed
 * as integers, with no carry. So the order of shares cannot change the result. */
typedef struct {
  __int128_t digits[DIGITS]; /* From the top place down. Lower ones are dropped. */
  int64_t top;               /* The highest place in which any row's sum had a digit. */
  uint64_t count;
} Group;

static int exponent_of(int64_t place) { return (int)place * DIGIT_BITS + LEAST_EXPONENT; }

static Group group_of(double sum, uint64_t count) {
  Group group = {.top = sum == 0 ? 0 : (ilogb(sum) - LEAST_EXPONENT) / DIGIT_BITS, .count = count};
  for (int i = 0; i < DIGITS; ++i) {
    const double digit = trunc(ldexp(sum, -exponent_of(group.top - i)));
    group.digits[i] = (__int128_t)digit;
    sum -= ldexp(digit, exponent_of(group.top - i));
  }
  return group;
}

static Group sum_of(Group one, Group other) {
  Group high = one.top > other.top ? one : other;
  const Group low = one.top > other.top ? other : one;
  for (int64_t i = high.top - low.top; i < DIGITS; ++i)
    high.digits[i] += low.digits[i - (high.top - low.top)];
  high.count += low.count;
  return high;
}

static double mean_of(const Group* group) {
  long double sum = 0;
  for (int i = 0; i < DIGITS; ++i) sum += ldexpl((long double)group->digits[i], -i * DIGIT_BITS);
  return ldexp((double)(sum / (long double)group->count), exponent_of(group->top));
}

typedef struct {
  const tidepool_plugin_field* field;
  uint64_t layers_per_group;
  size_t group_count;
  Group groups[MAX_GROUPS];
} Profile;

static const char* create(const tidepool_plugin_field* field, void** state) {
  if (field->dimensions < 2) return "a profile needs a field of two or three dimensions";
  Profile* profile = calloc(1, sizeof(Profile));
  if (profile == NULL) return "out of memory";
  const uint64_t layers = field->shape[3 - field->dimensions];
  profile->field = field;
  profile->layers_per_group = (layers - 1) / MAX_GROUPS + 1;
  profile->group_count = (layers - 1) / profile->layers_per_group + 1;
  *state = profile;
  return NULL;
}

static const char* map(void* state, const tidepool_plugin_chunk* chunk) {
  Profile* profile = state;
  const tidepool_plugin_field* field = profile->field;
  for (uint64_t row = 0; row < chunk->extent[0] * chunk->extent[1]; ++row) {
    double sum = 0;
    uint64_t count = 0;
    for (uint64_t i = row * chunk->extent[2]; i < (row + 1) * chunk->extent[2]; ++i) {
      const double value =
          field->value_size == 4 ? ((const float*)chunk->values)[i] : ((const double*)chunk->values)[i];
      if (!isfinite(value) || value == field->fill_value) continue;
      sum += value;
      ++count;
    }
    if (!isfinite(sum)) return "the values are too large to sum";
    const uint64_t layer =
        field->dimensions == 3 ? chunk->start[0] + row / chunk->extent[1] : chunk->start[1] + row;
    Group* group = &profile->groups[layer / profile->layers_per_group];
    *group = sum_of(*group, group_of(sum, count));
  }
  return NULL;
}

static const char* save(void* state, tidepool_plugin_write write) {
  const Profile* profile = state;
  write(profile->groups, profile->group_count * sizeof(Group));
  return NULL;
}

static const char* merge(void* state, const void* saved, size_t size) {
  Profile* profile = state;
  const Group* groups = saved;
  if (size != profile->group_count * sizeof(Group)) return "a share saved another number of layers";
  for (size_t i = 0; i < profile->group_count; ++i)
    profile->groups[i] = sum_of(profile->groups[i], groups[i]);
  return NULL;
}

static const char* report(void* state, tidepool_plugin_write write) {
  const Profile* profile = state;
  char text[64];
  write(text, snprintf(text, sizeof text, "{\"layers_per_entry\": %llu, \"mean\": [",
                       (unsigned long long)profile->layers_per_group));
  for (size_t i = 0; i < profile->group_count; ++i) {
    const Group* group = &profile->groups[i];
    if (i > 0) write(",", 1);
    if (group->count == 0) {
      write("null", 4);
      continue;
    }
    write(text, snprintf(text, sizeof text, "%.17g", mean_of(group)));
  }
  write("]}", 2);
  return NULL;
}

const tidepool_plugin tidepool_plugin_entry = {TIDEPOOL_PLUGIN_VERSION, create, map, save, merge, report};
