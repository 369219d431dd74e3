"""Hundreds of ranks, and their uplink, have one core between them."""

import json
import os
import subprocess
import sys

import pytest

pytestmark = pytest.mark.alone
THREADS = 50

# Each thread is a rank with a connection of its own. It prints every attempt's outcome and seconds.
RANKS = """
import json, sys, time, numpy, tidepool
from concurrent.futures import ThreadPoolExecutor
first, count, total = map(int, sys.argv[2:])
values = numpy.random.default_rng(first).random((1, 1 << 18), "float32")
fields = {"u": tidepool.Field((total, values.size), "float32", total, abs_error=0.01)}
pools = [tidepool.connect(sys.argv[1]) for _ in range(count)]
sims = [pool.open("jet", run="0", fields=fields) for pool in pools]
attempts = []
def save(number):
    while attempt(number) != tidepool.Outcome.SAVED:
        pass
def attempt(number):
    began = time.monotonic()
    outcome = sims[number].send(0, "u", first + number, (first + number, 0), values)
    attempts.append((outcome.name, time.monotonic() - began))
    return outcome
print(flush=True)
sys.stdin.readline()
with ThreadPoolExecutor(count) as threads:
    list(threads.map(save, range(count)))
print(json.dumps(attempts), flush=True)
sys.stdin.readline()
"""


class Late(Exception):
    """An answer took over 2 s."""


@pytest.mark.parametrize("processes", [
    6,
    pytest.param(24, marks=pytest.mark.xfail(strict=False, raises=Late, reason="a rank waits for the core")),
])
def test_ranks_that_share_one_core_are_saved_or_busy_within_two_seconds(make_drill, processes):
    site = make_drill(4).site
    command = [*site.network.on(0), "taskset", "-c", str(max(os.sched_getaffinity(0))), "timeout", "180",
               sys.executable, "-c", RANKS, site.file]
    ranks = [subprocess.Popen([*command, *map(str, (number * THREADS, THREADS, processes * THREADS))],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
             for number in range(processes)]
    try:
        for rank in ranks:
            rank.stdout.readline()
        for rank in ranks:
            print(file=rank.stdin, flush=True)
        attempts = [attempt for rank in ranks for attempt in json.loads(rank.stdout.readline())]
    finally:
        for rank in ranks:
            rank.terminate()
            rank.communicate()
    slowest = max(seconds for _, seconds in attempts)
    if slowest > 2:
        raise Late(f"{slowest:.2f} s")
    assert {outcome for outcome, _ in attempts} <= {"SAVED", "BUSY"}
