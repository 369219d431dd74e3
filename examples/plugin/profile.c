/* An analysis plug-in: the mean of the valid cells in each layer along a field's first axis, such as a
 * temperature profile by height. A field with over 1,024 layers is reported in groups of layers.
 *
 *     cc -O2 -shared -fPIC -I include examples/plugin/profile.c -o PLUGIN_DIR/profile.so -lm */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidepool/plugin.h>

enum { MAX_GROUPS = 1024, FRACTION_BITS = 64 };

/* Rows are summed as doubles, and those sums as integers, so the order of shares cannot change a digit. */
typedef struct {
  __int128_t sum;
  uint64_t count;
} Group;

typedef struct {
  const tidepool_plugin_field* field;
  uint64_t layers_per_group;
  size_t group_count;
  int exponent; /* No raw value reaches 2^exponent in size. */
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
  frexp(fmax(fabs(field->min), fabs(field->max)), &profile->exponent);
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
    const double units = ldexp(sum, FRACTION_BITS - profile->exponent);
    if (!(fabs(units) < 0x1p100)) return "the values are too large to sum";
    const uint64_t layer =
        field->dimensions == 3 ? chunk->start[0] + row / chunk->extent[1] : chunk->start[1] + row;
    Group* group = &profile->groups[layer / profile->layers_per_group];
    group->sum += (__int128_t)units;
    group->count += count;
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
  for (size_t i = 0; i < profile->group_count; ++i) {
    profile->groups[i].sum += groups[i].sum;
    profile->groups[i].count += groups[i].count;
  }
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
    const double mean = ldexp((double)group->sum / (double)group->count, profile->exponent - FRACTION_BITS);
    write(text, snprintf(text, sizeof text, "%.17g", mean));
  }
  write("]}", 2);
  return NULL;
}

const tidepool_plugin tidepool_plugin_entry = {TIDEPOOL_PLUGIN_VERSION, create, map, save, merge, report};
