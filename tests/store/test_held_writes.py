"""A write is on its way for so long that the run changes meanwhile."""

import os
import signal
import threading
import time

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.build import run_tidepool
from support.layout import RunPaths, is_manifest
from support.processes import wait_until


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        yield server


def hold_first_manifest(bucket, rivals_too=False):
    """Returns its key, in a list, and a function that lets the write land and gives the file."""
    held, landed, released = [], [], threading.Event()

    def between(key):
        if (rivals_too or not held) and is_manifest(key):
            held.append(key)
            bucket.lock.wait_for(released.is_set, 60)
            landed.append(key)

    def release():
        with bucket.lock:
            released.set()
            bucket.lock.notify_all()
        wait_until(lambda: landed, what="the write to land")
        with bucket.lock:  # The server writes before it lets go of this.
            return bucket.objects.get(held[0])

    bucket.between = between
    return held, release


def save(pool, blocks, value, run="r"):
    sim = tidepool.connect(pool.file).open("jet", run=run, fields={"u": tidepool.Field((2,), "int8", 2)})
    for step, block in blocks:
        sim.put(step, "u", block, (block,), np.int8([value]))
    sim.flush(60)


def test_a_manifest_that_is_on_its_way_in_an_adoption_replaces_no_block(bucket, make_pool):
    held, release = hold_first_manifest(bucket, rivals_too=True)
    first, second = (make_pool(3, "--store", bucket.location) for _ in range(2))
    save(first, [(0, 0), (0, 1)], 1)
    wait_until(lambda: held, what="the manifest")
    for pid in first.pids():
        os.kill(pid, signal.SIGSTOP)
    bucket.between = lambda key: None  # Those that are held stay so.
    assert "first step 0" in second.run("adopt", "jet").stdout
    save(second, [(0, 0), (0, 1)], 2, "r-adopted")
    release()
    first.kill()
    results = tidepool.results(bucket.location)
    assert list(results.run("jet", "r")[0]["u"][...]) == [1, 1]
    assert list(results.run("jet", "r-adopted").wait(0, timeout=30)["u"][...]) == [2, 2]


def test_a_slipping_write_does_not_bring_back_a_deleted_manifest(bucket, make_pool):
    held, release = hold_first_manifest(bucket)
    pool = make_pool(3, "--store", bucket.location)
    save(pool, [(step, block) for step in (0, 1) for block in (0, 1)], 1)
    wait_until(lambda: sum(is_manifest(key) for key in list(bucket.objects)) == 2, what="two steps")
    run_tidepool("rm", bucket.location, "jet", "--before", 1)
    assert bucket.objects[held[0]] == b""
    assert release(), "no store can stop the write, so it must not count"
    run = tidepool.results(bucket.location)["jet"]
    assert run.steps() == [1] and run.wait(0, timeout=0, skip_deleted=True).number == 1
    with pytest.raises(KeyError, match="deleted"):
        run[0]
    save(pool, [(0, 0), (2, 0), (2, 1)], 1)
    run.wait(2, timeout=30)
    assert run.steps() == [1, 2]
    run_tidepool("rm", bucket.location, "jet", "--before", 1)
    assert bucket.objects[held[0]] == b""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nobody is left who knows of it")
def test_a_pack_that_lands_after_its_pool_has_gone_is_removed(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    save(pool, [(0, 0), (0, 1)], 1)
    tidepool.results(bucket.location)["jet"].wait(0, timeout=30)
    pool.down()
    key, pack = next((key, body) for key, body in bucket.objects.items() if key.endswith(".pack"))
    late = key.replace(".pack", "0.pack")
    bucket.objects[late] = pack  # The server has held a second holder's write back.
    pool.up(3)
    pool.run("close", "jet")
    assert list(tidepool.results(bucket.location)["jet"][0]["u"][...]) == [1, 1]
    if late in bucket.objects:
        pytest.fail("the pack stays")


def test_a_pack_that_lands_after_its_run_is_deleted_is_removed(bucket, make_pool):
    held, released = [], threading.Event()

    def hold_first_pack(key):
        if key.endswith(".pack") and not held:
            held.append(key)
            released.wait(60)
        return False

    bucket.refuses = hold_first_pack
    pool = make_pool(3, "--store", bucket.location)
    save(pool, [(0, 0)], 1)
    pool.run("close", "jet")
    run_tidepool("rm", bucket.location, "jet", "--all")
    released.set()
    wait_until(lambda: held[0] in dict(bucket.written), what="the pack to land")
    wait_until(lambda: not any("/steps/" in key for key in list(bucket.objects)), 10, "the pack to go")


def test_a_pack_that_lands_just_before_its_run_is_marked_as_deleted_is_removed(bucket, make_pool):
    def land_first(key):
        if key == str(run.deleted):
            bucket.objects[str(run.step(0) / "late.pack")] = b"Its writer has found no mark."
        return False

    pool = make_pool(3, "--store", bucket.location)
    save(pool, [(0, 0)], 1)
    pool.run("close", "jet")
    run = RunPaths(bucket, "jet", "r")
    bucket.refuses = land_first
    run_tidepool("rm", bucket.location, "jet", "--all")
    assert not any("/steps/" in key for key in list(bucket.objects))


def test_a_run_that_is_moved_in_a_bucket_while_a_step_is_published_leaves_no_manifest(bucket, make_pool):
    held, release = hold_first_manifest(bucket)
    pool = make_pool(3, "--store", bucket.location)
    save(pool, [(0, 0), (0, 1)], 1)
    wait_until(lambda: held, what="the manifest")
    with bucket.lock:
        for key in [key for key in bucket.objects if key.startswith("jet/r/")]:
            bucket.objects[key.replace("jet/", "archive/")] = bucket.objects.pop(key)
    release()
    time.sleep(3)
    is_left = held[0] in bucket.objects
    pool.kill()
    if is_left:
        pytest.fail("the manifest is outside the archive")
