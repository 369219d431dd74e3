"""Work within the stated limits uses up descriptors, memory, or the turns of other runs."""

import contextlib
import itertools
import os
import shutil
import sys
import time

import numpy as np

import tidepool
from open_bugs.expecting import expect, expect_soon, open_bug
from support.bucket import serve_bucket
from support.build import BUILD, run_program
from support.sized_runs import KIB, MIB, Noise, steps_of, write_step
from support.writing import paused, published
from usage.users import bytes_in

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


def descriptors(pid="self"):
    return len(os.listdir(f"/proc/{pid}/fd"))


@open_bug("each shard keeps up to 256 folders open")
def test_a_helper_on_many_shards_keeps_within_the_descriptors_that_it_reserves(make_pool, connect, tmp_path):
    pool = make_pool(3, "--store", "shards://" + "|".join(f"{tmp_path}/s{shard}" for shard in range(32)))
    client, pids = connect(pool.file), pool.helper_pids().values()
    for job in range(100):
        sim = client.open(f"case{job}", writer=0, writers=1)
        write_step(sim, 0)
        sim.finish(0, 60)
        expect_soon(lambda: max(map(descriptors, pids)) < 1000, 3, f"descriptors to be free after job {job}")


@open_bug("each opened store keeps 64 idle connections")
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
        expect(kept < 512, f"{kept} descriptors are open")


@open_bug("each step with no field due gets a manifest")
def test_a_field_that_is_seldom_due_does_not_fill_the_store_past_a_quota(make_pool, connect):
    pool, every = make_pool(), 2**32 - 1
    pool.run("quota", "ann", "--store", 4 * KIB)
    sim = connect(pool.token("ann")).open("jet", fields={"f": tidepool.Field((1,), "int32", 1, every=every)})
    for step in 0, every:
        sim.put(step, "f", 0, (0,), np.ones(1, "int32"))
    sim.flush(60)
    published(pool, "jet", 0)
    for _ in range(60):
        expect((stored := bytes_in(pool.store / "jet")) < 12 * KIB, f"two cells take {stored} bytes")
        time.sleep(0.5)


@open_bug("only an array asks for room")
def test_steps_that_have_only_attributes_are_held_to_the_buffer(make_pool, connect):
    pool = make_pool()
    sim = connect(pool.file, buffer_bytes=32 * MIB, wait_timeout=1).open("jet", writer=0, writers=1)
    with paused(pool), contextlib.suppress(tidepool.Timeout):
        for number in itertools.count():
            with sim.step(number, attributes={"deck": "x" * 100 * KIB}):
                expect(number < 1000, "100 MB of steps wait to be saved")


@open_bug("the box around the points is read at once")
def test_an_index_that_broadcasts_needs_memory_only_for_its_points(make_pool, connect):
    pool = make_pool()
    with connect(pool.file).open("jet", writer=0, writers=1).step(0) as step:
        for level in range(60):
            step.put("u", np.full((1, 1024, 1024), float(level)), (level, 0, 0), (60, 1024, 1024))
    published(pool, "jet", 0)
    grown = int(run_program(sys.executable, "-c", PICK_LEVELS, pool.store).stdout)
    expect(grown < 150 * MIB, f"a read of 8 MiB took {grown // MIB}")


@open_bug("each plug-in may take three of a helper's four threads")
def test_two_plugins_that_hang_do_not_delay_a_run_that_uses_neither(make_pool, connect, tmp_path):
    shutil.copy(BUILD / "plugins/profile.so", tmp_path)
    for number in range(2):
        shutil.copy(BUILD / "test_plugins/faulty.so", tmp_path / f"faulty{number}.so")
    pool = make_pool(3, "--plugin-dir", tmp_path)
    client = connect(pool.file)

    def save(name, field, plugin, steps):
        declared = tidepool.Field((4,), "float32", 1, lossless=True, plugins=[plugin])
        sim = client.open(name, fields={field: declared})
        for step in range(steps):
            sim.put(step, field, 0, (0,), np.zeros(4, "float32"))
        sim.flush(60)

    for number in range(24):
        save(f"hung{number}", "hang in map", f"faulty{number % 2}", 10)
    for name in (f"sound{number}" for number in range(10)):
        time.sleep(1)
        save(name, "rho", "profile", 1)
        expect_soon(lambda: steps_of(pool, name), 4, "a step with a sound plug-in")
