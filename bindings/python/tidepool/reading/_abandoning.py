"""Calls to a server that their caller can leave behind, at a wait's timeout or on Ctrl-C.

Python runs no signal handler while its main thread is in the library. So such a call gets a thread, which
ends by itself once the store's own limits are reached.
"""

import contextlib
import contextvars
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import TypeVar

from .. import errors

GRACE_SECONDS = 2.0  # For the look that is under way when the time is up, or the only look of timeout=0.
_WAKE_SECONDS = 0.5  # A signal that another thread receives wakes no one.

_T = TypeVar("_T")
_cutoff = contextvars.ContextVar("cutoff", default=math.inf)


@contextlib.contextmanager
def time_limit(timeout: float | None) -> Iterator[None]:
    """Within it, `abandonable` raises Timeout once the time and the grace are up. Do not yield inside it."""
    own = math.inf if timeout is None else time.monotonic() + max(timeout, 0) + GRACE_SECONDS
    token = _cutoff.set(min(own, _cutoff.get()))
    try:
        yield
    finally:
        _cutoff.reset(token)


def abandonable(call: Callable[[], _T]) -> _T:
    """`call` must itself keep alive all the handles and memory that it gives to the library."""
    cutoff = _cutoff.get()
    if cutoff == math.inf and threading.current_thread() is not threading.main_thread():
        return call()
    outcome: Future[_T] = Future()

    def work() -> None:
        try:
            outcome.set_result(call())
        except BaseException as error:
            outcome.set_exception(error)

    thread = threading.Thread(target=work, name="tidepool-read", daemon=True)
    if time.monotonic() < cutoff:
        try:
            thread.start()
        except RuntimeError:  # The process is at its limit of threads, or is exiting.
            return call()
    while not outcome.done():
        if (left := cutoff - time.monotonic()) <= 0:
            raise errors.Timeout("the store did not answer in time")
        thread.join(min(left, _WAKE_SECONDS))
    return outcome.result()
