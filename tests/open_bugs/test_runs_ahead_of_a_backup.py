"""A whole store is put back from a backup, and the pool remembers more of a run than that has."""

import shutil

import pytest

import tidepool
from open_bugs.expecting import expect, open_bug
from support.processes import wait_until
from support.sized_runs import steps_of, write_step
from support.small_run import assert_published, open_run, save


def write(pool, sim, number):
    write_step(sim, number)
    wait_until(lambda: number in steps_of(pool), what="the step")


@open_bug("the replaced run is looked for in a ledger that the backup lacks")
def test_a_run_that_is_restored_into_an_older_store_leaves_no_alert(make_pool, connect, tmp_path):
    pool = make_pool()
    write(pool, connect(pool.file).open("jet", "r", writer=0, writers=1), 0)
    pool.down()
    shutil.copytree(pool.store, tmp_path / "backup")
    write(pool.up(), connect(pool.file).open("jet", "r", writer=0, writers=1), 1)
    pool.down()
    shutil.rmtree(pool.store)
    shutil.copytree(tmp_path / "backup", pool.store)
    pool.up().run("restore", "jet", "--from", tmp_path / "backup/jet/r")
    alerts = pool.status()["alerts"]
    expect(not any("its ledger cannot be read" in alert for alert in alerts), str(alerts))


def back_up_after_step_0(pool, backup):
    save(open_run(pool.file, run="r"), 0)
    assert_published(pool.store, [0])
    pool.down()
    shutil.copytree(pool.store, backup)
    run = open_run(pool.up().file, run="r")
    save(run, 1)
    save(run, 2)
    assert_published(pool.store, [0, 1, 2])
    return run


def put_back(pool, backup):
    pool.store.rename(backup.with_name("damaged"))
    backup.rename(pool.store)


def is_saved(run, step):
    try:
        save(run, step)
    except tidepool.Conflict:
        return False
    return True


@open_bug("the ledger's members answer from the digests that they remember")
def test_a_step_that_a_restored_store_lacks_is_not_answered_saved(make_pool, tmp_path):
    pool = make_pool()
    run = back_up_after_step_0(pool, tmp_path / "backup")
    put_back(pool, tmp_path / "backup")
    pool.run("take-over")
    # On a busy machine the members may once be too late with what they remember.
    was_saved = any(is_saved(run, 1) for _ in range(5))
    pool.kill()
    expect(not was_saved or 1 in steps_of(pool), "step 1 was answered SAVED, and the store lacks it")


def test_a_stopped_pool_asks_for_a_restore_of_a_run_that_is_ahead_of_its_store(make_pool, tmp_path):
    pool = make_pool()
    back_up_after_step_0(pool, tmp_path / "backup")
    pool.down()
    put_back(pool, tmp_path / "backup")
    with pytest.raises(tidepool.Conflict, match="tidepool restore"):
        save(open_run(pool.up().file, run="r"), 1)
