/* Tidepool's C interface: statuses, and writing blocks to a pool. Reading is in <tidepool/results.h>. */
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
  TIDEPOOL_BUSY = 11,     /* Only from tidepool_send(): the block is not saved. Send it again. */
  TIDEPOOL_IN_DOUBT = 12  /* Only from tidepool_send(): the block may be saved. Send it again. */
} tidepool_status;

typedef enum tidepool_dtype { TIDEPOOL_FLOAT32 = 0, TIDEPOOL_FLOAT64 = 1 } tidepool_dtype;

/* Why the calling thread's latest failed call failed. Never null; valid until that thread's next call. */
TIDEPOOL_API const char* tidepool_last_error(void);

/* Such as "0.1.0". */
TIDEPOOL_API const char* tidepool_version(void);

#ifdef __cplusplus
}
#endif

#endif
