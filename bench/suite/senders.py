"""Sending programs of the build that is timed: real ranks, or the generator."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Sequence

from harness.load import Report, as_arguments
from harness.service import RunFailed, Service

from suite.setting import BUILD, ROOT, Setting, pinned

REAL_RANKS = (sys.executable, ROOT / "bench" / "network" / "ranks.py",
              f"--field-library={BUILD / 'lib' / 'libbench_field.so'}")


def start_sender(setting: Setting, command: Sequence[object], pool: Service, /,
                 **options: object) -> subprocess.Popen[str]:
    package = setting.tidepool.parents[1] / "python"
    return subprocess.Popen(
        [*pinned(setting.rank_cores), *map(str, command), str(pool.folder), *as_arguments(options)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
        env=os.environ | {"PYTHONPATH": str(package), "OPENBLAS_NUM_THREADS": "1"})


def start_bursts(senders: Sequence[subprocess.Popen[str]]) -> float:
    """Waits until real ranks are ready, and gives them the Unix time that it returns."""
    if not all(sender.stdout and sender.stdout.readline() for sender in senders):
        raise RunFailed("the ranks did not start")
    start = time.time() + 2
    for sender in senders:
        print(start, file=sender.stdin, flush=True)
    return start


def reports_of(senders: Sequence[subprocess.Popen[str]]) -> list[Report]:
    """Waits for their end."""
    outputs = [sender.communicate()[0] for sender in senders]
    if any(sender.returncode for sender in senders):
        raise RunFailed("a sender has failed")
    return list(map(json.loads, outputs))
