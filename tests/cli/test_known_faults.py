"""Known faults of archived runs, and of helpers that should come back."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

import numpy as np
import pytest

import tidepool
from faults.test_space import small_disk
from support.build import TIDEPOOL
from support.cluster import SEEDS, Cluster
from support.processes import wait_until


class Shown(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


def expect(condition, seconds, otherwise):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Shown(otherwise)
        time.sleep(0.2)


def brief(pool):
    return json.loads(pool.run("status", "--json", "--brief").stdout)


def leave_half_a_step(pool):
    with contextlib.suppress(tidepool.Error), tidepool.connect(str(pool.file)) as client:
        run = client.open("jet", run="r", fields={"u": tidepool.Field((2,), "int8", 2)})
        for step, block in (0, 0), (0, 1), (1, 0):
            run.put(step, "u", block, (block,), np.int8([7]))
        run.flush(timeout=60)
    tidepool.results(str(pool.store))["jet"].wait(0, timeout=30)


def test_a_run_that_is_archived_before_it_is_idle_is_listed_once_it_is_back(make_pool, tmp_path):
    pool = make_pool(3, "--idle-time", 4)
    leave_half_a_step(pool)
    (pool.store / "jet/r").rename(tmp_path / "archived")
    wait_until(lambda: not brief(pool)["simulations"], 60, "the run to leave")
    shutil.copytree(tmp_path / "archived", pool.store / "jet/r", dirs_exist_ok=True)
    expect(lambda: pool.status()["simulations"], 3, "its unpublished block is not shown")


def test_a_pool_that_follows_its_load_restarts_a_helper_though_another_has_joined(make_pool, tmp_path):
    def active():
        return {one["id"]: one["pid"] for one in brief(pool)["helpers"] if one["state"] == "active"}

    pool = make_pool(0)
    pool.run("up", "--min", 4, "--max", 8)
    with subprocess.Popen([TIDEPOOL, "helper", pool.file, "--dir", tmp_path / "x", "--id", "x"]) as joined:
        try:
            wait_until(lambda: len(active()) == 5, what="the helper to join")
            dead = active()["h0002"]
            os.kill(dead, signal.SIGKILL)
            expect(lambda: active().get("h0002", dead) != dead, 25, "it is not restarted")
        finally:
            joined.kill()


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", "1m")


def test_a_helper_joins_though_the_store_has_room_for_just_one_file(disk, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site", store=disk / "store")) as pool:
        pool.start(*SEEDS, "a")
        time.sleep(2)  # So that their checks have ended.
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 4096))
        pool.signal(signal.SIGKILL, "a")
        pool.processes["a"].wait()
        pool.spawn("a")
        expect(lambda: pool.serves("a"), 10, "it does not join")
