"""The writing half of <tidepool/tidepool.h>, and <tidepool/steps.h>."""

import struct
from ctypes import (POINTER, Structure, c_char_p, c_double, c_int32, c_int64, c_size_t, c_uint64, c_void_p)

from ._library import function

ENCODERS = {"rank": 1, "auto": 2, "helper": 3}
UPLINKS = {"shared": 0, "private": 1}
CODECS = {"fast": 0, "small": 1, "best": 2, "wave": 3}
WINDOWS = ("mean_over", "variance_over", "min_over", "max_over")


class Options(Structure):
    _fields_ = [("struct_size", c_size_t), ("encode", c_int64), ("buffer_bytes", c_uint64),
                ("open_timeout", c_double), ("exit_timeout", c_double), ("uplink", c_int64),
                ("wait_timeout", c_double)]


class Attribute(Structure):
    _fields_ = [("name", c_char_p), ("text", c_char_p), ("integers", POINTER(c_int64)),
                ("reals", POINTER(c_double)), ("count", c_size_t)]


class Field(Structure):
    _fields_ = [("struct_size", c_size_t), ("name", c_char_p), ("dtype", c_int32), ("dimensions", c_int32),
                ("shape", c_int64 * 3), ("blocks", c_int64),
                ("abs_error", c_double), ("rel_error", c_double), ("pointwise_error", c_double),
                ("lossless", c_int32), ("codec", c_int32), ("every", c_int64),
                ("fill_value", POINTER(c_double)), ("holes", c_int32), ("pictures", c_int32),
                ("units", c_char_p), ("origin", c_double * 3), ("spacing", c_double * 3),
                ("features_above", POINTER(c_double)), ("plugins", POINTER(c_char_p)),
                ("components", c_int32), ("is_static", c_int32), ("axes", c_char_p * 3),
                ("attributes", POINTER(Attribute)), ("attribute_count", c_size_t),
                ("more_shape", c_int64 * 2), ("more_origin", c_double * 2), ("more_spacing", c_double * 2),
                ("more_axes", c_char_p * 2), ("as_float32", c_int32), ("nodal", c_int32),
                ("periodic", c_int32), ("drop_snapshots", c_int32), *((name, c_int64) for name in WINDOWS),
                ("expression", c_char_p), ("analyses_only", c_int64)]


class Declaration(Structure):
    _fields_ = [("struct_size", c_size_t), ("name", c_char_p), ("run", c_char_p), ("first_step", c_int64),
                ("step_stride", c_int64), ("fields", POINTER(Field)), ("field_count", c_size_t),
                ("attributes", POINTER(Attribute)), ("attribute_count", c_size_t),
                ("writer", c_int64), ("writers", c_int64), ("expire_after", c_double), ("keep_last", c_int64),
                ("keep_if", c_char_p)]


class Step(Structure):
    _fields_ = [("sim", c_void_p), ("attempt", c_uint64)]


Progress = c_uint64 * 3

# tidepool_block. Packing is faster than a Structure, and refuses integers that do not fit.
# The members float32 and float64 stay null.
BLOCK = struct.Struct("N q P q q 3q 3q 16x 3q P P P q q q 2q 2q 2q")
ARRAY = struct.Struct("N P q 5q 5q P 5q q P")  # tidepool_array.

connect = function("tidepool_connect", c_char_p, POINTER(Options), POINTER(c_void_p))
open_run = function("tidepool_open", c_void_p, POINTER(Declaration), POINTER(c_void_p))
run = function("tidepool_run", c_void_p, returns=c_char_p)
send = function("tidepool_send", c_void_p, c_char_p)
put_within = function("tidepool_put_within", c_void_p, c_char_p, c_double)
put_sliced = function("tidepool_put_sliced", c_void_p, c_char_p, c_double, c_double)
flush = function("tidepool_flush_marked", c_void_p, POINTER(c_uint64), c_double)
finish = function("tidepool_finish", c_void_p, c_int64, c_double)
step_begin = function("tidepool_step_begin_within", c_void_p, c_int64, POINTER(c_double), POINTER(c_int64),
                      POINTER(Step), c_double)
step_put = function("tidepool_step_put_sliced", Step, c_char_p, c_char_p, c_size_t, Progress, c_double)
step_attributes = function("tidepool_step_attributes", Step, POINTER(Attribute), c_size_t)
step_submit = function("tidepool_step_submit", Step)
step_end = function("tidepool_step_end", Step)
step_abandon = function("tidepool_step_abandon", Step, c_char_p)
wait = function("tidepool_wait", c_void_p, c_double)
leave = function("tidepool_leave", c_void_p, c_double)
close = function("tidepool_close", c_void_p, c_double)
check_at_exit = function("tidepool_check_at_exit")
fail_at_exit = function("tidepool_fail_at_exit")
free = function("tidepool_free", c_void_p, returns=None)
