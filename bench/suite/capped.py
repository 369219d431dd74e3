"""A private network whose loopback link is slow. The machine's own network is not touched."""

import contextlib
import ctypes
import os
from collections.abc import Iterator

from suite.setting import Unavailable, output_of

CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def capped_loopback(rate: str) -> Iterator[None]:
    """Processes that start inside the block share one link of this rate, for data and control alike."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            raise Unavailable(f"cannot make a network namespace: {os.strerror(ctypes.get_errno())}")
        try:
            output_of("ip", "link", "set", "lo", "up")
            output_of("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", rate, "burst", "2mb",
                      "latency", "20ms")
            yield
        finally:
            if libc.setns(original.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "cannot leave the network namespace")
