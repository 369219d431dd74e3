/* Tidepool's C interface for reading results. It needs the store alone, not a running pool.
 *
 * Every handle is thread-safe, and stays valid after the handle it came from is freed. Calls that return a
 * status may block on the store. Arrays and text that a call hands out are one allocation each, which the
 * caller gives to tidepool_results_free(). Steps are named by their numbers. */
#ifndef TIDEPOOL_RESULTS_H
#define TIDEPOOL_RESULTS_H

#include <tidepool/tidepool.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tidepool_results tidepool_results;
typedef struct tidepool_results_run tidepool_results_run;
typedef struct tidepool_results_step tidepool_results_step;

/* Accepts null, as the calls that close a handle do. */
TIDEPOOL_API void tidepool_results_free(void* memory);

/* `location` is a store's folder, "s3://BUCKET/PREFIX?endpoint=URL", a pool's folder or a pool file. */
TIDEPOOL_API tidepool_status tidepool_results_open(const char* location, tidepool_results** results);
TIDEPOOL_API void tidepool_results_close(tidepool_results* results);
/* The store's own location, which does not depend on the working folder. Owned by the handle. */
TIDEPOOL_API const char* tidepool_results_location(const tidepool_results* results);

/* Sorted by name. */
TIDEPOOL_API tidepool_status tidepool_results_simulations(const tidepool_results* results,
                                                          const char*** names, size_t* count);
/* Oldest first. TIDEPOOL_NOT_FOUND for an unknown simulation. */
TIDEPOOL_API tidepool_status tidepool_results_runs(const tidepool_results* results, const char* simulation,
                                                   const char*** runs, size_t* count);
/* One ascending sequence of steps across a simulation's runs: steps[i] is to be read from runs[i]. Once a run
 * has published, it replaces every older run from its first step on. */
TIDEPOOL_API tidepool_status tidepool_results_timeline(const tidepool_results* results,
                                                       const char* simulation, const char*** runs,
                                                       int64_t** steps, size_t* count);
/* The run that the timeline takes this step from, if that run has it. It lists no steps, so its time does
 * not grow with theirs. TIDEPOOL_NOT_FOUND if no run can have it. */
TIDEPOOL_API tidepool_status tidepool_results_timeline_source(const tidepool_results* results,
                                                              const char* simulation, int64_t step,
                                                              tidepool_results_run** opened);
/* JSON that lays out a run (null: the newest), or the timeline, as labelled arrays over shared axes.
 * "left_out" has a sentence for each kind of step that it lacks, such as those before a restart. */
TIDEPOOL_API tidepool_status tidepool_results_dataset_json(const tidepool_results* results,
                                                           const char* simulation, const char* run,
                                                           int timeline, char** json);
/* The same, with the figures of every step in place of arrays, dropped ones too. */
TIDEPOOL_API tidepool_status tidepool_results_summaries_dataset_json(const tidepool_results* results,
                                                                     const char* simulation, const char* run,
                                                                     int timeline, char** json);

/* A null `run` opens the newest. */
TIDEPOOL_API tidepool_status tidepool_results_run_open(const tidepool_results* results,
                                                       const char* simulation, const char* run,
                                                       tidepool_results_run** opened);
/* Waits for the run of the job that this process is part of, as under `tidepool run`, and opens it. Outside
 * any job that is the newest, once there is one. TIDEPOOL_TIMEOUT comes only once the store has answered. */
TIDEPOOL_API tidepool_status tidepool_results_wait(const tidepool_results* results, const char* simulation,
                                                   uint32_t timeout_ms, tidepool_results_run** opened);
TIDEPOOL_API void tidepool_results_run_close(tidepool_results_run* run);
/* Without its simulation's. Owned by the handle. */
TIDEPOOL_API const char* tidepool_results_run_name(const tidepool_results_run* run);
/* The declaration. */
TIDEPOOL_API tidepool_status tidepool_results_run_json(const tidepool_results_run* run, char** json);
/* A field's figures in every step that has it, dropped ones too. It has a list for each of "step", "time",
 * "kept", "count", "min", "max", "mean", "variance", "nan_count", "inf_count" and "features", and one for
 * each of "plugins". */
TIDEPOOL_API tidepool_status tidepool_results_run_summaries_json(const tidepool_results_run* run,
                                                                 const char* field, char** json);
/* The published steps, ascending, read afresh. */
TIDEPOOL_API tidepool_status tidepool_results_run_steps(const tidepool_results_run* run, int64_t** steps,
                                                        size_t* count);
/* The last step that was published, even if it has been deleted since. It lists no manifests.
 * TIDEPOOL_NOT_FOUND if there is none. */
TIDEPOOL_API tidepool_status tidepool_results_run_last_published(const tidepool_results_run* run,
                                                                 int64_t* step);
/* Whether the simulation has been closed, and so takes no more blocks. */
TIDEPOOL_API tidepool_status tidepool_results_run_ended(const tidepool_results_run* run, int* ended);
typedef enum tidepool_results_state {
  TIDEPOOL_RUN_OPEN,     /* A pool is serving it, or was when it was killed. */
  TIDEPOOL_RUN_IDLE,     /* Its writers fell silent without finishing, or its pool stopped. It may go on. */
  TIDEPOOL_RUN_FINISHED, /* A writer declared it finished, which closed it. */
  TIDEPOOL_RUN_CLOSED    /* Closed without that, as by `tidepool close`. */
} tidepool_results_state;
TIDEPOOL_API tidepool_status tidepool_results_run_state(const tidepool_results_run* run,
                                                        tidepool_results_state* state);
/* Waits for the first published step whose number is at least `from`. TIDEPOOL_CLOSED if the run has ended
 * without one, and TIDEPOOL_TIMEOUT if there is none in time. If the store hangs, that comes 2 s late, and a
 * thread stays behind until the store's request has ended.
 *
 * TIDEPOOL_NOT_FOUND if it would have to pass a step that has expired or been deleted, other than by the
 * run's own `drop_snapshots`. Unless the run has declared an expiry, INT64_MIN stands for the oldest step
 * that is left. */
TIDEPOOL_API tidepool_status tidepool_results_run_wait(const tidepool_results_run* run, int64_t from,
                                                       uint32_t timeout_ms, int64_t* step);
/* The same, but it sees each request to its end, however long that takes. For a loop of short waits, in which
 * the call above would never get the answer of a slow store. */
TIDEPOOL_API tidepool_status tidepool_results_run_poll(const tidepool_results_run* run, int64_t from,
                                                       uint32_t period_ms, int64_t* step);
/* Opens the same run again, with waits that pass over every deleted step. */
TIDEPOOL_API tidepool_status tidepool_results_run_skip_deleted(const tidepool_results_run* run,
                                                               tidepool_results_run** opened);
/* The first step from `from` on that a wait would not pass over, for a reader that takes its steps from a
 * list. */
TIDEPOOL_API tidepool_status tidepool_results_run_first_missed(const tidepool_results_run* run, int64_t from,
                                                               int* has_any, int64_t* step);

/* TIDEPOOL_NOT_FOUND if the step is not declared, not published yet, or deleted. */
TIDEPOOL_API tidepool_status tidepool_results_step_open(const tidepool_results_run* run, int64_t step,
                                                        tidepool_results_step** opened);
/* The same, but a step that the pool has dropped opens as its summary: it has its figures, analyses and
 * attachments, and no values. */
TIDEPOOL_API tidepool_status tidepool_results_summary_open(const tidepool_results_run* run, int64_t step,
                                                           tidepool_results_step** opened);
TIDEPOOL_API void tidepool_results_step_close(tidepool_results_step* step);
/* The labels, and each field's analysis and attachment names. Of a whole step it reads all the index, and
 * also has what the next two calls give. */
TIDEPOOL_API tidepool_status tidepool_results_step_json(const tidepool_results_step* step, char** json);
/* The labels, and each field's kind, type, shape and levels. It does not ask the store. */
TIDEPOOL_API tidepool_status tidepool_results_step_outline_json(const tidepool_results_step* step,
                                                                char** json);
/* The attributes that hold in this step, by their field's name. Those of the run have an empty one. */
TIDEPOOL_API tidepool_status tidepool_results_step_attributes_json(const tidepool_results_step* step,
                                                                   char** json);
/* The solver's labels. TIDEPOOL_NOT_FOUND if the step has none. */
TIDEPOOL_API tidepool_status tidepool_results_step_time(const tidepool_results_step* step, double* time);
TIDEPOOL_API tidepool_status tidepool_results_step_cycle(const tidepool_results_step* step, int64_t* cycle);
/* A float64 cell has no data if it holds the fill value, `missing_value`, or what this makes of either: that
 * number in the other precision, or else the number itself. */
TIDEPOOL_API double tidepool_results_twin_of(double mark);
/* One attribute as a writer gives it: one entry, or one for each text of a list. With a null or empty `field`
 * it is the run's. */
TIDEPOOL_API tidepool_status tidepool_results_step_attribute(const tidepool_results_step* step,
                                                             const char* field, const char* name,
                                                             tidepool_attribute** entries, size_t* count);
/* The names of its fields, sorted. A column of rows is named "TABLE/COLUMN". */
TIDEPOOL_API tidepool_status tidepool_results_step_fields(const tidepool_results_step* step,
                                                          const char*** names, size_t* count);

/* A step shows each field on its coarsest level, which is 0 unless its writers left that out. This opens the
 * same step on one level: it has the fields that have that level, with the level's shapes and figures. */
TIDEPOOL_API tidepool_status tidepool_results_step_level(const tidepool_results_step* step, uint32_t level,
                                                         tidepool_results_step** opened);

typedef struct tidepool_results_field {
  int dimensions;    /* 1 to 5. */
  uint64_t shape[3]; /* Of the first three axes, in C order. The entries from `dimensions` on are 1. */
  tidepool_dtype dtype;
  int components; /* Values in a cell. The figures below are of all of them together. */
  uint64_t count; /* Values that are not NaN, Inf or the fill value. With none, the figures below are NaN. */
  double min;
  double max;
  double mean;
  double variance;
} tidepool_results_field;

/* TIDEPOOL_NOT_FOUND, here and below, if the field is not declared, or not due in this step. A
 * static field is in every step. */
TIDEPOOL_API tidepool_status tidepool_results_step_field(const tidepool_results_step* step, const char* field,
                                                         tidepool_results_field* info);
/* The lengths of all its axes, and then ones. */
TIDEPOOL_API tidepool_status tidepool_results_step_shape(const tidepool_results_step* step, const char* field,
                                                         uint64_t shape[TIDEPOOL_MAX_AXES]);
/* The levels that it has in this step, ascending. */
TIDEPOOL_API tidepool_status tidepool_results_step_levels(const tidepool_results_step* step,
                                                          const char* field, uint32_t** levels,
                                                          size_t* count);
typedef enum tidepool_results_kind {
  TIDEPOOL_KIND_BOXES,
  TIDEPOOL_KIND_ROWS,   /* One axis, which may be empty: by writer, and then in the order of its calls. */
  TIDEPOOL_KIND_SCALAR, /* One axis of one cell. */
  TIDEPOOL_KIND_TEXT    /* One axis of UTF-8 bytes. */
} tidepool_results_kind;
TIDEPOOL_API tidepool_status tidepool_results_step_kind(const tidepool_results_step* step, const char* field,
                                                        tidepool_results_kind* kind);
/* TIDEPOOL_INVALID if the field is of another kind. */
TIDEPOOL_API tidepool_status tidepool_results_step_text(const tidepool_results_step* step, const char* field,
                                                        char** text);
typedef struct tidepool_results_box {
  uint64_t start[TIDEPOOL_MAX_AXES]; /* Along the field's axes, and then zeros. */
  uint64_t shape[TIDEPOOL_MAX_AXES]; /* Likewise, and then ones. */
  uint64_t writer;                   /* In a declared run, the block's number. */
} tidepool_results_box;
/* The boxes that have cells, by writer. A large array of a whole step is stored as several. */
TIDEPOOL_API tidepool_status tidepool_results_step_boxes(const tidepool_results_step* step, const char* field,
                                                         tidepool_results_box** boxes, size_t* count);
/* Its analysis and attachment names. */
TIDEPOOL_API tidepool_status tidepool_results_step_field_json(const tidepool_results_step* step,
                                                              const char* field, char** json);
/* Fills `values`, a C-order array of `count` cells in the field's type, which must have exactly `size_bytes`.
 * A cell's components lie next to each other. `start`, `count` and `stride` have one entry for each
 * dimension; null means from 0, to the end and every cell. Reads only the chunks it needs, on up to `threads`
 * threads (0: as many as are useful). */
TIDEPOOL_API tidepool_status tidepool_results_step_read(const tidepool_results_step* step, const char* field,
                                                        const uint64_t* start, const uint64_t* count,
                                                        const uint64_t* stride, void* values,
                                                        size_t size_bytes, unsigned threads);
/* The same, for only these of each cell's components, counted from 0. With none, it reads all. */
TIDEPOOL_API tidepool_status tidepool_results_step_read_components(
    const tidepool_results_step* step, const char* field, const uint64_t* start, const uint64_t* count,
    const uint64_t* stride, const uint32_t* components, size_t component_count, void* values,
    size_t size_bytes, unsigned threads);
/* An estimate, within the analysis's "quantile_error". `probability` is from 0 to 1. */
TIDEPOOL_API tidepool_status tidepool_results_step_quantile(const tidepool_results_step* step,
                                                            const char* field, double probability,
                                                            double* value);
TIDEPOOL_API tidepool_status tidepool_results_step_attachment(const tidepool_results_step* step,
                                                              const char* field, const char* name,
                                                              char** bytes, size_t* size);

/* Any cells of a field. Start from zeros. They are read as a C-order array with the lengths `count`. */
typedef struct tidepool_results_cells {
  tidepool_dtype dtype; /* These two must be the field's. */
  int dimensions;
  uint64_t start[TIDEPOOL_MAX_AXES];
  uint64_t count[TIDEPOOL_MAX_AXES];
  uint64_t stride[TIDEPOOL_MAX_AXES]; /* 0 means 1. */
  /* If not null, `count` indexes in any order, which take the place of the axis's `start` and `stride`. */
  const uint64_t* lists[TIDEPOOL_MAX_AXES];
  /* The lists are equally long, and their n-th entries together are one place. In the array they share the
   * first of their axes. Otherwise every mix of their entries is read. */
  int paired;
  int padded; /* Cells beyond the field's shape read as holes do, and are not TIDEPOOL_INVALID. */
  const uint32_t* components; /* With none, all are read. */
  size_t component_count;
  /* If not null, a bit for each of the first `count` cells along `mask_axes` axes from `mask_axis` on, in C
   * order and from each byte's lowest bit. In the array, the cells whose bit is set take the first of those
   * axes. It cannot go with lists, and must not change during the call. */
  const uint8_t* mask;
  int mask_axis;
  int mask_axes;
} tidepool_results_cells;
/* As tidepool_results_step_read(). */
TIDEPOOL_API tidepool_status tidepool_results_step_read_cells(const tidepool_results_step* step,
                                                              const char* field,
                                                              const tidepool_results_cells* cells,
                                                              void* values, size_t size_bytes,
                                                              unsigned threads);

/* A field in one step of a series. */
typedef struct tidepool_results_sample {
  int64_t step;
  double time;    /* NaN if the step has none. */
  int dimensions; /* 0 if the step lacks the field. */
  tidepool_dtype dtype;
  int components;
  tidepool_results_kind kind;
  uint64_t shape[TIDEPOOL_MAX_AXES]; /* The lengths of its axes, and then ones. */
  uint64_t count;                    /* These are as in tidepool_results_field. */
  double min;
  double max;
  double mean;
  double variance;
} tidepool_results_sample;
enum { TIDEPOOL_COARSEST_LEVEL = -1 };
/* A field's figures in each of `step_count` steps. It reads many steps at once, and no values.
 * TIDEPOOL_NOT_FOUND if one of the steps is not there. */
TIDEPOOL_API tidepool_status tidepool_results_run_statistics(const tidepool_results_run* run,
                                                             const char* field, int level,
                                                             const int64_t* steps, size_t step_count,
                                                             tidepool_results_sample* samples);
/* The same for only the last of them that has the field, to learn its type and shape. TIDEPOOL_NOT_FOUND if
 * none has. */
TIDEPOOL_API tidepool_status tidepool_results_run_last_sample(const tidepool_results_run* run,
                                                              const char* field, int level,
                                                              const int64_t* steps, size_t step_count,
                                                              tidepool_results_sample* sample);
/* Fills `values` with the cells of one step after the other. `samples` may be null. Steps
 * that lack the field read as holes do. TIDEPOOL_NOT_FOUND if all of them do, unless the cells are `padded`.
 */
TIDEPOOL_API tidepool_status tidepool_results_run_series(const tidepool_results_run* run, const char* field,
                                                         int level, const int64_t* steps, size_t step_count,
                                                         const tidepool_results_cells* cells, void* values,
                                                         size_t size_bytes, tidepool_results_sample* samples);

#ifdef __cplusplus
}
#endif

#endif
