"""A backup takes the store's place. A step that only the former store had must not be answered SAVED."""

import contextlib
import os
import shutil
import signal

import pytest

import tidepool
from support.cluster import SEEDS
from support.processes import is_stopped, kill_and_wait, wait_until
from support.sized_runs import write_step
from support.small_run import assert_published, open_run, save

REMEDY = "tidepool restore"


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


def back_up_step_0(pool, backup, is_stopped_for_it=False):
    await_ledger(pool, 1)
    if is_stopped_for_it:
        pool.down()
    # A file that goes while the pool runs is not needed.
    shutil.copytree(pool.store, backup, copy_function=copy_if_there)
    if is_stopped_for_it:
        pool.up()


def copy_if_there(source, target):
    with contextlib.suppress(FileNotFoundError):
        shutil.copy2(source, target)


def run_ahead_of_a_backup(pool, backup, is_stopped_for_it=False):
    run = open_run(pool.file, run="r")
    save(run, 0)
    back_up_step_0(pool, backup, is_stopped_for_it)
    if is_stopped_for_it:
        run = open_run(pool.file, run="r")
    save(run, 1)
    save(run, 2)
    await_ledger(pool, 3)
    return run


def await_ledger(pool, published):
    wait_until(lambda: [run["published"] for run in pool.status()["simulations"]] == [published],
               what="the ledger to count the steps")


def put_back(pool, backup):
    copy = shutil.copytree(backup, backup.with_name("copy"))
    pool.store.rename(backup.with_name("damaged"))
    copy.rename(pool.store)


def assert_refused(run, step):
    with pytest.raises(tidepool.Conflict, match=REMEDY):
        save(run, step)


def test_a_step_that_a_restored_store_lacks_is_refused_until_its_run_is_restored(make_pool, backup):
    pool = make_pool()
    run = run_ahead_of_a_backup(pool, backup)
    put_back(pool, backup)
    pool.run("take-over")
    save(run, 0)
    assert_refused(run, 1)
    pool.run("close", "jet", "--run", "r")
    pool.run("restore", "jet", "--from", backup / "jet/r")
    save(open_run(pool.file, run="r"), 1)
    assert_published(pool.store, [0, 1])


@pytest.mark.parametrize("number", [1, 2])
def test_a_whole_step_that_a_restored_store_lacks_is_refused(make_pool, connect, backup, number):
    pool = make_pool()
    sim = connect(pool.file).open("jet", "r", writer=0, writers=1)
    write_step(sim, 0)
    back_up_step_0(pool, backup)
    write_step(sim, 1)
    write_step(sim, 2)
    await_ledger(pool, 3)
    put_back(pool, backup)
    pool.run("take-over")
    with pytest.raises(tidepool.Conflict, match=REMEDY):
        write_step(sim, number)


def test_a_step_is_refused_if_the_backup_is_from_before_its_run_was_last_opened(make_pool, backup):
    pool = make_pool()
    run = run_ahead_of_a_backup(pool, backup, is_stopped_for_it=True)
    put_back(pool, backup)
    pool.run("take-over")
    # The rank may first hear that the folder is no longer its run's.
    with pytest.raises((tidepool.Conflict, tidepool.Closed), match="Use another run name"):
        save(run, 1)


def test_a_step_is_refused_if_its_run_has_been_closed_since_the_take_over(make_pool, backup):
    pool = make_pool()
    run = run_ahead_of_a_backup(pool, backup)
    put_back(pool, backup)
    pool.run("take-over")
    pool.run("close", "jet", "--run", "r")
    assert_refused(run, 2)


def test_a_step_is_refused_by_helpers_that_have_started_since_the_take_over(cluster, backup):
    run_ahead_of_a_backup(cluster, backup)
    put_back(cluster, backup)
    cluster.run("take-over")
    cluster.start("n1", "n2", "n3")
    cluster.drain(*SEEDS)
    cluster.start(*SEEDS)
    assert_refused(open_run(cluster.file, run="r"), 2)


def test_a_take_over_reaches_helpers_whose_etcd_is_down(make_pool, backup):
    pool = make_pool()
    run = run_ahead_of_a_backup(pool, backup)
    helpers = set(pool.helper_pids().values())
    kill_and_wait([pid for pid in pool.pids() if pid not in helpers])
    put_back(pool, backup)
    pool.run("take-over")
    assert_refused(run, 1)


def test_a_take_over_fails_for_a_paused_helper_which_then_learns_of_it_from_the_store(make_pool, backup):
    pool = make_pool()
    run = run_ahead_of_a_backup(pool, backup)
    paused = pool.ledger("jet")[0]
    pid = pool.helper_pids()[paused]
    wait_until((pool.dir / "helpers" / paused / "count").exists, what="its count")
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: is_stopped(pid), what="the pause")
    put_back(pool, backup)
    assert f"did not answer: {paused}." in pool.refusal("take-over")
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: "has been taken over" in (pool.dir / f"logs/{paused}.log").read_text(), 60, "the news")
    assert_refused(run, 1)


def test_a_stopped_pool_asks_for_a_restore_of_a_run_that_is_ahead_of_its_store(make_pool, backup):
    pool = make_pool()
    run_ahead_of_a_backup(pool, backup, is_stopped_for_it=True)
    pool.down()
    put_back(pool, backup)
    with pytest.raises(tidepool.Conflict, match=REMEDY):
        save(open_run(pool.up().file, run="r"), 1)
