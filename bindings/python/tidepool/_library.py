"""Loads libtidepool and turns its statuses into exceptions. ctypes releases the GIL during every call."""

import ctypes
import enum
import math
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Optional

from . import errors

_SLICE_SECONDS = 0.2
_library = ctypes.CDLL(str(Path(__file__).with_name("libtidepool.so")))


class Status(enum.IntEnum):
    """tidepool_status."""

    OK = 0
    INVALID = 1
    CONFLICT = 2
    DENIED = 3
    CLOSED = 4
    NOT_FOUND = 5
    CORRUPT = 6
    UNAVAILABLE = 7
    TIMEOUT = 8
    NO_MEMORY = 9
    INTERNAL = 10
    BUSY = 11
    IN_DOUBT = 12


class Outcome(enum.Enum):
    """The answer to Simulation.send() or StepWriter.end(). Only SAVED is true.

    After the others, last_error() says why. Make the call again.
    """

    SAVED = int(Status.OK)
    BUSY = int(Status.BUSY)
    IN_DOUBT = int(Status.IN_DOUBT)

    def __bool__(self) -> bool:
        return self is Outcome.SAVED


_EXCEPTIONS: dict[int, type[Exception]] = {
    Status.CONFLICT: errors.Conflict,
    Status.DENIED: errors.Denied,
    Status.CLOSED: errors.Closed,
    Status.NOT_FOUND: errors.NotFound,
    Status.CORRUPT: errors.Corrupt,
    Status.UNAVAILABLE: errors.Unavailable,
    Status.TIMEOUT: errors.Timeout,
    Status.NO_MEMORY: MemoryError,
}


def function(name: str, *argtypes: Any, returns: Any = ctypes.c_int) -> Any:
    """The C function `name`. By default it returns a status, for check()."""
    found = _library[name]
    found.argtypes = argtypes
    found.restype = returns
    return found


_last_error = function("tidepool_last_error", returns=ctypes.c_char_p)
VERSION: str = function("tidepool_version", returns=ctypes.c_char_p)().decode()


def last_error() -> str:
    """Why this thread's latest failed call failed."""
    return str(_last_error().decode(errors="replace"))


def check(status: int, invalid: type[Exception] = errors.Invalid) -> None:
    """Raises the exception for a status other than OK."""
    if status != Status.OK:
        kind = invalid if status == Status.INVALID else _EXCEPTIONS.get(status, errors.Error)
        raise kind(last_error())


def outcome_of(status: int) -> Outcome:
    if status not in (Status.BUSY, Status.IN_DOUBT):
        check(status, errors.InvalidBlock)
    return Outcome(status)


def c_string(text: str) -> bytes:
    """`text` for a `const char*` argument, which would silently end at a NUL."""
    if "\0" in text:
        raise errors.Invalid(f"{text!r} contains a NUL character")
    return text.encode(errors="surrogateescape")


def slices(timeout: Optional[float]) -> Iterator[tuple[float, float]]:
    """Python handles Ctrl-C only between calls into C. Gives the seconds of each slice, and those left."""
    left = math.inf if timeout is None else max(0, timeout)
    deadline = time.monotonic() + left
    while True:
        yield min(left, _SLICE_SECONDS), left
        if (left := deadline - time.monotonic()) <= 0:
            return


def in_slices(timeout: Optional[float], call: Callable[..., int], *arguments: Any) -> int:
    """Repeats `call(*arguments, seconds)` while it times out. Returns its last status."""
    statuses = (call(*arguments, seconds) for seconds, _ in slices(timeout))
    return next((status for status in statuses if status != Status.TIMEOUT), Status.TIMEOUT)
