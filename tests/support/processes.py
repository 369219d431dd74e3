"""Finding, awaiting and ending the processes that a test started."""

import contextlib
import os
import random
import re
import signal
import socket
import time
from pathlib import Path

MOST_HELD_PORTS = 64
_held_ports = []


def wait_until(condition, timeout=30, what="the condition"):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(0.05)
    return value


def is_running(pid):
    """False once every thread has ended, even if nothing has reaped the process."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


def is_stopped(pid):
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def _has_a_thread_at_work(pid):
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                if re.search(r"State:\t[RSD]", Path(f"/proc/{pid}/task/{thread}/status").read_text()):
                    return True
    return False


def send_signal(number, pids):
    """SIGSTOP takes effect some time after it is sent, so this waits until every thread has stopped."""
    for pid in pids:
        os.kill(pid, number)
    if number == signal.SIGSTOP:
        wait_until(lambda: not any(map(_has_a_thread_at_work, pids)), what="paused processes to stop")


def pids_working_in(folder):
    """The processes whose working directory is under the folder, as those of a local pool are."""
    pids = []
    for name in filter(str.isdigit, os.listdir("/proc")):  # A glob raises if a process ends under it.
        with contextlib.suppress(OSError):
            if Path("/proc", name, "cwd").readlink().is_relative_to(folder):
                pids.append(int(name))
    return [pid for pid in pids if pid != os.getpid()]


def kill_and_wait(pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)), what="killed processes to end")


def free_port():
    """Below the ports that the kernel gives to connections, one of which could take it before it is used.

    It stays bound, so that no other test is given it while its server is down. That server can still listen.
    """
    while True:
        holder = socket.socket()
        try:
            holder.bind(("127.0.0.1", random.SystemRandom().randrange(10_000, 32_000)))
        except OSError:
            holder.close()
            continue
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        _held_ports.append(holder)
        if len(_held_ports) > MOST_HELD_PORTS:
            _held_ports.pop(0).close()
        return holder.getsockname()[1]
