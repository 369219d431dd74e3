/* Tidepool's C interface: statuses, connections and runs, and writing declared blocks. Writing whole steps
 * is in <tidepool/steps.h>, and reading in <tidepool/results.h>.
 *
 * Any thread may call any function, except that nothing may overlap or follow tidepool_free(). The library
 * installs no signal handler before the exit, raises no SIGPIPE and never starts an exit. Its threads keep no
 * process alive. After fork() the child must connect anew.
 *
 * Set each struct's `struct_size` to its sizeof, and zero what you do not use: zero is always the default.
 * Later versions only append members. No call keeps a pointer that it was given. */
#ifndef TIDEPOOL_TIDEPOOL_H
#define TIDEPOOL_TIDEPOOL_H

#include <stddef.h>
#include <stdint.h>

#define TIDEPOOL_API __attribute__((visibility("default")))

#ifdef __cplusplus
extern "C" {
#endif

/* What every call that can fail returns. Anything but TIDEPOOL_OK also sets tidepool_last_error(). */
typedef enum tidepool_status {
  TIDEPOOL_OK = 0,
  TIDEPOOL_INVALID = 1,     /* Bad input. Permanent. */
  TIDEPOOL_CONFLICT = 2,    /* Other values or another declaration already hold this name. Permanent. */
  TIDEPOOL_DENIED = 3,      /* The key does not allow this. Permanent. */
  TIDEPOOL_CLOSED = 4,      /* The run or the connection takes no more blocks. Permanent. */
  TIDEPOOL_NOT_FOUND = 5,   /* No such file, simulation, step or field. */
  TIDEPOOL_CORRUPT = 6,     /* Stored data is damaged, or of an unknown format version. */
  TIDEPOOL_UNAVAILABLE = 7, /* The pool or the store failed. A retry may succeed. */
  TIDEPOOL_TIMEOUT = 8,     /* The time given ran out. */
  TIDEPOOL_NO_MEMORY = 9,
  TIDEPOOL_INTERNAL = 10, /* Any other failure inside the library. */
  TIDEPOOL_BUSY = 11,     /* Only from tidepool_send(): it has not saved the block. Send it again. */
  TIDEPOOL_IN_DOUBT = 12  /* Only from tidepool_send(): the block may be saved. Send it again. */
} tidepool_status;

typedef enum tidepool_dtype {
  TIDEPOOL_FLOAT32 = 0,
  TIDEPOOL_FLOAT64 = 1,
  TIDEPOOL_INT8 = 2,
  TIDEPOOL_UINT8 = 3,
  TIDEPOOL_INT16 = 4,
  TIDEPOOL_UINT16 = 5,
  TIDEPOOL_INT32 = 6,
  TIDEPOOL_UINT32 = 7,
  TIDEPOOL_INT64 = 8,
  TIDEPOOL_UINT64 = 9,
  TIDEPOOL_BOOL = 10,      /* One byte. Anything but 0 is true, and reads as 1. */
  TIDEPOOL_COMPLEX64 = 11, /* Two floats: the real part, and the imaginary. */
  TIDEPOOL_COMPLEX128 = 12
} tidepool_dtype;

#define TIDEPOOL_MAX_AXES 5

/* Why the calling thread's latest failed call failed. Never null; valid until that thread's next call. */
TIDEPOOL_API const char* tidepool_last_error(void);

/* For bindings that check arguments themselves: sets that text, and returns TIDEPOOL_INVALID. */
TIDEPOOL_API tidepool_status tidepool_refuse(const char* message);

/* Such as "0.1.0". */
TIDEPOOL_API const char* tidepool_version(void);

/* For any timeout in seconds. So is every other negative number. */
#define TIDEPOOL_FOREVER (-1.0)

/* One rank's connection, with two background threads. */
typedef struct tidepool_pool tidepool_pool;
/* An open run of a simulation. It belongs to its tidepool_pool. */
typedef struct tidepool_sim tidepool_sim;

/* Who compresses a block. Zero stands for TIDEPOOL_ENCODE_AUTO, under which the rank does, and does it
 * more tightly while the block waits for a busy link. The values are the same under all three. */
typedef enum tidepool_encode {
  TIDEPOOL_ENCODE_RANK = 1,
  TIDEPOOL_ENCODE_AUTO = 2,
  TIDEPOOL_ENCODE_HELPER = 3
} tidepool_encode;

/* What carries a rank's blocks to the pool. The ranks of one job on one machine share a process, which the
 * library starts and which ends after the last of them. A private uplink is within the rank. */
typedef enum tidepool_uplink { TIDEPOOL_UPLINK_SHARED = 0, TIDEPOOL_UPLINK_PRIVATE = 1 } tidepool_uplink;

typedef enum tidepool_codec {
  TIDEPOOL_CODEC_FAST = 0,
  TIDEPOOL_CODEC_SMALL = 1,
  TIDEPOOL_CODEC_BEST = 2,
  TIDEPOOL_CODEC_WAVE = 3
} tidepool_codec;

typedef struct tidepool_options {
  size_t struct_size;
  int64_t encode; /* A tidepool_encode. */
  /* The most that unsaved puts may hold (256 MiB). One larger block is taken alone, and one more if all of
   * its run's puts are too far ahead for the pool and it is not. */
  uint64_t buffer_bytes;
  double open_timeout; /* Seconds that tidepool_open() keeps trying (30). */
  double exit_timeout; /* Seconds that an unclosed pool waits for its puts: see tidepool_free(). */
  int64_t uplink;      /* A tidepool_uplink. */
  /* Seconds that stand for TIDEPOOL_FOREVER in this pool's calls, and are the default `exit_timeout` (no
   * limit). If a call waits for a step that lacks a block, its TIDEPOOL_TIMEOUT names that block. */
  double wait_timeout;
} tidepool_options;

/* A note on a run or a field, for readers and exports. Set one of `text`, `integers` and `reals`. A list
 * of n texts is n of these in a row, each with the same name and a count of n. It has no struct_size, and
 * will not grow. */
typedef struct tidepool_attribute {
  const char* name;
  const char* text;
  const int64_t* integers;
  const double* reals;
  size_t count; /* How many numbers or texts (1). */
} tidepool_attribute;

/* Axes are in C order, the last varying fastest. Only the first `dimensions` entries of an array count.
 * The entries of a fourth and a fifth axis follow in the `more_` members. */
typedef struct tidepool_field {
  size_t struct_size;
  const char* name;
  int32_t dtype;      /* A tidepool_dtype. */
  int32_t dimensions; /* 1 to 5. */
  int64_t shape[3];
  int64_t blocks; /* How many blocks make up one step of this field. */

  /* Set exactly one of these four. Integers and booleans are always lossless, and need none. */
  double abs_error;       /* |stored - value| <= abs_error */
  double rel_error;       /* |stored - value| <= rel_error * (max - min) of the step's valid cells */
  double pointwise_error; /* |stored - value| <= pointwise_error * |value| */
  int32_t lossless;

  int32_t codec;            /* A tidepool_codec. */
  int64_t every;            /* The field is in every n-th step, counting from the first (1). */
  const double* fill_value; /* Marks cells with no data. They come back exactly, and are not analysed. */
  int32_t holes;            /* Whether blocks may leave cells uncovered. */
  int32_t pictures;         /* Whether to draw each step. */
  const char* units;
  double origin[3];
  double spacing[3];            /* All zero stands for all one. */
  const double* features_above; /* Find the connected regions above this value. */
  const char* const* plugins;   /* Analyses to run, by name. Ends with a null. */

  int32_t components; /* Values in a cell, up to 64: 3 for a velocity (1). */
  int32_t is_static;  /* Whether it is sent in the first step alone, and read in every step. */
  /* The axes' names ("z", "y", "x"). A static 1D field that has an axis's name holds its coordinates. */
  const char* axes[3];
  const tidepool_attribute* attributes;
  size_t attribute_count;

  int64_t more_shape[2];
  double more_origin[2];
  double more_spacing[2];
  const char* more_axes[2];
  /* Whether a float64 or complex128 field is stored and read in single precision. The rounding counts towards
   * the bound, and a value that float32 cannot hold within it is refused. With `lossless`, it is the only
   * loss. */
  int32_t as_float32;
  /* The axes along which a box's last layer is also its neighbour's first: 1 << axis for each, or -1 for all.
   * Only the last three axes can be nodal. */
  int32_t nodal;

  int32_t periodic; /* The axes around which features wrap, given as for `nodal`. */
  /* Whether a step may be deleted once its windows are published. It is, if all its fields say so. */
  int32_t drop_snapshots;
  /* The pool publishes this statistic of each cell for every so many steps, as the simulation NAME.overN. */
  int64_t mean_over;
  int64_t variance_over;
  int64_t min_over;
  int64_t max_over;

  /* With an expression, such as "qcriterion(u, v, w)", the field is not sent: the pool derives it from each
   * step, as the simulation NAME.derived. A run of whole steps declares such fields too. It may have a bound
   * (else it is lossless), a codec, units, attributes, analyses and windows, and gets all else from the
   * fields that it names. See docs/derived-fields.md. */
  const char* expression;
  int64_t analyses_only; /* Whether a derived field's values are thrown away. */
} tidepool_field;

/* Every rank of a run gives the same one, but for `writer`. */
typedef struct tidepool_declaration {
  size_t struct_size;
  const char* name;
  /* By default $TIDEPOOL_RUN. Or else a name that only the ranks of this launch share, as docs/runs.md says.
   * A process that no launcher started gets a run of its own, unless it is under `tidepool run`. */
  const char* run;
  int64_t first_step;
  int64_t step_stride; /* (1) */
  const tidepool_field* fields;
  size_t field_count;
  const tidepool_attribute* attributes;
  size_t attribute_count;

  /* A run of whole steps has 1 to 65,536 writers in place of fields, a first step and a stride. */
  int64_t writer; /* This one, from 0. */
  int64_t writers;

  /* If either is set, the pool deletes each step that was published over so many seconds ago, and is not
   * among the run's last so many. */
  double expire_after;
  int64_t keep_last;

  /* A condition on a step's statistics, such as "max(ke) > 50". The pool drops the values of each step of
   * which it is false, and keeps the step's summary. See docs/summaries.md. */
  const char* keep_if;
} tidepool_declaration;

/* A box of one field at one step. The same values in any layout are the same block. */
typedef struct tidepool_block {
  size_t struct_size;
  int64_t step;
  const char* field;
  int64_t block; /* From 0 to the field's blocks - 1. */
  int64_t dimensions;
  int64_t start[3]; /* The box's first cell in the field, from 0. */
  int64_t shape[3]; /* A zero makes the box empty. */

  /* The box's first cell, in the member for the field's dtype or else in `values`. An empty box needs none.
   */
  const float* float32;
  const double* float64;
  /* Bytes from a cell to the next along each axis, of any sign. All zero stands for contiguous C order: of
   * cells, or of each component's values if those are not adjacent. */
  int64_t strides[3];

  /* The solver's own labels for the step. */
  const int64_t* cycle;
  const double* time;

  const void* values;       /* The box's first cell, of any type. */
  int64_t dtype;            /* The tidepool_dtype of `values`. */
  int64_t components;       /* Values in a cell, as the field declares (1). */
  int64_t component_stride; /* Bytes from a component to the next, of any sign. Zero stands for adjacent. */

  /* The entries of a fourth and a fifth axis. */
  int64_t more_start[2];
  int64_t more_shape[2];
  int64_t more_strides[2];
} tidepool_block;

/* Reads a pool file, or the pool.toml in a folder. A leading ~ is expanded. It does not wait for the pool.
 * `options` may be null. */
TIDEPOOL_API tidepool_status tidepool_connect(const char* path, const tidepool_options* options,
                                              tidepool_pool** pool);

/* Declares a run, or joins it. TIDEPOOL_CONFLICT shows how the run's declaration differs from this one. A
 * finished run opens too, but takes no new block. */
TIDEPOOL_API tidepool_status tidepool_open(tidepool_pool* pool, const tidepool_declaration* declaration,
                                           tidepool_sim** sim);

/* The name of the run, whether given or derived. */
TIDEPOOL_API const char* tidepool_run(const tidepool_sim* sim);

/* One attempt to save a block, answered within 2 s. TIDEPOOL_OK means saved. Repeat the call after
 * TIDEPOOL_BUSY or TIDEPOOL_IN_DOUBT. The values must not change during the call. TIDEPOOL_BUSY says
 * that no send of this connection has saved the block, or will, nor any before it opened the run.
 *
 * Once the pool knows that the run cannot be published, the next send or put is refused with the cause, and
 * so is the next flush or close. Only the last two tell that ranks disagree on a step's time or cycle. */
TIDEPOOL_API tidepool_status tidepool_send(tidepool_sim* sim, const tidepool_block* block);

/* Copies a block, and sends it in the background until it is saved. Waits while the buffer is full.
 * A block that the puts in a full buffer are waiting for is sent at once instead, if 2 s are allowed.
 * On any error this block was not taken. The error may be that of an earlier put to this run. */
TIDEPOOL_API tidepool_status tidepool_put(tidepool_sim* sim, const tidepool_block* block);

/* The same, but TIDEPOOL_TIMEOUT if the buffer is still full after `seconds`. */
TIDEPOOL_API tidepool_status tidepool_put_within(tidepool_sim* sim, const tidepool_block* block,
                                                 double seconds);

/* The same, for callers that must wait in slices, and will go on calling for `left` seconds from now. */
TIDEPOOL_API tidepool_status tidepool_put_sliced(tidepool_sim* sim, const tidepool_block* block,
                                                 double seconds, double left);

/* Waits until every earlier put to this run is saved. Otherwise the error names the puts that have failed for
 * good since the last flush, or those that are still being retried: with TIDEPOOL_TIMEOUT, or with
 * TIDEPOOL_INVALID if they wait for a step that cannot be published. A failed put is also an error of the
 * next flush of the thread that made it, and of every flush that is under way. */
TIDEPOOL_API tidepool_status tidepool_flush(tidepool_sim* sim, double seconds);

/* The same, for callers that must wait in slices. Set `*mark` to 0 first. Calls that pass it on do not wait
 * for the puts that other threads have made since. */
TIDEPOOL_API tidepool_status tidepool_flush_marked(tidepool_sim* sim, uint64_t* mark, double seconds);

/* Flushes the run, and declares that it ends with `last_step`. The pool closes it as finished once that step
 * is published, so slower ranks still save their blocks. Every rank calls it, with the same step. It waits
 * for no other rank, and checks the run as tidepool_leave() does. It succeeds only once the pool has
 * the last step on its disks. After TIDEPOOL_TIMEOUT or TIDEPOOL_UNAVAILABLE, call it again. */
TIDEPOOL_API tidepool_status tidepool_finish(tidepool_sim* sim, int64_t last_step, double seconds);

/* Waits until no put to any run is still being tried, or TIDEPOOL_TIMEOUT. It reports no failed puts, but is
 * TIDEPOOL_INVALID if the rest wait for a step that cannot be published. */
TIDEPOOL_API tidepool_status tidepool_wait(tidepool_pool* pool, double seconds);

/* The waiting that tidepool_close() does, for callers that must do it in slices. After tidepool_wait(), it
 * tells the pool that this connection is done, and waits while the pool publishes those of its steps that are
 * complete: never for another rank, and for 60 s at most, or 10 s without headway. It reports only
 * TIDEPOOL_TIMEOUT. */
TIDEPOOL_API tidepool_status tidepool_leave(tidepool_pool* pool, double seconds);

/* Flushes and checks every run for up to `seconds`, and hangs up whatever the outcome. An error names the
 * blocks that were not saved, or why a step cannot be published. Calls in progress, and later ones, end with
 * TIDEPOOL_CLOSED. Closing again does nothing. */
TIDEPOOL_API tidepool_status tidepool_close(tidepool_pool* pool, double seconds);

/* Frees the pool and its runs. Null is allowed. If the pool is still open, here or when the process exits,
 * its puts get `exit_timeout` to finish. By default that is no limit, or 60 s if the program is failing: its
 * exit status is not 0, an exception is unwinding, or its latest call timed out. What closing would report is
 * named on standard error, and turns an exit status of 0 into 120. To handle it yourself, close first. */
TIDEPOOL_API void tidepool_free(tidepool_pool* pool);

/* A process that has closed a run may open it again, so a block may be known to be missing for good only when
 * it exits. exit() then checks the run, and fails as above. This call does the same for a process that is
 * about to end by _exit(), and returns the error. */
TIDEPOOL_API tidepool_status tidepool_check_at_exit(void);

/* Turns this process's exit status of 0 into 120. It is for a binding that cannot raise a loss. */
TIDEPOOL_API tidepool_status tidepool_fail_at_exit(void);

#ifdef __cplusplus
}
#endif

#endif
