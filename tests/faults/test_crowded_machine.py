"""Over 300 ranks for each core share one uplink, with default settings and no fault."""

import json
import os
import subprocess
import sys
import time

import pytest

pytestmark = pytest.mark.whole_machine
RANKS_OF_A_JOB, STEPS = 90, 3

# Each thread is a rank with a connection of its own. It prints every attempt's outcome and seconds.
JOB = """
import json, sys, time, numpy, tidepool
from concurrent.futures import ThreadPoolExecutor
number, ranks, steps = map(int, sys.argv[2:])
values = numpy.random.default_rng(number).normal(0, 0.05, (68, 64, 64)).cumsum(2).astype("float32")
fields = {"u": tidepool.Field((ranks * 68, 64, 64), "float32", ranks, abs_error=1e-3)}
pools = [tidepool.connect(sys.argv[1]) for _ in range(ranks)]
sims = [pool.open(f"job{number}", run="0", fields=fields) for pool in pools]
print(flush=True)
due = float(sys.stdin.readline())
attempts = []
def attempt(step, block):
    began = time.monotonic()
    outcome = sims[block].send(step, "u", block, (block * 68, 0, 0), values)
    attempts.append((outcome.name, time.monotonic() - began))
    return outcome
def rank(block):
    for step in range(steps):
        time.sleep(max(0, due + 7 * step + 0.5 * block / ranks - time.monotonic()))
        while attempt(step, block) != tidepool.Outcome.SAVED:
            time.sleep(0.1)
with ThreadPoolExecutor(ranks) as threads:
    list(threads.map(rank, range(ranks)))
print(json.dumps(attempts), flush=True)
sys.stdin.readline()
"""


def test_every_send_is_saved_or_busy_within_two_seconds(make_pool):
    everything = os.sched_getaffinity(0)
    cores = sorted(everything)[:16]
    of_helpers = max(1, len(cores) * 3 // 8)
    try:
        os.sched_setaffinity(0, cores[:of_helpers])
        pool = make_pool(max(4, of_helpers * 10 // 3))
        os.sched_setaffinity(0, cores[of_helpers:] or cores)
        jobs = [subprocess.Popen(["timeout", "180", sys.executable, "-c", JOB, pool.file,
                                  *map(str, (number, RANKS_OF_A_JOB, STEPS))],
                                 env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                for number in range(len(os.sched_getaffinity(0)) * 36 // 10)]
    finally:
        os.sched_setaffinity(0, everything)
    try:
        for job in jobs:
            job.stdout.readline()
        due = time.monotonic() + 1
        for job in jobs:
            print(due, file=job.stdin, flush=True)
        attempts = [attempt for job in jobs for attempt in json.loads(job.stdout.readline())]
    finally:
        for job in jobs:
            job.terminate()
            job.communicate()
    assert {outcome for outcome, _ in attempts} <= {"SAVED", "BUSY"}
    assert max(seconds for _, seconds in attempts) <= 2
