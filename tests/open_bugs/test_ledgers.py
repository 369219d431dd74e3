"""Runs that cannot come to their end."""

import shutil

from open_bugs.expecting import expect, open_bug
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


@open_bug("the only record that its ledger was parked is gone")
def test_a_run_that_returns_without_what_was_put_aside_keeps_no_helper(pool, tmp_path):
    save(open_run(pool.file, run="r"), 0)
    assert_published(pool.store, [0])
    (pool.store / "jet/r").rename(tmp_path / "archive")
    pool.down()
    shutil.rmtree(pool.store / ".removed")
    pool.up(3, "--idle-time", 1)
    wait_until(lambda: not pool.status()["simulations"] and any(pool.store.glob(".removed/*/*/*/epochs/0*")),
               what="the run to leave the pool")
    shutil.rmtree(pool.store / ".removed")
    (tmp_path / "archive").rename(pool.store / "jet/r")
    sim = open_run(pool.file, run="r")
    expect(pool.run("down", "--timeout", 5, check=False).returncode == 0, f"helpers cannot leave {sim}")
