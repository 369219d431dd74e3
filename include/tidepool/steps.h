/* Writing whole steps. A run that is opened with `writers` declares no fields: each writer begins a step,
 * puts whatever it has into it, and ends it. Every writer ends every step, also with nothing in it, and the
 * step is published once all have. The rules at the top of <tidepool/tidepool.h> apply. */
#ifndef TIDEPOOL_STEPS_H
#define TIDEPOOL_STEPS_H

#include <tidepool/tidepool.h>

#ifdef __cplusplus
extern "C" {
#endif

/* One writer's attempt at one step. Copy it freely. It needs no freeing, and lasts as long as its pool. */
typedef struct tidepool_step {
  tidepool_sim* sim;
  uint64_t attempt;
} tidepool_step;

/* A box of a field, a scalar, a text, or a column of rows. */
typedef struct tidepool_array {
  size_t struct_size;
  /* Its name, type and options, with the shape, origin and spacing of this level in this step. Leave `blocks`
   * and `every` zero. With no bound it is lossless. With no dimensions it is a scalar or a text. */
  const tidepool_field* field;
  int64_t level;                    /* From 0, the coarsest, to 63. Levels above 0 may have holes. */
  int64_t start[TIDEPOOL_MAX_AXES]; /* These five are as in a tidepool_block. */
  int64_t shape[TIDEPOOL_MAX_AXES];
  const void* values;
  int64_t strides[TIDEPOOL_MAX_AXES];
  int64_t component_stride;
  const char* text; /* UTF-8, in place of `values`. */
} tidepool_array;

/* How far a call that waits in slices has come. Zero it first. */
typedef struct tidepool_progress {
  uint64_t state[3];
} tidepool_progress;

/* A writer's numbers must rise, and be the same as the other writers'. It has one step open at a time:
 * beginning that one again abandons the earlier attempt, and any other is TIDEPOOL_INVALID. `time` and
 * `cycle` may be null.
 *
 * A step that the writer has ended may be sent again. The same calls in the same order are then saved, and
 * others are a TIDEPOOL_CONFLICT. Only for such a step may this call wait, for up to `open_timeout`. */
TIDEPOOL_API tidepool_status tidepool_step_begin(tidepool_sim* sim, int64_t number, const double* time,
                                                 const int64_t* cycle, tidepool_step* step);

/* The same with a timeout. It waits for the pool if the step is not new, and for room in a buffer that steps
 * without arrays have filled. */
TIDEPOOL_API tidepool_status tidepool_step_begin_within(tidepool_sim* sim, int64_t number, const double* time,
                                                        const int64_t* cycle, tidepool_step* step,
                                                        double seconds);

/* For a job that appends: the number after the last step that all writers have saved, in the newest run of
 * this simulation that has one, or else 0. Deleted steps count. It asks the pool, and waits while that
 * publishes such steps: TIDEPOOL_UNAVAILABLE after `open_timeout` without headway. */
TIDEPOOL_API tidepool_status tidepool_step_after_saved(tidepool_sim* sim, int64_t* number);

/* Copies an array of up to 4 GiB into the step. Full parts leave in the background, and it waits while the
 * buffer is full. Any error, TIDEPOOL_TIMEOUT too, abandons the step. */
TIDEPOOL_API tidepool_status tidepool_step_put(tidepool_step step, const tidepool_array* array,
                                               double seconds);

/* The same for rows with no global place, such as particles. They are read as the fields "TABLE/COLUMN", in
 * order of writer and then of call. A column has `shape[0]` rows, and its field needs no dimensions or shape.
 * All calls for one table in a step have the same columns. */
TIDEPOOL_API tidepool_status tidepool_step_append(tidepool_step step, const char* table,
                                                  const tidepool_array* columns, size_t count,
                                                  double seconds);

/* Either, for callers that must wait in slices: a put if `table` is null. After TIDEPOOL_TIMEOUT, repeat the
 * call or abandon the step. */
TIDEPOOL_API tidepool_status tidepool_step_put_sliced(tidepool_step step, const char* table,
                                                      const tidepool_array* arrays, size_t count,
                                                      tidepool_progress* progress, double seconds);

/* Attributes of the run, which hold from this step on. An error abandons the step. */
TIDEPOOL_API tidepool_status tidepool_step_attributes(tidepool_step step,
                                                      const tidepool_attribute* attributes, size_t count);

/* Ends the step, and returns at once. It is sent in the background until it is saved: see tidepool_flush().
 */
TIDEPOOL_API tidepool_status tidepool_step_submit(tidepool_step step);

/* Ends the step with one attempt to save it, which is answered within 2 s as tidepool_send() is. After
 * TIDEPOOL_BUSY or TIDEPOOL_IN_DOUBT, repeat the call or submit the step. */
TIDEPOOL_API tidepool_status tidepool_step_end(tidepool_step step);

/* Nothing of this attempt will be published, and its later calls fail with `why`, which may be null. The step
 * can be begun again. One that is saved, submitted or in doubt cannot be taken back, and is submitted. A step
 * that is still open when its pool closes is abandoned too, and is reported as a loss. */
TIDEPOOL_API tidepool_status tidepool_step_abandon(tidepool_step step, const char* why);

#ifdef __cplusplus
}
#endif

#endif
