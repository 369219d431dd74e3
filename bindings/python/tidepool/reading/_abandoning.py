"""Calls to a store that their caller can leave behind, at a wait's timeout or on Ctrl-C.

Python runs no signal handler while its main thread is in the library, where a server or a mount that hangs
can keep it. So another thread makes the call.
"""

import contextlib
import contextvars
import math
import os
import queue
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from .. import errors

GRACE_SECONDS = 2.0  # For the look that is under way when the time is up, or the only look of timeout=0.
_WAKE_SECONDS = 0.5  # A signal that another thread receives wakes no one.
_LINGER_SECONDS = 0.05  # For another call, which may well cost less than starting a thread.

_T = TypeVar("_T")
_cutoff = contextvars.ContextVar("cutoff", default=math.inf)
_idle: list["queue.SimpleQueue[Any]"] = []  # The inboxes of the threads that linger.
os.register_at_fork(after_in_child=_idle.clear)


@contextlib.contextmanager
def time_limit(timeout: float | None) -> Iterator[None]:
    """Within it, `abandonable` raises Timeout once the time and the grace are up. Do not yield inside it."""
    own = math.inf if timeout is None else time.monotonic() + max(timeout, 0) + GRACE_SECONDS
    token = _cutoff.set(min(own, _cutoff.get()))
    try:
        yield
    finally:
        _cutoff.reset(token)


def _serve(inbox: "queue.SimpleQueue[Any]") -> None:
    while True:
        try:
            call, outbox = inbox.get(timeout=_LINGER_SECONDS)
        except queue.Empty:
            with contextlib.suppress(ValueError):  # A caller has just taken it.
                return _idle.remove(inbox)
            continue
        try:
            outcome: list[tuple[Any, BaseException | None]] = [(call(), None)]
        except BaseException as error:
            outcome = [(None, error)]
        del call  # So that the caller alone decides how long its handles and arrays live.
        _idle.append(inbox)
        outbox.put(outcome.pop())


def _free_inbox() -> "queue.SimpleQueue[Any]":
    with contextlib.suppress(IndexError):
        return _idle.pop()
    inbox: queue.SimpleQueue[Any] = queue.SimpleQueue()
    threading.Thread(target=_serve, args=[inbox], name="tidepool-read", daemon=True).start()
    return inbox


def abandonable(call: Callable[[], _T]) -> _T:
    """`call` must itself keep alive all the handles and memory that it gives to the library."""
    cutoff = _cutoff.get()
    if cutoff == math.inf and threading.current_thread() is not threading.main_thread():
        return call()
    outbox: queue.SimpleQueue[tuple[_T, BaseException | None]] = queue.SimpleQueue()
    if time.monotonic() < cutoff:
        try:
            _free_inbox().put((call, outbox))
        except RuntimeError:  # The process is at its limit of threads, or is exiting.
            return call()
    while (left := cutoff - time.monotonic()) > 0:
        try:
            value, error = outbox.get(timeout=min(left, _WAKE_SECONDS))
        except queue.Empty:
            continue
        if error is not None:
            raise error
        return value
    raise errors.Timeout("the store did not answer in time")
