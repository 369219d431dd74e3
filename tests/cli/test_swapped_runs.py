"""Runs whose folders were copied, removed or archived are not taken for each other."""

import contextlib
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support.copying import copy_in_use
from support.layout import RunPaths
from support.processes import kill_and_wait, wait_until
from support.writing import save

FIELDS = {"u": tidepool.Field((2,), "int8", 2)}
NEVER_IDLE = (4, "--idle-time", 3600)


@pytest.fixture
def pool(make_pool):
    """Its runs leave it only at restart(), however slow the machine is."""
    return make_pool(*NEVER_IDLE)


def restart(pool):
    pool.down()
    pool.up(*NEVER_IDLE)


@contextlib.contextmanager
def job(pool, run):
    client = tidepool.connect(pool.file)
    try:
        yield client.open("jet", run, fields=FIELDS)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=5)


def send(sim, steps, blocks=(0, 1)):
    for step in steps:
        for block in blocks:
            save(sim, step, "u", block, (block,), np.int8([step]))


def wait_for_ledger(pool, published):
    """A manifest is visible a moment before the ledger hears of it."""
    wait_until(lambda: any(run.get("published") == published for run in pool.status()["simulations"]), 60)


def spin_up(pool, steps):
    with job(pool, "spin") as sim:
        send(sim, steps)
    restart(pool)


def copy_spin_up(pool):
    """The copy appears at once, so that no helper sees half of it."""
    copy_in_use(pool.store / "jet/spin", pool.dir / "copy").rename(pool.store / "jet/exp")


def happens(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def test_a_longer_copy_does_not_join_a_removed_one(pool, tmp_path):
    spin_up(pool, [0, 1])
    copy_spin_up(pool)
    spin_up(pool, [2])
    with job(pool, "exp") as sim:
        send(sim, [2, 3, 4, 5])
    wait_for_ledger(pool, published=6)
    (pool.store / "jet/exp").rename(tmp_path / "removed")
    copy_spin_up(pool)
    with contextlib.suppress(tidepool.Conflict):  # To refuse the copy is right too.
        with job(pool, "exp") as sim:
            send(sim, [3, 4, 5, 6])
        pool.run("close", "jet", "--run", "exp")
        steps = RunPaths(pool.store, "jet", "exp").published()
        assert steps == list(range(7)), f"all steps were saved, but the store has {steps}"


def test_a_removed_run_publishes_nothing_into_a_fresh_copy(pool, tmp_path):
    spin_up(pool, [0, 1])
    copy_spin_up(pool)
    with job(pool, "exp") as sim:
        send(sim, [2])
        wait_for_ledger(pool, published=3)
        # With the store away, the step is neither published nor refused for the removal.
        away = pool.store.rename(tmp_path / "away")
        send(sim, [3])
    (away / "jet/exp").rename(tmp_path / "removed")
    shutil.copytree(away / "jet/spin", away / "jet/exp")
    away.rename(pool.store)
    pool.down()  # Which publishes all that it can.
    copy = RunPaths(pool.store, "jet", "exp")
    assert not any(copy.home.rglob(f"{3:012}")), "the copy has got files of step 3"
    shutil.rmtree(pool.store / "jet/exp")
    (tmp_path / "removed").rename(pool.store / "jet/exp")
    pool.up(*NEVER_IDLE).run("close", "jet", "--run", "exp")
    assert list(tidepool.results(pool.file).run("jet", "exp")[3]["u"][:]) == [3, 3]


def test_close_spares_an_archived_namesake_while_the_store_is_down(pool, tmp_path):
    home = pool.store / "jet/r"
    for archive in "first", "second":
        with job(pool, "r") as sim:
            send(sim, [0], [0])
        home.rename(tmp_path / archive)
    (tmp_path / "first").rename(home)
    away = pool.store.rename(tmp_path / "away")
    with ThreadPoolExecutor() as threads:
        threads.submit(pool.run, "close", "jet", "--run", "r", check=False)
        happens(lambda: any(run["closed"] for run in pool.status()["simulations"]))
        away.rename(pool.store)
    home.rename(tmp_path / "first")
    (tmp_path / "second").rename(home)
    with job(pool, "r") as sim:
        send(sim, [0], [1])
    assert list(tidepool.results(pool.file).run("jet", "r").wait(0, timeout=60)["u"][:]) == [0, 0]


@pytest.mark.parametrize("killed", ["while the run is open", "after it has left"])
def test_a_helper_that_knows_an_abandoned_attempt_leaves_a_restored_run_alone(make_pool, tmp_path, killed):
    pool = make_pool(4, "--idle-time", 2)
    home = pool.store / "jet/r"

    def let_leave():
        wait_until(lambda: not json.loads(pool.run("status", "--brief", "--json").stdout)["simulations"], 60)

    with job(pool, "r") as sim:
        send(sim, [0])
    let_leave()
    copy_in_use(home, tmp_path / "backup")
    with job(pool, "r") as sim:
        send(sim, [1])
        member = pool.helper_pids()[wait_until(lambda: send(sim, [2], [0]) or pool.ledger("jet"))[0]]
        send(sim, [2])
    if killed == "after it has left":
        let_leave()
    kill_and_wait([member])
    let_leave()
    shutil.rmtree(home)
    (tmp_path / "backup").rename(home)
    pool.run("restore", "jet", "--run", "r")
    with job(pool, "r") as sim:
        send(sim, [1], [0])
        send(sim, [2])
        pool.up()
        time.sleep(1)
        send(sim, [1], [1])
    assert list(tidepool.results(pool.file).run("jet", "r").wait(2, timeout=30)["u"][:]) == [2, 2]
    pool.down()
