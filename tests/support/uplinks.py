"""The processes of shared uplinks."""

import contextlib
import os
from pathlib import Path

from support.processes import wait_until


def uplinks(folder):
    """The pids of those that were started with this pool file, or with one under this folder."""
    pids = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError, ValueError):
            *command, pool = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")[:-1]
            is_uplink = any(word.endswith("/tidepool-uplink") or word == "uplink" for word in command)
            if is_uplink and Path(pool).is_relative_to(folder) and os.getpgid(pid) != pid:  # It has forked.
                pids.append(pid)
    return pids


def await_no_uplink(folder):
    wait_until(lambda: not uplinks(folder), 10, "the uplinks to end")
