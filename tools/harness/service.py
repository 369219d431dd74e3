"""A local pool whose processes this script adopts, so that it can count their CPU and is sure to end them."""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

PR_SET_CHILD_SUBREAPER = 36
COMMAND_TIMEOUT_S = 180


class RunFailed(Exception):
    """A command or a step of a script failed. The message says which."""


def children_cpu_s() -> dict[int, float]:
    """The CPU time of each child of this process, by pid. One that has exited stays until it is reaped."""
    times = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            stat = Path("/proc", pid, "stat").read_text()
            fields = stat.rpartition(")")[2].split()  # From the third on: see proc(5).
            if int(fields[1]) == os.getpid():
                times[int(pid)] = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return times


class Service:
    """A pool in `folder`. Make it with running_service()."""

    def __init__(self, tidepool: Path, folder: Path, prefix: Sequence[str] = ()) -> None:
        self.tidepool = tidepool
        self.folder = folder
        self.prefix = list(prefix)  # Put before every command, such as ["taskset", "-c", "0-7"].
        self.bystanders: set[int] = set(children_cpu_s())  # Children that are no part of the service.

    def run(self, command: str, *args: object) -> str:
        """Runs `tidepool COMMAND FOLDER ARGS...`, and returns its output."""
        line = [*self.prefix, *map(str, (self.tidepool, command, self.folder, *args))]
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        except subprocess.TimeoutExpired as error:
            raise RunFailed(f"`tidepool {command}` took over {COMMAND_TIMEOUT_S} s") from error
        if done.returncode != 0:
            raise RunFailed(f"`tidepool {command}` exited with {done.returncode}\n{done.stderr}")
        return done.stdout

    def scale(self, helpers: int) -> float:
        """Returns the seconds that it took."""
        began = time.monotonic()
        self.run("scale", helpers)
        return time.monotonic() - began

    def status(self) -> dict[str, Any]:
        return json.loads(self.run("status", "--json"))

    def cpu_s(self) -> float:
        """Of etcd and every helper so far, those that have exited included."""
        return sum(seconds for pid, seconds in children_cpu_s().items() if pid not in self.bystanders)

    def kill(self) -> None:
        """Ends and reaps every process. Killing one may hand its own children to this script."""
        while pids := children_cpu_s().keys() - self.bystanders:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            for pid in pids:
                os.waitpid(pid, 0)


@contextlib.contextmanager
def adopted_service(tidepool: Path, folder: Path, prefix: Sequence[str] = ()) -> Iterator[Service]:
    """Kills what is left of the processes that start in the block, also on SIGTERM or SIGHUP."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "cannot adopt the pool's processes")
    for stop in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(stop, signal.default_int_handler)
    service = Service(tidepool, folder, prefix)
    try:
        yield service
    finally:
        service.kill()


@contextlib.contextmanager
def running_service(
    tidepool: Path, folder: Path, helpers: int, prefix: Sequence[str] = (), options: Sequence[str] = ()
) -> Iterator[Service]:
    """Starts a local pool, which ends with the block."""
    with adopted_service(tidepool, folder, prefix) as service:
        service.run("up", "--helpers", helpers, *options)
        yield service
