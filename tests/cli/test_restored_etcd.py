"""etcd goes back to a backup. The store says what is published and closed, and where each ledger has gone."""

import os
import shutil
import signal

import pytest

import tidepool
from support.small_run import assert_published, open_run, save


def back_up(pool, folder):
    """Returns a function that ends the pool's processes, restores etcd and starts the pool."""
    pids = pool.status()["etcd_pids"]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    shutil.copytree(pool.dir / "etcd", folder, ignore=shutil.ignore_patterns("*:1", "*.tmp"))
    for pid in pids:
        os.kill(pid, signal.SIGCONT)

    def restore():
        pool.kill()
        shutil.rmtree(pool.dir / "etcd")
        shutil.move(folder, pool.dir / "etcd")
        pool.up(4)

    return restore


def move_every_ledger(pool):
    pool.kill()
    pool.up(4)


@pytest.mark.parametrize("ending", ["killed", "stopped"])
def test_a_run_goes_on_with_every_saved_block(pool, tmp_path, ending):
    save(open_run(pool.file), 0)
    restore = back_up(pool, tmp_path / "backup")
    move_every_ledger(pool)
    run = open_run(pool.file)
    save(run, 1)
    save(run, 2, [0, 1])
    assert_published(pool.store, [0, 1])
    if ending == "stopped":
        pool.down()
    restore()
    run = open_run(pool.file)
    save(run, 2, [2, 3])
    save(run, 3)
    assert_published(pool.store, [0, 1, 2, 3])


@pytest.mark.parametrize("in_backup", ["live", "parked"])
def test_a_closed_run_stays_closed(pool, tmp_path, in_backup):
    save(open_run(pool.file), 0)
    if in_backup == "parked":
        pool.down()
        pool.up(4)
    restore = back_up(pool, tmp_path / "backup")
    pool.run("close", "jet")
    restore()
    with pytest.raises(tidepool.Closed):
        save(open_run(pool.file), 1)
    assert [run["closed"] for run in pool.status()["simulations"]] == [True]
