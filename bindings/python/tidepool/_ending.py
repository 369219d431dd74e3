"""Pools that the program does not close. They get their time, and a loss fails the process.

The library gives the verdict as the process exits, after every exit handler. A worker of the multiprocessing
module may end by os._exit(), which the library does not see, so its verdict is given here.
"""

import contextlib
import ctypes
import multiprocessing.util
import os
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable
from typing import Optional

from . import _writing_abi as abi
from ._library import check, in_slices
from .errors import Error, InvalidBlock

_STATUS_AFTER_LOSS = 120


class Handle(ctypes.c_void_p):
    """A tidepool_pool. Every call holds a reference to it, so none overlaps its freeing."""

    exit_timeout: Optional[float] = None

    def __del__(self, free: Callable[..., None] = abi.free) -> None:
        free(self)


def _report(loss: Error) -> None:
    try:
        print("tidepool:", loss, file=sys.stderr, flush=True)
    except (OSError, ValueError):  # The program has closed that stream.
        with contextlib.suppress(OSError):
            os.write(2, f"tidepool: {loss}\n".encode())


def _has_crashed() -> bool:
    return hasattr(sys, "last_value") and not hasattr(sys, "ps1")


def is_success(ending: Optional[BaseException]) -> bool:
    return ending is None or (isinstance(ending, SystemExit) and ending.code in (None, 0))


class _Guard(threading.Thread):
    """Python waits for it, and the program's threads must not, since it waits for them."""

    def __init__(self, last_act: Callable[[], None]) -> None:
        super().__init__(name="tidepool-exit", daemon=False)
        self._last_act = last_act

    def run(self) -> None:
        with contextlib.suppress(OSError), open("/proc/thread-self/comm", "w") as name:
            name.write(self.name)  # So the library does not count it among the program's.
        # Unlisted, for threads that count the others. Thread.join() would list it again.
        listed = getattr(threading, "_active", {})
        listed.pop(threading.get_ident(), None)
        while _has_other_threads():
            time.sleep(0.02)
        listed[threading.get_ident()] = self
        self._last_act()

    def join(self, timeout: Optional[float] = None) -> None:
        """For a thread that has seen it as it started."""


class _Ending:
    """Of one process."""

    def __init__(self) -> None:
        self.handles: weakref.WeakValueDictionary[int, Handle] = weakref.WeakValueDictionary()
        self.has_lost = False
        self._is_failing = False
        self._guard: Optional[_Guard] = None
        self._lock = threading.Lock()

    def arm(self) -> None:
        """Unlike atexit, a finalizer also runs in a worker, where it must be last, since it may raise."""
        if _endings.get(os.getpid()) is self:
            multiprocessing.util.Finalize(None, self._end, exitpriority=-sys.maxsize)

    def add(self, handle: Handle) -> None:
        self.handles[id(handle)] = handle
        if multiprocessing.parent_process() is not None and multiprocessing.util.is_exiting():
            self._start_guard()

    def _end(self) -> None:
        if multiprocessing.parent_process() is None:
            return self._await_puts()
        status = _settled_status()
        self._is_failing = bool(status) or not is_success(sys.exc_info()[1])
        if status is not None:
            self._end_last()
        elif _has_other_threads():
            self._start_guard()
        elif not self._close_all():
            raise SystemExit(_STATUS_AFTER_LOSS)

    def _await_puts(self) -> None:
        """Here Ctrl-C still works. A pool whose puts are saved stays open for later exit handlers."""
        for handle in list(self.handles.values()):
            is_done = False
            try:
                is_done = not in_slices(handle.exit_timeout, abi.wait, handle) and not _has_crashed()
            finally:
                if not is_done:
                    _hang_up(handle)

    def _close_all(self) -> bool:
        """False if the worker's status must show a loss."""
        for handle in list(self.handles.values()):
            close_or_report(handle)
        if not self._is_failing and not self.has_lost:
            try:
                check(abi.check_at_exit(), InvalidBlock)
            except Error as loss:
                _report(loss)
                self.has_lost = True
                abi.fail_at_exit()
        return self._is_failing or not self.has_lost

    def _start_guard(self) -> None:
        """Python waits for a worker's threads only after its finalizers, and runs nothing after that."""
        with self._lock:
            if self._guard is None:
                self._guard = _Guard(self._end_last)
                self._guard.start()

    def _end_last(self) -> None:
        if self._close_all():
            return
        for stream in sys.stdout, sys.stderr:
            with contextlib.suppress(AttributeError, OSError, ValueError):
                stream.flush()
        os._exit(_STATUS_AFTER_LOSS)


def _settled_status() -> Optional[int]:
    """Since Python 3.13, a forked worker runs its finalizers only once it has its status for os._exit()."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        function = frame.f_globals.get("__name__"), frame.f_code.co_name
        if function == ("multiprocessing.process", "_bootstrap"):
            return None
        if function in (("multiprocessing.popen_fork", "_launch"), ("multiprocessing.forkserver", "main")):
            return int(frame.f_locals.get("code") or 0)
    return None


def _has_other_threads() -> bool:
    """A thread is listed until it ends, but for the main one."""
    main = threading.main_thread()
    ignored = (threading.get_ident(), main.ident)
    return (main.ident != threading.get_ident() and main.is_alive()) or any(
        not thread.daemon and thread.ident not in ignored for thread in threading.enumerate())


_endings: dict[int, _Ending] = {}  # By process.


def _ending() -> _Ending:
    new = _Ending()
    ending = _endings.setdefault(os.getpid(), new)
    if ending is new:
        ending.arm()
        # A worker that is starting forgets the finalizers of the modules that it has imported.
        multiprocessing.util.register_after_fork(ending, _Ending.arm)
    return ending


def _hang_up(handle: Handle, raising: Optional[type] = None) -> None:
    try:
        check(abi.close(handle, 0), InvalidBlock)
    except Error as loss:
        if type(loss) is not raising:
            _ending().has_lost = True
            abi.fail_at_exit()
        _report(loss)


def close_or_report(handle: Handle, raising: Optional[type] = None) -> None:
    """Closes where no exception can be raised. A loss fails the process, unless it is `raising` it."""
    try:
        # That a failing program leaves its last step incomplete is no news.
        failing = raising is not None or _has_crashed()
        in_slices(handle.exit_timeout, abi.wait if failing else abi.leave, handle)
    finally:
        _hang_up(handle, raising)


def watch_over(pool: object, handle: Handle) -> None:
    """Closes the handle when `pool` is dropped, or the process ends."""
    weakref.finalize(pool, close_or_report, handle).atexit = False
    _ending().add(handle)
