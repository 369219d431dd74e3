"""Makes a program that has lost blocks end with a failure, without cutting its clean-up short."""

import multiprocessing
import multiprocessing.util
import sys
from typing import Any, TextIO, cast

# What Python itself exits with when it cannot flush a standard stream.
STATUS_AFTER_LOSS = 120


class _FailsLastFlush:
    """A stream that passes everything on, and fails the interpreter's last flush."""

    def __init__(self, stream: Any):
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if sys.is_finalizing():
            raise OSError("tidepool: some blocks were not saved")


def _fail() -> None:
    if multiprocessing.parent_process() is not None:
        raise SystemExit(STATUS_AFTER_LOSS)  # A forked worker never reaches that flush.
    sys.stderr = cast(TextIO, _FailsLastFlush(sys.stderr))


def fail_at_exit() -> None:
    """Sets the status with which this process will end. An exit handler cannot do that by raising."""
    multiprocessing.util.Finalize(None, _fail, exitpriority=-sys.maxsize)
