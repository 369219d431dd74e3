"""The ballast that keeps room for a run's next step: when it is there, and in stores of every kind."""

import errno
import itertools
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from faults.test_space import (BLOCK, BLOCKS, MIB, fill, leaving_gaps, open_noise,
                               save_step, send, small_disk, step_ballast)
from support.bucket import serve_bucket
from support.layout import RunPaths
from support.processes import wait_until


@pytest.fixture
def disk(tmp_path):
    """With room for 20 MiB. Ask for it before the pool, which must be gone first."""
    yield from small_disk(tmp_path / "small", "20m")


def publish_after_a_gap(pool, store, steps):
    """Later steps fill the store before step 0 comes. Each is deleted once it is published."""
    with leaving_gaps(pool) as client:
        run = open_noise(client)
        for step in range(1, steps):
            save_step(run, step)
        wait_until(lambda: "The store is full" in pool.run("status").stdout, what="the alert")
        save_step(run, 0)
        results = tidepool.results(store)["large"]
        for step in range(steps):
            assert np.array_equal(results.wait(step, timeout=30)["f"][:32], BLOCK)
            pool.run("rm", "large", "--before", step + 1)


def test_a_late_step_fits_in_a_bucket_with_a_quota(monkeypatch, make_pool):
    with serve_bucket(monkeypatch) as bucket:
        bucket.quota = 16 * MIB
        pool = make_pool(3, "--store", bucket.location)
        publish_after_a_gap(pool, bucket.location, 10)
        pool.down()


def test_a_late_step_fits_though_every_shard_is_full(disk, make_pool):
    store = f"shards://{disk / 'one'}|{disk / 'other'}"
    publish_after_a_gap(make_pool(4, "--store", store), store, 14)


@pytest.mark.parametrize("kind", ["folders", "buckets"])
def test_steps_behind_a_late_one_pass_a_full_shard_by(disk, make_pool, monkeypatch, tmp_path, kind):
    def packed_bytes(bucket):
        in_bucket = sum(len(body) for key, body in dict(bucket.objects).items() if key.endswith(".pack"))
        return in_bucket + sum(file.stat().st_size for file in tmp_path.glob("wide/**/*.pack"))

    with serve_bucket(monkeypatch) as wide, serve_bucket(monkeypatch) as narrow:
        folders, buckets = f"{tmp_path / 'wide'}|{disk / 'store'}", f"{wide.location}|{narrow.location}"
        store = "shards://" + (folders if kind == "folders" else buckets)
        pool = make_pool(4, "--store", store)
        with leaving_gaps(pool) as client:
            run = open_noise(client)
            narrow.full = True
            fill(disk / "other")
            for step in range(1, 6):
                save_step(run, step)
            wait_until(lambda: packed_bytes(wide) >= 5 * BLOCKS * BLOCK.nbytes * 0.8, what="the packs")
            assert not list((tmp_path / "wide").glob(".ballast/steps-*"))  # A folder tells its room.
            save_step(run, 0)
            assert np.array_equal(tidepool.results(store)["large"].wait(5, timeout=30)["f"][:32], BLOCK)
        pool.down()


@pytest.mark.parametrize("rest", ["free", "taken"])
def test_a_late_step_gets_in_though_later_ones_have_filled_the_disk_of_the_store_and_the_helpers(
        disk, make_pool, rest):
    """What they leave of the disk may happen to hold a block, unless a neighbour takes it."""
    pool = make_pool(0)
    pool.dir.mkdir()
    (pool.dir / "helpers").symlink_to(disk)
    pool.up(3, "--store", disk / "store")
    with leaving_gaps(pool) as client:
        run = open_noise(client)
        for step, block in itertools.product(range(1, 100), range(BLOCKS)):
            deadline = time.monotonic() + 5  # Room comes back as records are stored.
            while not (saved := send(run, step, block)) and time.monotonic() < deadline:
                pass
            if not saved:
                break
        assert 2 < step < 99
        if rest == "taken":
            fill(disk / "other")
        for block in range(BLOCKS):
            wait_until(lambda: send(run, 0, block), what="room for the late block")
        assert np.array_equal(tidepool.results(str(disk / "store"))["large"].wait(0, timeout=30)["f"][:32],
                              BLOCK)


def test_a_run_that_was_parked_before_the_store_filled_is_closed_and_deleted(disk, make_pool):
    pool = make_pool(3, "--store", disk / "store")
    with leaving_gaps(pool) as client:
        run = open_noise(client)
        save_step(run, 0)
        save_step(run, 1, BLOCKS - 1)
    pool.down()
    paths = RunPaths(disk / "store", "large", "0")
    for number, command in enumerate([["up"], ["close", "large"], ["rm", "large", "--all"]]):
        fill(disk / f"other{number}")
        assert "no write" not in pool.run(*command).stderr
    assert not paths.step_files() and paths.deleted.exists()


def test_a_run_that_moves_needs_none_and_one_that_has_ended_leaves_none(make_pool):
    pool = make_pool(3)
    with tidepool.connect(str(pool.file)) as client:
        run = open_noise(client)
        results = tidepool.results(str(pool.store))["large"]
        for step in 1, 0, 2:
            save_step(run, step)
        results.wait(2, timeout=30)
        assert step_ballast(pool.store) == 0
        save_step(run, 6)
        wait_until(lambda: any(RunPaths(pool.store, "large").step(6).glob("*.pack")), what="a pack ahead")
        assert step_ballast(pool.store) > 0
        for step in 3, 4, 5:
            save_step(run, step)
    pool.run("close", "large")
    wait_until(lambda: step_ballast(pool.store) == 0, what="the ballast to go")


def test_a_store_that_is_smaller_than_a_raw_step_takes_the_steps_behind_a_gap(disk, make_pool):
    pool = make_pool(3, "--store", disk / "store")
    smooth = np.zeros((128, 256, 256), "float32")  # 32 MiB.
    with leaving_gaps(pool) as client:
        run = client.open("smooth", fields={"f": tidepool.Field(smooth.shape, "float32", 1, lossless=True)})
        for step in range(1, 6):
            run.put(step, "f", block=0, start=(0, 0, 0), data=smooth)
        run.flush(timeout=60)
    pool.run("close", "smooth")
    assert len(list(RunPaths(disk / "store", "smooth", "0").steps.iterdir())) == 5


def test_the_filler_of_an_earlier_release_gives_its_room_to_its_step(disk, make_pool):
    pool = make_pool(3, "--store", disk / "store")
    with leaving_gaps(pool) as client:
        run = open_noise(client)
        folder = RunPaths(disk / "store", "large", "0").step(0)
        folder.mkdir(parents=True)
        fill(folder / "0.reserve")
        save_step(run, 0, BLOCKS)
        tidepool.results(str(disk / "store"))["large"].wait(0, timeout=30)
    assert not list(folder.glob("*.reserve"))


BAD_MOUNTS = {"full": (Call.WRITE, {"error": errno.ENOSPC}),
              "slow": (Call.SYNC, {"delay_s": 3}),
              "hung": (Call.ANY_FILE, {"delay_s": 600})}


@pytest.mark.parametrize("mount", BAD_MOUNTS)
def test_steps_behind_a_gap_are_stored_though_the_oldest_helper_has_a_bad_mount(make_site, mount):
    site = make_site(5, options=["--staging-limit", "32MiB"])
    calls, fault = BAD_MOUNTS[mount]
    with leaving_gaps(site) as client:
        run = open_noise(client)
        site.running()[0].shim.set(calls, site.store, **fault)
        for step in range(1, 61):  # Their copies are one and a half times all staging space.
            time.sleep(0.3)
            for block in range(BLOCKS):
                began = time.monotonic()
                while not send(run, step, block):
                    assert time.monotonic() - began < 2, f"step {step}: {tidepool.last_error()}"
        site.mend_files()
