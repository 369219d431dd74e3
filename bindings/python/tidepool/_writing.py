"""Sending blocks to a pool."""

import concurrent.futures
import ctypes
import datetime
import os
import struct
import threading
from collections.abc import Mapping, Sequence
from typing import Any, Optional, Union

import numpy as np

from . import _writing_abi as abi
from ._arrays import address_of, as_array, as_cells
from ._declaration import DTYPES, MAX_AXES, Derived, Field, c_declaration, c_expiry, choice, integer
from ._ending import Handle, close_or_report, is_success, watch_over
from ._library import Outcome, Status, c_string, check, in_slices, outcome_of, slices
from ._steps import FieldCache, StepWriter
from .errors import Invalid, InvalidBlock


class Simulation:
    """An open run. Any thread may use it. Get one from Pool.open()."""

    def __init__(self, pool: "Pool", handle: ctypes.c_void_p, name: str, fields: Mapping[str, Field]):
        self.name = name
        self.run: str = abi.run(handle).decode()
        self._pool = pool
        self._handle = handle
        self._fields = dict(fields)
        self._c_names = {name: ctypes.create_string_buffer(c_string(name)) for name in fields}
        self._step_fields = FieldCache()

    def step(self, number: int, *, time: Optional[float] = None, cycle: Optional[int] = None,
             attributes: Optional[Mapping[str, Any]] = None) -> StepWriter:
        """Begins this writer's next step, in a run that was opened with `writers`.

        Numbers must rise, and every writer must end every step. One that it has ended may be sent again.
        """
        try:
            c_time = None if time is None else ctypes.c_double(time)
            c_cycle = None if cycle is None else ctypes.c_int64(integer("cycle", cycle))
            number = integer("the step's number", number)
        except TypeError:
            raise InvalidBlock(f"time is {time!r}, but must be a number") from None
        except Invalid as error:
            raise InvalidBlock(*error.args) from None
        handle = abi.Step()
        check(in_slices(self._pool._limit(None), abi.step_begin, self._handle, number, c_time, c_cycle,
                        handle), InvalidBlock)
        step = StepWriter(number, handle, self._step_fields, self._pool._limit(None), self._pool)
        if attributes:
            step.set_attributes(attributes)
        return step

    def send(self, step: int, field: str, block: int, start: Sequence[int], data: Any, *,
             cycle: Optional[int] = None, time: Optional[float] = None) -> Outcome:
        """One attempt to save `data` as the box at `start`, answered within 2 s.

        `data` may have any layout, and has the components, if any, as its last axis. Its masked cells become
        the field's fill value, or else NaN.
        `cycle` and `time` are the solver's own labels for the step.
        """
        packed, _referents = self._pack(step, field, block, start, data, cycle, time)
        return outcome_of(abi.send(self._handle, packed))

    def put(self, step: int, field: str, block: int, start: Sequence[int], data: Any, *,
            cycle: Optional[int] = None, time: Optional[float] = None,
            timeout: Optional[float] = None) -> None:
        """Copies a block, and sends it in the background until it is saved. Waits while the buffer is full.

        If it raises, this block was not taken. The error may be that of an earlier put.
        """
        packed, _referents = self._pack(step, field, block, start, data, cycle, time)
        status = abi.put_within(self._handle, packed, 0)
        if status:
            if status == Status.TIMEOUT:
                for seconds, left in slices(self._pool._limit(timeout)):
                    if (status := abi.put_sliced(self._handle, packed, seconds, left)) != Status.TIMEOUT:
                        break
            check(status, InvalidBlock)

    def flush(self, timeout: Optional[float] = None) -> None:
        """Waits until every earlier put or submitted step is saved, or raises the error of those that failed.

        After Timeout, which names the unsaved blocks, they are still being retried.
        """
        limit = self._pool._limit(timeout)
        check(in_slices(limit, abi.flush, self._handle, ctypes.c_uint64()), InvalidBlock)

    def finish(self, last_step: int, timeout: Optional[float] = None) -> None:
        """Flushes, and declares that the run ends with `last_step`. Every rank gives the same step.

        It waits for no other rank. The pool closes the run as finished once that step is published.
        """
        last = integer("last_step", last_step)
        check(in_slices(self._pool._limit(timeout), abi.finish, self._handle, last), InvalidBlock)

    def _pack(self, step: int, field: str, block: int, start: Sequence[int], data: Any, cycle: Optional[int],
              time: Optional[float]) -> tuple[bytes, object]:
        """A tidepool_block, and the objects that it points to."""
        if not self._fields:
            raise InvalidBlock(f"{self.name} was opened with `writers`, so it takes no blocks: use step()")
        if field not in self._fields:
            raise InvalidBlock(f"field {field!r} was not declared: {self.name} has {', '.join(self._fields)}")
        array = self._array(field, data)
        axes = len(self._fields[field].shape)
        components = (array.shape[axes], array.strides[axes]) if array.ndim > axes else (1, 0)
        unused = (0,) * (MAX_AXES - axes)
        try:
            if len(start) != axes:
                raise InvalidBlock(f"start has {len(start)} numbers, but the field has {axes} axes")
            c_cycle = None if cycle is None else ctypes.c_int64.from_buffer_copy(struct.pack("q", cycle))
            c_time = None if time is None else ctypes.c_double(time)
            first = (*start, *unused)
            shape, strides = array.shape[:axes] + unused, array.strides[:axes] + unused
            return abi.BLOCK.pack(
                abi.BLOCK.size, step, ctypes.addressof(self._c_names[field]), block, axes,
                *first[:3], *shape[:3], *strides[:3],
                0 if c_cycle is None else ctypes.addressof(c_cycle),
                0 if c_time is None else ctypes.addressof(c_time),
                address_of(array), DTYPES[array.dtype], *components,
                *first[3:], *shape[3:], *strides[3:]), (array, c_cycle, c_time)
        except (struct.error, TypeError) as error:
            raise InvalidBlock(f"step {step!r}, block {block!r}, start {start!r} and cycle {cycle!r} must be "
                               f"64-bit integers, and time {time!r} a number: {error}") from None

    def _array(self, field: str, data: Any) -> Any:
        declared = self._fields[field]
        array = as_array(data)
        if array.dtype not in DTYPES:
            order = "" if array.dtype.isnative else " in a foreign byte order"
            raise InvalidBlock(
                f'field "{field}" is {np.dtype(declared.dtype)}, but the block is {array.dtype.name}{order}')
        if declared.components > 1:
            if array.shape[len(declared.shape):] != (declared.components,):
                raise InvalidBlock(
                    f'field "{field}" has {len(declared.shape)} dimensions and then {declared.components} '
                    f"components, but the block has shape {array.shape}")
        elif array.ndim != len(declared.shape):
            raise InvalidBlock(
                f'field "{field}" has {len(declared.shape)} dimensions, but the block has {array.ndim}')
        return as_cells(field, array, declared.fill_value, len(declared.shape))


class Pool:
    """One rank's connection. Any thread may use it. Get one from connect()."""

    def __init__(self, handle: Handle, wait_timeout: Optional[float]):
        self._handle = handle
        self._wait_timeout = wait_timeout
        watch_over(self, handle)

    def _limit(self, timeout: Optional[float]) -> Optional[float]:
        return self._wait_timeout if timeout is None else timeout

    def open(self, name: str, run: Optional[str] = None, first_step: int = 0, step_stride: int = 1, *,
             fields: Optional[Mapping[str, Field]] = None, attributes: Optional[Mapping[str, Any]] = None,
             writer: Optional[int] = None, writers: Optional[int] = None,
             expire_after: float | datetime.timedelta | None = None,
             keep_last: Optional[int] = None, derive: Optional[Mapping[str, Derived]] = None,
             keep_if: Optional[str] = None) -> Simulation:
        """Declares a run, or joins it. Every rank gives the same arguments, or Conflict shows the difference.

        For whole steps, give the number of `writers`, and which `writer` this is, from 0. For blocks, give
        the `fields`, `first_step` and `step_stride`.

        `derive` has fields that the pool computes from each step, and publishes as NAME.derived.

        With `keep_if`, such as "max(u) > 50", the pool drops the values of each step of which that is false,
        and keeps its summary.

        With `expire_after`, in seconds, or `keep_last`, the pool deletes each step that was published so long
        ago and is not among the run's last so many.

        The run defaults to $TIDEPOOL_RUN. Or else it is one that only the ranks of this launch share. A
        process that no launcher started gets a run of its own, unless it is under `tidepool run`.
        """
        fields = fields or {}
        declaration = c_declaration(name, run, first_step, step_stride, fields, attributes, writer, writers,
                                    derive or {})
        declaration.expire_after, declaration.keep_last = c_expiry(expire_after, keep_last)
        if keep_if is not None and not isinstance(keep_if, str):
            raise Invalid(f'keep_if is {keep_if!r:.80}, but must be a text such as "max(u) > 50"')
        declaration.keep_if = None if keep_if is None else c_string(keep_if)
        opened: concurrent.futures.Future[Simulation] = concurrent.futures.Future()

        def open_run() -> None:
            try:
                handle = ctypes.c_void_p()
                check(abi.open_run(self._handle, declaration, handle))
                opened.set_result(Simulation(self, handle, name, fields or {}))
            except Exception as error:
                opened.set_exception(error)

        # Opening cannot be cut into slices, so this thread waits in Python, where Ctrl-C reaches it.
        thread = threading.Thread(target=open_run, name="tidepool-open", daemon=True)
        thread.start()
        thread.join()
        return opened.result()

    def close(self, timeout: Optional[float] = None) -> None:
        """Flushes every run and hangs up. An exception names what was not saved, or cannot be published."""
        in_slices(self._limit(timeout), abi.leave, self._handle)
        check(abi.close(self._handle, 0), InvalidBlock)

    def __enter__(self) -> "Pool":
        return self

    def __exit__(self, failure: Optional[type[BaseException]], cause: Optional[BaseException],
                 *_: object) -> None:
        if is_success(cause):
            self.close()
        else:
            close_or_report(self._handle, raising=failure)


def _c_timeout(what: str, seconds: Optional[float]) -> float:
    if seconds is not None and not seconds > 0:
        raise Invalid(f"{what} is {seconds}, but must be above zero, or None for no limit")
    return -1 if seconds is None else seconds


def connect(path: Union[str, "os.PathLike[str]"], *, encode: str = "auto", buffer_bytes: int = 256 << 20,
            open_timeout: Optional[float] = 30, exit_timeout: Optional[float] = 60,
            uplink: str = "shared", wait_timeout: Optional[float] = None) -> Pool:
    """Reads a pool file, or the pool.toml in a folder. It does not wait for the pool.

    encode        who compresses: "rank", "helper", or "auto" (the rank, more tightly on a busy link)
    buffer_bytes  the most that unsaved puts may hold
    open_timeout  seconds that Pool.open() keeps trying
    exit_timeout  seconds that a pool which was never closed waits for its puts, before it names the unsaved
                  ones on standard error and makes the exit status 120
    uplink        "shared", a process for the job's ranks on this machine, or "private", within this one
    wait_timeout  the default `timeout` of put, flush, finish and close, after which Timeout names what they
                  wait for
    """
    options = abi.Options(
        ctypes.sizeof(abi.Options), choice("encode", encode, abi.ENCODERS),
        integer("buffer_bytes", buffer_bytes, 1), _c_timeout("open_timeout", open_timeout),
        _c_timeout("exit_timeout", exit_timeout), choice("uplink", uplink, abi.UPLINKS),
        _c_timeout("wait_timeout", wait_timeout))
    handle = Handle()
    handle.exit_timeout = exit_timeout
    check(abi.connect(c_string(os.fsdecode(path)), options, handle))
    return Pool(handle, wait_timeout)
