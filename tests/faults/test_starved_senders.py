"""Hundreds of ranks, and their uplink, have one core between them."""

import collections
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

# An idle thread weighs 3, and each of the four that spin beside it for 3 s weighs 1,024.
STARVED_RANK = """
import os, subprocess, sys, time, numpy, tidepool
values = numpy.random.default_rng(0).random(1 << 25, "float32")
with tidepool.connect(sys.argv[1]) as pool:
    sim = pool.open("jet", fields={"u": tidepool.Field(values.shape, "float32", 1, abs_error=0.01)})
    spinners = [subprocess.Popen(["timeout", "3", "sh", "-c", "echo; while :; do :; done"],
                                 stdout=subprocess.PIPE) for _ in range(4)]
    for spinner in spinners:
        spinner.stdout.readline()
    for thread in reversed(os.listdir("/proc/self/task")):
        os.sched_setscheduler(int(thread), os.SCHED_IDLE, os.sched_param(0))
    began = time.monotonic()
    outcome = sim.send(0, "u", 0, (0,), values)
    print(time.monotonic() - began)
    while outcome != tidepool.Outcome.SAVED:
        outcome = sim.send(0, "u", 0, (0,), values)
"""


class Late(Exception):
    """An answer took over 2 s."""


def on_one_core(site, program):
    return [*site.network.on(0), "taskset", "-c", str(max(os.sched_getaffinity(0))), "timeout", "180",
            sys.executable, "-c", program, site.file]


@pytest.mark.xfail(strict=True, raises=Late, reason="the rank waits for the core")
def test_a_rank_with_a_thousandth_of_a_core_is_answered_within_two_seconds(make_drill):
    seconds = float(subprocess.check_output(on_one_core(make_drill(3).site, STARVED_RANK)))
    assert seconds <= 30
    if seconds > 2:
        raise Late(f"{seconds:.2f} s")


def burst_on_one_core(site, processes):
    """Every block must be saved. Gives the slowest answer's seconds, and the number that were in doubt."""
    command = on_one_core(site, RANKS)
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
    outcomes = collections.Counter(outcome for outcome, _ in attempts)
    slowest = max(seconds for _, seconds in attempts)
    print(f"{outcomes}, and the slowest took {slowest:.2f} s")
    assert outcomes["SAVED"] == processes * THREADS
    return slowest, outcomes["IN_DOUBT"]


def test_ranks_that_share_one_core_are_saved_or_busy_within_two_seconds(make_drill):
    slowest, in_doubt = burst_on_one_core(make_drill(4).site, 6)
    assert slowest <= 2 and in_doubt == 0


def test_1200_ranks_that_share_one_core_are_saved_or_busy_within_two_seconds(make_drill):
    slowest, in_doubt = burst_on_one_core(make_drill(4).site, 24)
    assert slowest <= 2 and in_doubt == 0
