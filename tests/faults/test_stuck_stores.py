"""A store is full of a dead run, and the operator does as the manual says."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

import tidepool
from faults.test_space import BLOCKS, await_full_store, leaving_gaps, open_noise, save_step, small_disk
from support.build import TIDEPOOL


def expect(condition, seconds, otherwise):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() <= deadline, otherwise
        time.sleep(0.1)


@pytest.fixture
def store(tmp_path):
    """With room for 20 MiB. Ask for it before the pool, which must be gone first."""
    for disk in small_disk(tmp_path / "small", "20m"):
        yield disk / "store"


@contextlib.contextmanager
def running(*words):
    with subprocess.Popen([TIDEPOOL, *words]) as command:
        try:
            yield command
        finally:
            command.kill()


def entry(pool, name):
    return next((run for run in pool.status()["simulations"] if run["name"] == name), {})


def die_with_a_gap(pool):
    with leaving_gaps(pool) as client:
        run = open_noise(client, "dead")
        for step in range(20):
            save_step(run, step, BLOCKS if step else BLOCKS - 1)
    await_full_store(pool)


def await_idleness(pool):
    """It cannot be parked, since the store does not take its blocks. Its members keep trying."""
    expect(lambda: "the ledger of dead/0 waits" in pool.log_tails(1000), 30, "the dead run does not go idle")


def test_an_idle_run_is_closed_though_the_store_takes_no_write(store, make_pool):
    pool = make_pool(4, "--store", store, "--idle-time", 3)
    die_with_a_gap(pool)
    await_idleness(pool)
    for attempt in range(20):  # Writes that fail give their room back.
        with contextlib.suppress(OSError), open(store.parent / f"other{attempt}", "wb", 0) as other:
            while True:
                other.write(bytes(4096))
        time.sleep(0.1)
    with running("close", pool.dir, "dead"):
        expect(lambda: entry(pool, "dead").get("closed"), 5, "it stays open, so `rm --all` refuses it")


def test_freed_room_does_not_go_to_an_idle_run_with_a_gap(store, make_pool):
    steps = 20
    pool = make_pool(3, "--store", store, "--idle-time", 3)
    with leaving_gaps(pool) as client:
        sound = open_noise(client)
        results = tidepool.results(str(store))["large"]
        with leaving_gaps(pool) as dying:
            dead = open_noise(dying, "dead")
            for step in range(steps):
                save_step(sound, step)
                save_step(dead, step, BLOCKS if step else BLOCKS - 1)
                if step < 2:
                    results.wait(step, timeout=60)
        await_full_store(pool)
        await_idleness(pool)
        while (last := max(results.steps())) < steps - 1:
            pool.run("rm", "large", "--before", last + 1)
            expect(results.steps, 10, f"nothing is left to delete, and no step follows {last}")
            time.sleep(1)  # So that the store fills again.


def test_a_run_whose_close_waits_is_deleted_though_a_helper_has_crashed(store, make_pool):
    pool = make_pool(5, "--store", store)
    die_with_a_gap(pool)
    os.kill(pool.status()["helpers"][0]["pid"], signal.SIGKILL)
    time.sleep(5)
    with running("close", pool.dir, "dead"):
        expect(lambda: entry(pool, "dead").get("closed"), 30, "the run stays open")
        with running("rm", pool.dir, "dead", "--all") as removal:
            expect(lambda: removal.poll() == 0, 12, "`rm --all` does not succeed")
