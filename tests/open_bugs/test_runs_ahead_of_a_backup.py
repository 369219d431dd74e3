"""A whole store is put back from a backup, and the pool remembers more of a run than that has."""

import shutil

import tidepool
from cli.test_resends_after_a_take_over import put_back, run_ahead_of_a_backup
from open_bugs.expecting import expect, open_bug
from support.processes import wait_until
from support.sized_runs import steps_of, write_step
from support.small_run import save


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


@open_bug("until a take-over, the store that has the step may only be away")
def test_a_step_that_a_restored_store_lacks_is_refused_before_the_take_over(make_pool, tmp_path):
    pool = make_pool()
    run = run_ahead_of_a_backup(pool, tmp_path / "backup")
    put_back(pool, tmp_path / "backup")
    try:
        save(run, 1)
    except tidepool.Conflict:
        return
    expect(1 in steps_of(pool), "step 1 was answered SAVED, and the store lacks it")
