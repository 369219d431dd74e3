"""Windows in a store that ballast has filled."""

import shutil

import pytest

from faults.test_space import small_disk
from support.layout import RunPaths
from support.processes import wait_until
from support.sized_runs import MIB, random_words, steps_of
from support.writing import published


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", 64 * MIB)


def test_a_window_takes_the_room_of_the_ballast_unless_a_run_relies_on_it(disk, make_pool, connect):
    pool = make_pool(3, "--store", disk / "store")
    pool.store = disk / "store"
    client = connect(pool.file)
    client.open("other", "0", writer=0, writers=1)
    ahead, ballast = RunPaths(pool.store, "other", "0").step(2), pool.store / ".ballast/steps-0"
    ahead.mkdir(parents=True)
    sim = client.open("sea", writer=0, writers=1)
    with sim.step(0) as step:
        step.put("u", random_words(4 * MIB).astype("float32"), lossless=True, max_over=24)
    published(pool, "sea", 0)
    ballast.write_bytes(bytes(shutil.disk_usage(disk).free - MIB))
    sim.finish(0, 60)
    wait_until(lambda: "must wait" in pool.run("status", check=False).stdout, 60, "the window to lack room")
    assert ballast.exists()
    ahead.rmdir()
    wait_until(lambda: steps_of(pool, "sea.over24"), 40, "the window, before the pool is idle")
