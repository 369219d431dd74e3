"""A whole store is put back from a backup, and the pool remembers more of a run than that has."""

import shutil
import signal

import tidepool
from cli.test_resends_after_a_take_over import await_ledger, back_up_step_0, put_back, run_ahead_of_a_backup
from open_bugs.expecting import expect, open_bug
from support.cluster import SEEDS
from support.processes import wait_until
from support.sized_runs import steps_of, write_step
from support.small_run import EDGE, field_at, open_run, save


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


@open_bug("with no verdict from the pool, a rank repeats the answer that it has had")
def test_a_rank_whose_pool_is_silent_does_not_answer_saved_for_a_step_given_up(cluster, tmp_path):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    back_up_step_0(cluster, tmp_path / "backup")
    save(run, 1, [0])
    save(open_run(cluster.file, run="r"), 1, [1, 2, 3])
    await_ledger(cluster, 2)
    put_back(cluster, tmp_path / "backup")
    cluster.run("take-over")
    cluster.signal(signal.SIGSTOP, *SEEDS)
    answer = run.send(1, "rho", block=0, start=(0, 0, 0), data=field_at(1)[:EDGE])
    expect(answer != tidepool.Outcome.SAVED, "step 1 was answered SAVED, and the store lacks it")


@open_bug("it tells only the helpers that etcd lists")
def test_a_take_over_fails_for_paused_helpers_that_etcd_has_lost(cluster, tmp_path):
    run_ahead_of_a_backup(cluster, tmp_path / "backup")
    put_back(cluster, tmp_path / "backup")
    cluster.signal(signal.SIGSTOP, *SEEDS)
    cluster.restore_etcd(None)
    expect(cluster.run("take-over", check=False).returncode != 0, "it succeeded, and has told no helper")
