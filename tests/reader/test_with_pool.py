"""Reading what a real pool publishes."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from support.build import run_tidepool
from support.layout import RunPaths

SHAPE = (8, 10, 12)
BOUND = 1e-3
FIELDS = {"rho": tidepool.Field(SHAPE, "float32", blocks=2, abs_error=BOUND, features_above=0.5,
                                pictures=True)}


def values(seed):
    return np.random.default_rng(seed).random(SHAPE, np.float32)


def send(sim, step, seed, blocks=(0, 1)):
    for block in blocks:
        sim.put(step, "rho", block, (4 * block, 0, 0), values(seed)[4 * block:4 * block + 4], time=step / 4)
    sim.flush(60)


@pytest.fixture
def client(shared_pool):
    with tidepool.connect(shared_pool.file) as connection:
        yield connection


def test_following_sees_every_step_and_ends_at_the_close(shared_pool, client):
    def watch():
        run = tidepool.results(shared_pool.file).wait("live", timeout=60)
        return list(run.follow(timeout=60))

    with ThreadPoolExecutor() as threads:
        watched = threads.submit(watch)
        sim = client.open("live", step_stride=10, fields=FIELDS)
        for step in (10, 0, 20, 30):
            send(sim, step, step)
        shared_pool.run("close", "live")
    assert [(step.number, step.time) for step in watched.result()] == [(0, 0), (10, 2.5), (20, 5), (30, 7.5)]
    for step in watched.result():
        assert_allclose(step["rho"], values(step.number), rtol=0, atol=BOUND)
        assert step.analysis["rho"]["max"] == values(step.number).max()
        assert step.analysis["rho"]["features"]["count"] > 0
        assert step["rho"].attachments["slice-z.png"].startswith(b"\x89PNG")


def test_a_job_dies_restarts_and_is_salvaged_and_deleted(shared_pool, client, tmp_path):
    results = tidepool.results(shared_pool.dir)
    first = client.open("job", run="first", fields=FIELDS)
    for step in range(3):
        send(first, step, step)
    send(first, 3, 3, blocks=[1])
    second = client.open("job", run="again", first_step=2, fields=FIELDS)
    send(second, 2, 102)
    results.run("job", "first").wait(2, timeout=60)
    results["job"].wait(2, timeout=60)
    rho = xarray.open_dataset(shared_pool.store / "job", engine="tidepool", timeline=True)["rho"]
    assert_allclose(rho, [values(0), values(1), values(102)], rtol=0, atol=BOUND)

    shared_pool.run("close", "job", "--run", "first")
    shared_pool.run("salvage", "job", tmp_path, "--run", "first")
    step, = json.loads((tmp_path / "index.json").read_text())["steps"]
    assert (step["step"], step["missing"]) == (3, [{"field": "rho", "block": 0}])
    assert_allclose(np.load(tmp_path / step["blocks"][0]["file"]), values(3)[4:], rtol=0, atol=BOUND)

    shared_pool.run("rm", "job", "--run", "first", "--all")
    assert results.timeline("job").sources() == {2: "again"}
    with pytest.raises(tidepool.Closed):
        send(client.open("job", run="first", fields=FIELDS), 4, 4)
    assert [run.run for run in results.runs("job")] == ["again"]


def test_a_run_goes_on_after_its_steps_are_deleted(shared_pool, client):
    sim = client.open("pruned", fields=FIELDS)
    run = tidepool.results(shared_pool.store)["pruned"]
    send(sim, 0, 0)
    send(sim, 1, 1, blocks=[0])
    run.wait(0, timeout=60)
    shared_pool.run("rm", "pruned", "--before", 99)
    send(sim, 1, 1, blocks=[1])
    assert_allclose(run.wait(0, timeout=60, skip_deleted=True)["rho"], values(1), rtol=0, atol=BOUND)
    assert run.steps() == [1]


def test_salvage_after_the_pool_has_stopped(pool, tmp_path):
    with tidepool.connect(pool.file) as client:
        lossless = {"rho": tidepool.Field(SHAPE, "float32", blocks=2, lossless=True)}
        send(client.open("cut", fields=lossless), 0, 0, blocks=[0])
    pool.down()
    run_tidepool("salvage", pool.store, "cut", tmp_path)
    step, = json.loads((tmp_path / "index.json").read_text())["steps"]
    assert (step["missing"], step["unconfirmed"]) == ([{"field": "rho", "block": 1}], [])
    assert_array_equal(np.load(tmp_path / "step-0/rho/block-0.npy"), values(0)[:4])


def test_salvage_fails_if_blocks_were_saved_after_the_snapshot(pool, tmp_path):
    def save_and_stop(step):
        with tidepool.connect(pool.file) as client:
            send(client.open("resumed", fields=FIELDS), step, step, blocks=[0])
        pool.down()

    save_and_stop(0)
    ledgers = RunPaths(pool.store, "resumed", "0").ledgers
    shutil.copytree(ledgers, tmp_path / "ledgers")
    pool.up()
    save_and_stop(1)
    shutil.rmtree(ledgers)  # As if the pool had been killed the second time.
    shutil.copytree(tmp_path / "ledgers", ledgers)

    done = run_tidepool("salvage", pool.store, "resumed", tmp_path / "out", check=False)
    assert done.returncode == 1 and "tidepool close" in done.stderr
    first, second = json.loads((tmp_path / "out/index.json").read_text())["steps"]
    assert len(first["blocks"]) == 1
    assert [[block["block"] for block in second[key]] for key in ("unconfirmed", "missing")] == [[0, 1], []]


def test_salvage_of_a_resumed_run_calls_no_saved_block_missing(pool, tmp_path):
    def save(block):
        with tidepool.connect(pool.file) as client:
            fields = {"rho": tidepool.Field((12, 10, 12), "float32", blocks=3, abs_error=BOUND)}
            send(client.open("resumed", fields=fields), 0, 0, blocks=[block])

    def salvage(folder):
        done = pool.run("salvage", "resumed", tmp_path / folder, check=False)
        step, = json.loads((tmp_path / folder / "index.json").read_text())["steps"]
        keys = "blocks", "missing", "unconfirmed"
        return done.returncode, *([block["block"] for block in step[key]] for key in keys)

    save(0)
    pool.down()
    pool.up()
    assert salvage("not-resumed") == (0, [0], [1, 2], [])
    save(1)  # Only helpers hold this one.
    assert salvage("resumed") == (1, [0], [], [1, 2])
    pool.down()
    assert salvage("stopped") == (0, [0, 1], [2], [])


def test_a_pool_with_no_run_is_empty_and_a_bare_mount_point_is_an_error(pool):
    assert list(tidepool.results(pool.store)) == [] and run_tidepool("ls", pool.dir).returncode == 0
    pool.down()
    pool.store.rename(pool.dir / "unmounted")
    pool.store.mkdir()
    for location in pool.store, pool.file:
        with pytest.raises(tidepool.Unavailable, match="is it mounted"):
            tidepool.results(location)
    with pytest.raises(tidepool.Unavailable, match="is it mounted"):
        xarray.open_dataset(pool.store / "jet", engine="tidepool")
    for command in ["ls"], ["verify", "--record", "unread"]:
        assert "is it mounted" in pool.refusal(*command)


def test_units_that_only_look_like_a_date_do_not_break_an_export(shared_pool, client, tmp_path):
    units = {"age": "s since ignition", "date": "days since 2000-01-01", "wait": "seconds"}
    sim = client.open("timed", fields={name: tidepool.Field((2,), "float64", 1, lossless=True, units=text)
                                       for name, text in units.items()})
    for name in units:
        sim.put(0, name, 0, (0,), np.array([1.0, 2.0]))
    sim.flush(60)
    shared_pool.run("close", "timed")
    shared_pool.run("export", "timed", "--zarr", tmp_path)
    exported = xarray.open_zarr(tmp_path)
    assert exported["age"].attrs == {"units": "s after ignition", "declared_units": "s since ignition"}
    plain, decoded = (xarray.open_dataset(shared_pool.store / "timed", engine="tidepool", **options)
                      for options in ({}, {"decode_times": True, "decode_timedelta": True}))
    assert {name: field.attrs["units"] for name, field in plain.items()} == units
    assert decoded["age"].attrs["units"] == units["age"] and decoded["wait"][0, 1] == np.timedelta64(2, "s")
    for dataset in exported, decoded:
        assert_array_equal(dataset["age"], [[1, 2]])
        assert dataset["date"][0, 0] == np.datetime64("2000-01-02")
