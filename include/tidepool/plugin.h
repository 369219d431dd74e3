/* The interface of an analysis plug-in: a shared object that defines tidepool_plugin_entry.
 *
 * A field's blocks are split into shares. For each share, a fresh process calls
 *     create, then map for each chunk, then save.
 * One more process then calls
 *     create, then merge for what each save wrote, then report.
 * Calls come from one thread. The process is killed afterwards, so nothing needs to be freed.
 * How blocks are shared out varies with the pool, and a share may be mapped more than once. A plug-in whose
 * map and merge are commutative and associative (integer sums are) gives the same report every time. */
#ifndef TIDEPOOL_PLUGIN_H
#define TIDEPOOL_PLUGIN_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TIDEPOOL_PLUGIN_VERSION 1

/* The most that save and report may write. */
#define TIDEPOOL_PLUGIN_MAX_SAVE_BYTES 1048576
#define TIDEPOOL_PLUGIN_MAX_REPORT_BYTES 65536

/* Arrays are in C order and have three axes. Those of a 1D or 2D field are the last; the others are 1 long.
 */
typedef struct tidepool_plugin_field {
  char name[96];
  uint32_t dimensions;
  uint32_t value_size; /* 4 for float, 8 for double. */
  uint64_t shape[3];
  double origin[3];
  double spacing[3];
  double fill_value; /* Rounded to the field's type; NaN if it has none. */
  /* Of the whole step's valid raw values. A decoded value may lie outside them by the error bound. */
  uint64_t count;
  double min;
  double max;
  double mean;
} tidepool_plugin_field;

/* A box of decoded values, NaN, Inf and fill values among them. No two chunks of a step overlap. */
typedef struct tidepool_plugin_chunk {
  uint64_t start[3];
  uint64_t extent[3];
  const void* values; /* Aligned for their type, and valid only during the call. */
} tidepool_plugin_chunk;

/* Appends to the output of save or report. */
typedef void (*tidepool_plugin_write)(const void* bytes, size_t size);

/* Each function returns NULL, or a message that says why the analysis failed. */
typedef struct tidepool_plugin {
  uint32_t version; /* TIDEPOOL_PLUGIN_VERSION */
  /* Sets *state, which the other functions are given. `field` stays valid. */
  const char* (*create)(const tidepool_plugin_field* field, void** state);
  const char* (*map)(void* state, const tidepool_plugin_chunk* chunk);
  const char* (*save)(void* state, tidepool_plugin_write write);
  /* `saved` is aligned as by malloc, and valid only during the call. */
  const char* (*merge)(void* state, const void* saved, size_t size);
  /* Writes one JSON value, in UTF-8. */
  const char* (*report)(void* state, tidepool_plugin_write write);
} tidepool_plugin;

extern __attribute__((visibility("default"))) const tidepool_plugin tidepool_plugin_entry;

#ifdef __cplusplus
}
#endif

#endif
