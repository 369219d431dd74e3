"""<tidepool/results.h>, with Python's types. Each handle is freed with its object, and pickles by name."""

import ctypes
import functools
import json
import math
import operator
import weakref
from collections.abc import Callable, Sequence
from ctypes import byref, c_char_p, c_double, c_int, c_int64, c_size_t, c_uint, c_uint32, c_uint64, c_void_p
from typing import Any, ParamSpec, TypeVar

import numpy as np
from numpy.typing import NDArray

from .. import errors
from .._declaration import DTYPES, MAX_AXES
from .._library import Status, c_string, check, function, last_error
from ._abandoning import abandonable
from ._indexing import Cells

_Args = ParamSpec("_Args")
_T = TypeVar("_T")


class Missing(errors.NotFound, KeyError):
    """An unknown name, or a step that is not published."""

    __str__ = Exception.__str__  # KeyError's would put the message in quotes.


def _bind(name: str, *argtypes: Any) -> Any:
    raw = function("tidepool_results_" + name, *argtypes)

    def call(*args: Any) -> None:
        status = raw(*(c_string(arg) if isinstance(arg, str) else arg for arg in args))
        if status == Status.NOT_FOUND:
            raise Missing(last_error())
        check(status)

    return call


_P = c_void_p
_free = function("tidepool_results_free", _P, returns=None)
_close = function("tidepool_results_close", _P, returns=None)
_run_close = function("tidepool_results_run_close", _P, returns=None)
_step_close = function("tidepool_results_step_close", _P, returns=None)
_lookout_close = function("tidepool_results_lookout_close", _P, returns=None)
_location = function("tidepool_results_location", _P, returns=c_char_p)
twin_of = function("tidepool_results_twin_of", c_double, returns=c_double)
_open = _bind("open", c_char_p, _P)
_simulations = _bind("simulations", _P, _P, _P)
_runs = _bind("runs", _P, c_char_p, _P, _P)
_timeline = _bind("timeline", _P, c_char_p, _P, _P, _P)
_timeline_source = _bind("timeline_source", _P, c_char_p, c_int64, _P)
_dataset_json = _bind("dataset_json", _P, c_char_p, c_char_p, c_int, _P)
_summaries_dataset_json = _bind("summaries_dataset_json", _P, c_char_p, c_char_p, c_int, _P)
_run_open = _bind("run_open", _P, c_char_p, c_char_p, _P)
_wait = _bind("wait", _P, c_char_p, c_uint32, _P)
_lookout_open = _bind("lookout_open", _P, c_char_p, _P)
_lookout_wait = _bind("lookout_wait", _P, _P, c_int64, c_uint32, _P)
_run_json = _bind("run_json", _P, _P)
_run_summaries = _bind("run_summaries_json", _P, c_char_p, _P)
_run_steps = _bind("run_steps", _P, _P, _P)
_run_ended = _bind("run_ended", _P, _P)
_run_state = _bind("run_state", _P, _P)
_run_poll = _bind("run_poll", _P, c_int64, c_uint32, _P)
_run_skip_deleted = _bind("run_skip_deleted", _P, _P)
_run_first_missed = _bind("run_first_missed", _P, c_int64, _P, _P)
_run_last = _bind("run_last_published", _P, _P)
_run_statistics = _bind("run_statistics", _P, c_char_p, c_int, _P, c_size_t, _P)
_run_series = _bind("run_series", _P, c_char_p, c_int, _P, c_size_t, _P, _P, c_size_t, _P)
_step_open = _bind("step_open", _P, c_int64, _P)
_summary_open = _bind("summary_open", _P, c_int64, _P)
_step_level = _bind("step_level", _P, c_uint32, _P)
_step_outline = _bind("step_outline_json", _P, _P)
_step_attributes = _bind("step_attributes_json", _P, _P)
_step_field = _bind("step_field_json", _P, c_char_p, _P)
_step_boxes = _bind("step_boxes", _P, c_char_p, _P, _P)
_step_shape = _bind("step_shape", _P, c_char_p, _P)
_step_read = _bind("step_read_cells", _P, c_char_p, _P, _P, c_size_t, c_uint)
_step_quantile = _bind("step_quantile", _P, c_char_p, c_double, _P)
_step_attachment = _bind("step_attachment", _P, c_char_p, c_char_p, _P, _P)

STEP_NUMBERS = range(-2**63, 2**63)
Box = tuple[tuple[int, ...], tuple[int, ...]]  # Its start and shape.


class _Box(ctypes.Structure):
    _fields_ = [("start", c_uint64 * 5), ("shape", c_uint64 * 5), ("writer", c_uint64)]


class _Cells(ctypes.Structure):
    _fields_ = [("dtype", c_int), ("dimensions", c_int), ("start", c_uint64 * 5), ("count", c_uint64 * 5),
                ("stride", c_uint64 * 5), ("lists", c_void_p * 5), ("paired", c_int), ("padded", c_int),
                ("components", ctypes.POINTER(c_uint32)), ("component_count", c_size_t),
                ("mask", c_void_p), ("mask_axis", c_int), ("mask_axes", c_int)]

    def __init__(self, declared: Any, cells: Cells, of_any_step: bool = False):
        """It points into `cells`. The caller has checked them against a shape, so they are `padded`."""
        axes = len(declared["shape"])
        super().__init__(DTYPES[np.dtype(declared["dtype"])], axes, paired=cells.paired, padded=True)
        for axis, along in enumerate(cells.axes[:axes]):
            self.count[axis] = len(along)
            if isinstance(along, range):
                self.start[axis], self.stride[axis] = along.start, along.step
            elif not cells.mask:
                self.lists[axis] = along.ctypes.data
        if mask := cells.mask:
            self.mask, self.mask_axis, self.mask_axes = mask.bits.ctypes.data, mask.axis, len(mask.shape)
            self.count[mask.axis:mask.axis + len(mask.shape)] = mask.shape
        for some in cells.axes[axes:]:
            if len(some) < declared["components"] or of_any_step:
                self.components, self.component_count = (c_uint32 * len(some))(*some), len(some)
            if len(some) == 0:  # To the library, none means all.
                self.count[0] = 0


SAMPLE = np.dtype([("step", "i8"), ("time", "f8"), ("dimensions", "i4"), ("dtype", "i4"),
                   ("components", "i4"), ("kind", "i4"), ("shape", "i8", MAX_AXES), ("count", "i8"),
                   *((name, "f8") for name in ("min", "max", "mean", "variance"))], align=True)


def _probing(level: int | None, steps: Sequence[int]) -> tuple[Any, ...]:
    if level is not None and not 0 <= operator.index(level) < 2**31:
        raise ValueError(f"there is no level {level!r}")
    for step in steps:
        if step not in STEP_NUMBERS:
            raise Missing(f"step {step} is not published")
    return -1 if level is None else level, (c_int64 * len(steps))(*steps), len(steps)


def _out(kind: Any, call: Any, *args: Any) -> Any:
    """The value that `call` leaves in its last argument."""
    value = kind()
    call(*args, byref(value))
    return value.value


def _handle(owner: object, close: Any, call: Any, *args: Any) -> int:
    pointer: int = _out(c_void_p, call, *args)
    # Not at exit, when a daemon thread may still be reading through it.
    weakref.finalize(owner, close, pointer).atexit = False
    return pointer


def _arrays(kinds: Sequence[Any], call: Any, *args: Any) -> list[Any]:
    """Copies and frees the arrays that `call` hands out before their common length."""
    pointers, count = [ctypes.POINTER(kind)() for kind in kinds], c_size_t()
    try:
        call(*args, *map(byref, pointers), byref(count))
        return [pointer[:count.value] for pointer in pointers]
    finally:
        for pointer in pointers:
            _free(pointer)


def _json(call: Any, *args: Any) -> Any:
    text = _out(c_void_p, call, *args)
    try:
        return json.loads(ctypes.string_at(text))
    finally:
        _free(text)


def _asks_store(method: Callable[_Args, _T]) -> Callable[_Args, _T]:
    """The call can be left behind, and keeps its arguments alive."""
    @functools.wraps(method)
    def call(*args: _Args.args, **options: _Args.kwargs) -> _T:
        return abandonable(lambda: method(*args, **options))

    return call


class StoreHandle:
    def __init__(self, location: str):
        self.pointer = abandonable(lambda: _handle(self, _close, _open, location))
        self.location: str = _location(self.pointer).decode(errors="surrogateescape")

    def __reduce__(self) -> tuple[Any, ...]:
        return StoreHandle, (self.location,)

    @_asks_store
    def simulations(self) -> list[str]:
        return [name.decode(errors="replace") for name in _arrays([c_char_p], _simulations, self.pointer)[0]]

    @_asks_store
    def runs(self, name: str) -> list[str]:
        return [run.decode() for run in _arrays([c_char_p], _runs, self.pointer, name)[0]]

    @_asks_store
    def timeline(self, name: str) -> dict[int, str]:
        runs, steps = _arrays([c_char_p, c_int64], _timeline, self.pointer, name)
        return {step: run.decode() for step, run in zip(steps, runs)}

    @_asks_store
    def dataset(self, name: str, run: str | None, timeline: bool, summaries: bool = False) -> Any:
        return _json(_summaries_dataset_json if summaries else _dataset_json, self.pointer, name, run,
                     timeline)


class RunHandle:
    """The run that is named, or the newest. With `source_of`, the one that gives the timeline that step.

    With `of_job`, the one of this process's job, or else it raises Timeout after `seconds`.
    """

    @_asks_store
    def __init__(self, store: StoreHandle, name: str, run: str | None = None, source_of: int | None = None,
                 of_job: bool = False, seconds: float = 0):
        self.store = store
        if of_job:
            self.pointer = _handle(self, _run_close, _wait, store.pointer, name, math.ceil(seconds * 1000))
        elif source_of is None:
            self.pointer = _handle(self, _run_close, _run_open, store.pointer, name, run)
        else:
            self.pointer = _handle(self, _run_close, _timeline_source, store.pointer, name, source_of)
        self._skipping = _handle(self, _run_close, _run_skip_deleted, self.pointer)
        self.declared = _json(_run_json, self.pointer)

    @staticmethod
    def reopen(store: StoreHandle, name: str, run: str, uid: str) -> "RunHandle":
        """That very run, and no later one of its name."""
        handle = RunHandle(store, name, run)
        if handle.declared["uid"] != uid:
            raise errors.Closed(f"run {name}/{run} has been removed from the store since it was opened; "
                                "open it anew")
        return handle

    def __reduce__(self) -> tuple[Any, ...]:
        return RunHandle.reopen, (self.store, *(self.declared[key] for key in ("name", "run", "uid")))

    @_asks_store
    def steps(self) -> list[int]:
        return list(_arrays([c_int64], _run_steps, self.pointer)[0])

    @_asks_store
    def summaries(self, field: str) -> Any:
        return _json(_run_summaries, self.pointer, field)

    @_asks_store
    def ended(self) -> bool:
        return bool(_out(c_int, _run_ended, self.pointer))

    @_asks_store
    def state(self) -> str:
        return ("open", "idle", "finished", "closed")[int(_out(c_int, _run_state, self.pointer))]

    @_asks_store
    def poll(self, first: int, skip_deleted: bool) -> int:
        pointer = self._skipping if skip_deleted else self.pointer
        return int(_out(c_int64, _run_poll, pointer, first, 0))

    @_asks_store
    def first_missed(self, first: int) -> int | None:
        has_any = c_int()
        number = int(_out(c_int64, _run_first_missed, self.pointer, first, byref(has_any)))
        return number if has_any.value else None

    @_asks_store
    def last_published(self) -> int:
        return int(_out(c_int64, _run_last, self.pointer))

    @_asks_store
    def statistics(self, field: str, level: int | None, steps: Sequence[int]) -> NDArray[Any]:
        samples = np.empty(len(steps), SAMPLE)
        _run_statistics(self.pointer, field, *_probing(level, steps), samples.ctypes.data)
        return samples

    @_asks_store
    def series(self, field: str, level: int | None, steps: Sequence[int], declared: Any, cells: Cells,
               values: NDArray[Any]) -> NDArray[Any]:
        """Fills `values`, a C-order array of the steps and the cells, and returns the samples."""
        samples = np.empty(len(steps), SAMPLE)
        wanted = _Cells(declared, cells, of_any_step=not self.declared["fields"])
        _run_series(self.pointer, field, *_probing(level, steps), byref(wanted),
                    values.ctypes.data, values.nbytes, samples.ctypes.data)
        return samples


class Lookout:
    """Tells a reader when to look again. With a simulation's name, it watches for new runs of that too."""

    def __init__(self, store: StoreHandle, name: str | None = None):
        self.pointer = _handle(self, _lookout_close, _lookout_open, store.pointer, name)

    @_asks_store
    def wait(self, run: RunHandle | None, first: int, seconds: float) -> bool:
        """True once a look is due, for the run's end or its step from `first` on."""
        return bool(_out(c_int, _lookout_wait, self.pointer, run and run.pointer, first,
                         math.ceil(seconds * 1000)))


class StepHandle:
    @_asks_store
    def __init__(self, run: RunHandle, number: int, or_summary: bool = False):
        if number not in STEP_NUMBERS:
            raise Missing(f"step {number} is not published")
        self.run = run
        self.number = number
        self._or_summary = or_summary
        opening = _summary_open if or_summary else _step_open
        self.pointer = _handle(self, _step_close, opening, run.pointer, number)

    def __reduce__(self) -> tuple[Any, ...]:
        return StepHandle, (self.run, self.number, self._or_summary)

    @functools.cached_property
    def outline(self) -> Any:
        return _json(_step_outline, self.pointer)

    @functools.cached_property
    def attributes(self) -> Any:
        return self._read_attributes()

    @_asks_store
    def _read_attributes(self) -> Any:
        return _json(_step_attributes, self.pointer)

    def declared(self, field: str) -> Any:
        return self.run.declared["fields"].get(field) or self.outline["fields"][field]

    def levels(self, field: str) -> dict[int, Any]:
        coarsest = self.outline["fields"][field]
        return {level["level"]: level for level in (coarsest, *coarsest["finer"])}

    @_asks_store
    def results(self, field: str) -> Any:
        return _json(_step_field, self.pointer, field)

    @_asks_store
    def boxes(self, field: str) -> list[Box]:
        axes = len(self.declared(field)["shape"])
        boxes, count = ctypes.POINTER(_Box)(), c_size_t()
        try:
            _step_boxes(self.pointer, field, byref(boxes), byref(count))
            return [(tuple(box.start[:axes]), tuple(box.shape[:axes])) for box in boxes[:count.value]]
        finally:
            _free(boxes)

    @_asks_store
    def shape(self, field: str) -> list[int]:
        """The lengths of its axes, and then ones. Unlike `outline`, it costs nothing for other fields."""
        lengths = (c_uint64 * MAX_AXES)()
        _step_shape(self.pointer, field, lengths)
        return list(lengths)

    @_asks_store
    def read(self, field: str, cells: Cells, threads: int = 0, declared: Any = None) -> NDArray[Any]:
        """Cells beyond the field's shape read as holes do. `declared` spares looking the field up."""
        declared = declared or self.declared(field)
        values = np.empty(cells.shape, declared["dtype"])
        if values.size > 0:
            _step_read(self.pointer, field, byref(_Cells(declared, cells)), values.ctypes.data, values.nbytes,
                       threads)
        return values

    @_asks_store
    def quantile(self, field: str, probability: float) -> float:
        return float(_out(c_double, _step_quantile, self.pointer, field, probability))

    @_asks_store
    def attachment(self, field: str, name: str) -> bytes:
        return bytes(_arrays([ctypes.c_char], _step_attachment, self.pointer, field, name)[0])


class LevelHandle(StepHandle):
    """The same step on one level."""

    def __init__(self, step: StepHandle, level: int):
        self.run, self.number = step.run, step.number
        self.outline = step.outline
        self._step, self._level = step, level
        self.pointer = _handle(self, _step_close, _step_level, step.pointer, level)

    def __reduce__(self) -> tuple[Any, ...]:
        return LevelHandle, (self._step, self._level)

    def declared(self, field: str) -> Any:
        return self.levels(field)[self._level]
