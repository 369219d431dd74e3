"""A run gets one end, and keeps it, whatever races with `finish`."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support.processes import wait_until
from support.writing import save

FIELDS = {"u": tidepool.Field((8,), "float32", 2, lossless=True)}
BLOCK = np.ones(4, "float32")
LANES = 6
RACES = 12

# Evaluates each line of its input, and prints what came of it.
WRITER = """
import os, sys, time, numpy, tidepool
pool = tidepool.connect(sys.argv[1], uplink="private")
def start(name):
    global sim
    sim = pool.open(name, "r", fields={"u": tidepool.Field((8,), "float32", 2, lossless=True)})
    while not send(0) == "SAVED":
        pass
def send(step):
    return sim.send(step, "u", 0, (0,), numpy.ones(4, "float32")).name
for line in sys.stdin:
    try:
        print(eval(line) or "done", flush=True)
    except tidepool.Error as error:
        print(type(error).__name__, flush=True)
        print(error, file=sys.stderr)
os._exit(0)
"""


class Writer(subprocess.Popen):
    def __init__(self, pool):
        super().__init__([sys.executable, "-c", WRITER, pool.file], stdin=subprocess.PIPE,
                         stdout=subprocess.PIPE, text=True)

    def begin(self, call, after=0.0):
        print(f"time.sleep({max(after, 0)}) or {call}", file=self.stdin, flush=True)

    def outcome(self):
        return self.stdout.readline().strip()

    def do(self, call):
        self.begin(call)
        return self.outcome()


@contextlib.contextmanager
def ending(pool, name, *writers):
    """Gives a function that sends the rest of the run, and checks where it ends."""
    with tidepool.connect(pool.file, uplink="private") as client:
        sim = client.open(name, "r", fields=FIELDS)
        for writer in writers:
            assert writer.do(f"start('{name}')") == "done"

        def assert_ends_with(last):
            for step in range(last + 1):
                for block in 0, 1:
                    save(sim, step, "u", block, (4 * block,), BLOCK)
            results = tidepool.results(pool.store)[name]
            wait_until(lambda: results.state() == "finished", what=f"{name} to be finished")
            assert results.steps() == list(range(last + 1))

        yield assert_ends_with


def test_an_end_that_the_pool_has_confirmed_is_not_moved(shared_pool):
    with Writer(shared_pool) as first, Writer(shared_pool) as second, \
            ending(shared_pool, "moved", first, second) as assert_ends_with:
        assert first.do("sim.finish(0)") == "done"
        assert second.do("sim.finish(1)") == "Closed"
        assert second.do("send(1)") in ("BUSY", "Closed")
        assert_ends_with(0)


# For each rival of finish(0): what the two may be told, and the step that the run then ends with.
RIVALS = {"send(1)": {("done", "BUSY"): 0, ("done", "Closed"): 0, ("Conflict", "SAVED"): 1},
          "sim.finish(1)": {("done", "Closed"): 0, ("Conflict", "done"): 1}}


def race(pool, lane, rival):
    draw = random.Random(lane)
    lead = 0.0
    with Writer(pool) as early, Writer(pool) as late:
        for number in range(RACES):
            with ending(pool, f"race-{lane}-{number}", early, late) as assert_ends_with:
                early.begin("sim.finish(0)", after=-lead)
                late.begin(rival, after=lead)
                outcomes = early.outcome(), late.outcome()
                assert outcomes in RIVALS[rival]
                last = RIVALS[rival][outcomes]
                assert last == 0 or late.do("sim.finish(1)") == "done"
                assert_ends_with(last)
                lead += draw.uniform(0, 0.002) * (1 if last else -1)  # Towards a dead heat.


@contextlib.contextmanager
def resizing(pool):
    stop = threading.Event()

    def resize():
        while not stop.is_set():
            pool.scale(6)
            for pid in list(pool.helper_pids().values())[3:]:
                os.kill(pid, signal.SIGTERM)
            wait_until(lambda: len(pool.status()["helpers"]) == 3, timeout=60, what="three helpers to drain")

    with ThreadPoolExecutor(1) as thread:
        resizes = thread.submit(resize)
        try:
            yield
        finally:
            stop.set()
        resizes.result()


@pytest.mark.parametrize("rival", RIVALS, ids=["send", "end"])
@pytest.mark.parametrize("beside", [contextlib.nullcontext, resizing], ids=["steady", "resized"])
def test_only_one_side_wins_a_race_with_finish_and_both_are_told(make_pool, rival, beside):
    pool = make_pool(4)
    with beside(pool), ThreadPoolExecutor(LANES) as lanes:
        list(lanes.map(lambda lane: race(pool, lane, rival), range(LANES)))
