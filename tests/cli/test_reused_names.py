"""A run's name passes on, or its folder is away for a while. What was meant for one run never reaches
another."""

import contextlib
import pickle
import time

import numpy as np
import pytest
import xarray

import tidepool
from support import by_hand
from support.bucket import serve_bucket
from support.copying import copy_in_use
from support.layout import RunPaths
from support.writing import save

FIELDS = {"u": tidepool.Field((2,), "int8", 2)}


def send(sim, step, value, blocks=(0, 1)):
    for block in blocks:
        save(sim, step, "u", block, (block,), np.int8([value]))


@contextlib.contextmanager
def job(pool, name, run="r"):
    client = tidepool.connect(pool.file)
    try:
        yield client.open(name, run, fields=FIELDS)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=5)


def stored(pool, name, run="r"):
    return tidepool.results(pool.file).run(name, run)


def published(pool, name, step):
    return stored(pool, name).wait(step, timeout=60)


def test_every_job_of_a_removed_name_gets_a_new_run(shared_pool, tmp_path):
    for value in range(4):
        with job(shared_pool, "again") as sim:
            send(sim, 0, value)
        assert list(published(shared_pool, "again", 0)["u"][:]) == [value] * 2
        (shared_pool.store / "again/r").rename(tmp_path / str(value))


def test_a_slow_store_is_not_taken_to_have_the_run(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        with job(pool, "jet") as sim:
            send(sim, 0, 1)
        published(pool, "jet", 0)
        first = RunPaths(bucket, "jet", "r")
        with bucket.lock:
            bucket.objects = {key: body for key, body in bucket.objects.items() if "jet/r/" not in key}
        mended = time.monotonic() + 2

        def strike(key):
            if key.endswith("/declaration") and time.monotonic() < mended:
                time.sleep(0.6)

        bucket.refusal_of_read = strike
        with job(pool, "jet") as sim:
            send(sim, 0, 2)
            sim.finish(0)
        assert list(published(pool, "jet", 0)["u"][:]) == [2, 2]
        assert stored(pool, "jet").state() == "finished"
        assert str(first.manifest(0)) not in bucket.objects
        pool.kill()


def test_a_job_whose_run_is_removed_in_an_outage_is_told_and_its_blocks_go_aside(pool, tmp_path):
    with pytest.raises(tidepool.Closed, match="removed from the store"), job(pool, "jet") as sim:
        send(sim, 0, 1)
        run = RunPaths(pool.store, "jet", "r")
        home = run.home.relative_to(pool.store)
        (pool.store.rename(tmp_path / "unmounted") / home).rename(tmp_path / "archive")
        send(sim, 1, 2)
        (tmp_path / "unmounted").rename(pool.store)
        sim.finish(1)
    pool.down()
    assert any(run.set_aside(run.step(1)).glob("*.pack"))


def test_a_close_while_the_folder_is_away_is_completed_once_it_is_back(shared_pool, tmp_path):
    pool, folder = shared_pool, shared_pool.store / "away/r"
    with job(pool, "away") as sim:
        send(sim, 0, 1, [0])
        run = RunPaths(pool.store, "away", "r")
        folder.rename(tmp_path / "archive")
        send(sim, 0, 1, [1])
    pool.run("close", "away", "--run", "r")
    assert any(run.set_aside(run.steps).glob("*/*.pack"))
    (tmp_path / "archive").rename(folder)
    with pytest.raises(tidepool.Closed), job(pool, "away"):
        pass
    pool.run("close", "away", "--run", "r")
    assert (stored(pool, "away").state(), stored(pool, "away").steps()) == ("closed", [0])


def test_a_running_job_hears_of_the_removal_and_goes_on_after_the_return(shared_pool, tmp_path):
    pool, folder = shared_pool, shared_pool.store / "heard/r"
    client = tidepool.connect(pool.file)
    sim = client.open("heard", "r", fields=FIELDS)
    folder.rename(tmp_path / "archive")
    with pytest.raises(tidepool.Closed):
        for step in range(100):
            for block in 0, 1:
                sim.put(step, "u", block, (block,), np.int8([1]))
            sim.flush()
            time.sleep(0.2)
    (tmp_path / "archive").rename(folder)
    sim = client.open("heard", "r", fields=FIELDS)
    send(sim, step, 1)
    sim.finish(step)
    assert stored(pool, "heard").steps() == list(range(step + 1))


def test_close_ends_the_run_that_is_in_the_store(shared_pool, tmp_path):
    pool, folder = shared_pool, shared_pool.store / "two/r"
    for archive in "first", "second":
        with job(pool, "two") as sim:
            send(sim, 0, 1)
        folder.rename(tmp_path / archive)
    (tmp_path / "first").rename(folder)
    pool.run("close", "two", "--run", "r")
    assert stored(pool, "two").state() == "closed"


def test_a_run_that_is_moved_before_it_is_marked_finished_leaves_no_mark(shared_pool, tmp_path):
    pool, folder = shared_pool, shared_pool.store / "marked/r"
    with job(pool, "marked") as quick, job(pool, "marked") as slow:
        send(quick, 0, 1, [0])
        quick.finish(0)
        send(slow, 0, 1, [1])
        published(pool, "marked", 0)
        folder.rename(tmp_path / "archive")
        time.sleep(3)
        assert not folder.exists()


def test_a_run_can_be_renamed_as_soon_as_it_is_finished(shared_pool):
    for number in range(5):
        with job(shared_pool, "quick") as sim:
            send(sim, 0, 1)
            sim.finish(0)
            (shared_pool.store / "quick/r").rename(shared_pool.store / f"quick/{number}")
        assert stored(shared_pool, "quick", str(number)).state() == "finished"


def test_readers_of_a_removed_run_get_nothing_of_the_next(shared_pool, tmp_path):
    def write(value):
        with job(shared_pool, "read") as sim:
            send(sim, 0, value)
            sim.finish(0)

    write(1)
    run = stored(shared_pool, "read")
    pickled = pickle.dumps(run)
    dataset = xarray.open_dataset(shared_pool.store / "read", engine="tidepool")
    (shared_pool.store / "read/r").rename(tmp_path / "archive")
    write(2)
    for read in lambda: run[0], run.steps, lambda: pickle.loads(pickled)[0], lambda: dataset["u"].values:
        with pytest.raises(tidepool.Closed, match="removed from the store"):
            read()


def test_an_earlier_copy_is_not_taken_for_the_run_that_went_on_from_it(pool):
    with job(pool, "jet", "spin") as sim:
        send(sim, 0, 1)
    pool.down()
    pool.up()
    copy_in_use(pool.store / "jet/spin", pool.store / "jet/r")
    with job(pool, "jet") as sim:
        send(sim, 1, 1)
    by_hand.remove(pool.store / "jet/r")
    copy_in_use(pool.store / "jet/spin", pool.store / "jet/r")
    for _ in "while the pool has the run", "afterwards":
        with pytest.raises(tidepool.Conflict, match="earlier copy"), job(pool, "jet"):
            pass
        pool.down()
        pool.up()
    (pool.store / "jet/r").rename(pool.store / "jet/other")
    with job(pool, "jet", "other") as sim:
        send(sim, 1, 2)
    assert list(stored(pool, "jet", "other")[1]["u"][:]) == [2, 2]
