"""Each option of `up` takes effect on a pool that is running."""

import errno
import os

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call, Shim
from support.build import BUILD
from support.layout import RunPattern
from support.processes import wait_until
from support.small_run import assert_published, open_run, save
from support.writing import noise, published


def test_a_plugin_folder_is_used_at_once_and_half_built_steps_go_on(pool):
    run = open_run(pool.file)
    save(run, 0, [0, 1])
    assert "Restarting 4 helpers" in pool.run("up", "--plugin-dir", BUILD / "plugins").stderr
    save(run, 0, [2, 3])
    assert_published(pool.store, [0])
    with tidepool.connect(pool.file) as client:
        field = tidepool.Field((4, 4, 4), "float32", 1, lossless=True, plugins=["profile"])
        client.open("plugged", fields={"u": field}).put(0, "u", 0, (0, 0, 0), np.ones((4, 4, 4), "float32"))
    assert published(pool, "plugged", 0).analysis["u"]["plugins"]["profile"]["status"] == "ok"

    pids = pool.helper_pids()
    pool.run("up", "--plugin-dir", BUILD / "plugins")
    assert pool.helper_pids() == pids


def test_an_idle_time_is_used_at_once(pool):
    pool.run("up", "--idle-time", 1)
    with tidepool.connect(pool.file) as client:
        client.open("jet", fields={"u": tidepool.Field((1,), "int8", 1)}).put(0, "u", 0, (0,), np.int8([7]))
    wait_until(lambda: not pool.status()["simulations"], 20, "the run to leave")


def test_a_higher_staging_limit_frees_ranks_that_wait_for_a_full_store(make_pool, tmp_path):
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    env = os.environ | shim.variables
    pool.run("up", "--helpers", 3, "--staging-limit", "4MiB", env=env)
    shim.set(Call.WRITE, RunPattern(pool.store, "jet", "0").steps, error=errno.ENOSPC)
    with tidepool.connect(pool.file) as client:
        run = client.open("jet", fields={"u": tidepool.Field((16 << 18,), "float32", 16, lossless=True)})
        for block in range(16):
            run.put(0, "u", block, (block << 18,), noise(1 << 18, seed=block))
        wait_until(lambda: "staging space" in (pool.status()["simulations"][0]["blocked_by"] or ""))
        pool.run("up", "--staging-limit", "1GiB", env=env)
        run.flush(timeout=30)
        shim.clear()
    assert published(pool, "jet", 0)["u"][:1 << 18].tolist() == noise(1 << 18).tolist()


@pytest.mark.parametrize("command", [["up", "--idle-time", 5], ["scale", 5]], ids=["up", "scale"])
def test_helpers_that_refuse_this_program_are_left_alone(pool, command):
    """Those of another release refuse it as those with another key do."""
    pids, key = sorted(pool.pids()), pool.settings()["key"]
    pool.file.write_text(pool.file.read_text().replace(key, key[::-1]))
    assert "Stop them with `tidepool down`" in pool.refusal(*command, timeout=30)
    assert sorted(pool.pids()) == pids
    pool.down()
    pool.up(3)
