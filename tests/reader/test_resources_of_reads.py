"""Reads keep to the descriptors and the memory that they need."""

import sys
import time

import numpy as np

import tidepool
from support.bucket import serve_bucket
from support.build import run_program
from support.sized_runs import MIB, Noise
from support.writing import published

READ_SERIES = """
import os, sys, tidepool
runs = []
while len(runs) < 12 and len(os.listdir("/proc/self/fd")) < 512:
    runs.append(tidepool.results(sys.argv[1])["jet"])
    runs[-1].series("f", (0,))
print(len(os.listdir("/proc/self/fd")))
"""
PICK_LEVELS = """
import re, sys, numpy as np, tidepool
def peak():
    return int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
field = tidepool.results(sys.argv[1])["jet"][0]["u"]
levels = np.random.default_rng(0).integers(0, 60, (1024, 1024))
before = peak()
picked = field.read((levels, *np.ogrid[:1024, :1024]), threads=1)
print(peak() - before)
assert np.array_equal(picked, levels)
"""


def test_a_reader_of_many_simulations_in_a_bucket_keeps_few_descriptors(make_pool, connect, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        bucket.socket.listen(512)
        pool = make_pool(3, "--store", bucket.location)
        run = Noise(connect(pool.file), 1, 4)
        for step in range(128):
            run.put(step)
        tidepool.results(bucket.location)["jet"].wait(127, timeout=120)
        pool.kill()
        bucket.before_answer = lambda *_: time.sleep(0.05)
        kept = int(run_program(sys.executable, "-c", READ_SERIES, bucket.location).stdout)
        assert kept < 512, f"{kept} descriptors are open"


def test_an_index_that_broadcasts_needs_memory_only_for_its_points(make_pool, connect):
    pool = make_pool()
    with connect(pool.file).open("jet", writer=0, writers=1).step(0) as step:
        for level in range(60):
            step.put("u", np.full((1, 1024, 1024), float(level)), (level, 0, 0), (60, 1024, 1024))
    published(pool, "jet", 0)
    grown = int(run_program(sys.executable, "-c", PICK_LEVELS, pool.store).stdout)
    assert grown < 150 * MIB, f"a read of 8 MiB took {grown // MIB}"
