"""Members of a ledger are dead, emptied, replaced or forgotten. It goes on where it can, and never forks."""

import contextlib
import shutil
import signal

import pytest

import tidepool
from cli.test_stopping_pools import away
from open_bugs.expecting import expect, open_bug
from support.cluster import SEEDS, Cluster
from support.processes import kill_and_wait, wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save

NEW = ("n1", "n2", "n3")


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        yield made


def send_other_values(run):
    """For block 1 of step 0, which another connection has saved."""
    return run.send(0, "rho", 1, (EDGE, 0, 0), field_at(1)[:EDGE])


def await_in_a_log(cluster, words):
    logs = [cluster.dir / f"{name}.log" for name in cluster.processes]
    wait_until(lambda: any(words in log.read_text() for log in logs), 20, words)


def forget_when_silent(cluster, *names):
    def are_silent():
        return set(names) <= {one["id"] for one in cluster.status()["helpers"] if one["state"] == "silent"}

    wait_until(are_silent, what="the leases to end")
    for name in names:
        cluster.run("forget", name)


def test_a_new_folder_with_a_drained_members_id_does_not_bring_an_old_epoch_back(cluster, tmp_path):
    cluster.start("s1", "s2")
    first, run = open_run(cluster.file, run="r"), open_run(cluster.file, run="r")
    save(first, 0, [0])
    backup = cluster.back_up()
    cluster.signal(signal.SIGSTOP, "s2")
    shutil.copytree(cluster.dir / "s2", tmp_path / "old")
    cluster.signal(signal.SIGCONT, "s2")
    with away(cluster.store):
        cluster.start(*NEW)
        cluster.drain("s1")
        save(first, 0, [1])
        cluster.restore(backup)
    shutil.copytree(tmp_path / "old" / "votes", tmp_path / "votes")
    shutil.rmtree(cluster.dir / "s2" / "votes")
    (tmp_path / "votes").rename(cluster.dir / "s2" / "votes")
    cluster.start("s1", "s2")
    assert [send_other_values(run) for _ in range(3)] == [tidepool.Outcome.BUSY] * 3
    await_in_a_log(cluster, "bring back the folders of s1")
    cluster.start(*NEW)
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])


def forget_members_that_have_handed_over(cluster, is_backup_old):
    """Only NEW know that they have the ledger, and they are down. Gives the run."""
    cluster.start(*SEEDS)
    first, run = open_run(cluster.file, run="r"), open_run(cluster.file, run="r")
    save(first, 0, [0])
    backup = cluster.back_up()
    cluster.start(*NEW)
    backup = backup if is_backup_old else cluster.back_up()
    with away(cluster.store):
        cluster.drain("s1", "s2")
        save(first, 0, [1])
        cluster.drain("s3")
        cluster.restore(backup)
    cluster.ids = {"s1": "x1", "s2": "x2"}
    cluster.start("s1", "s2")
    forget_when_silent(cluster, *SEEDS)
    return run


def test_a_forgotten_majority_waits_for_the_helpers_that_may_have_taken_over(cluster):
    run = forget_members_that_have_handed_over(cluster, is_backup_old=False)
    assert [send_other_values(run) for _ in range(4)] == [tidepool.Outcome.BUSY] * 4
    await_in_a_log(cluster, "may have taken over from them")
    cluster.start(*NEW)
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])


@open_bug("nothing that runs knows of those helpers")
def test_forgetting_a_majority_keeps_the_blocks_of_successors_that_etcd_has_lost(cluster):
    run = forget_members_that_have_handed_over(cluster, is_backup_old=True)
    answers = (send_other_values(run) for _ in range(8))
    expect(tidepool.Outcome.SAVED not in answers, "other values are saved")


def test_a_member_whose_folder_was_replaced_in_a_power_loss_can_be_forgotten(cluster):
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    save(run, 0, [0, 1])
    cluster.kill()
    shutil.rmtree(cluster.dir / "s3")
    cluster.start(*SEEDS)
    await_in_a_log(cluster, "bring back the folders of s3, or")
    wait_until(lambda: "`tidepool forget DIR s3`" in cluster.run("status", check=False).stdout)
    cluster.run("forget", "s3")
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_local_pool_needs_no_forget_for_that(make_pool):
    pool = make_pool(3)
    run = open_run(pool.file, run="r")
    save(run, 0, [0, 1])
    kill_and_wait(pool.pids())
    shutil.rmtree(pool.dir / "helpers" / "h0002")
    pool.run("up")
    save(run, 0, [2, 3])
    assert_published(pool.store, [0])


def test_a_local_helper_that_has_drained_leaves_its_number_to_no_other_folder(make_pool):
    pool = make_pool(4)
    member = pool.dir / "helpers" / "h0004" / "member"
    before = member.read_text()
    pool.run("scale", "3")
    assert not member.exists()
    pool.run("scale", "4")
    assert member.read_text() != before


def test_a_ledger_goes_on_without_an_emptied_member_that_has_drained(cluster):
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0])
    cluster.restore(None)
    shutil.rmtree(cluster.dir / "s3" / "votes")
    cluster.start("s3")
    cluster.drain("s3")
    cluster.start("s1", "s2", "n1")
    run = open_run(cluster.file, run="r")
    wait_until(lambda: run.send(1, "rho", 0, (0, 0, 0), field_at(1)[:EDGE]) == tidepool.Outcome.SAVED, 8)
    save(run, 0, [1, 2, 3])
    assert_published(cluster.store, [0])


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_ledger_of_two_goes_on_without_one(cluster, fault):
    cluster.start("s1", "s2")
    run = open_run(cluster.file, run="r")
    save(run, 0, [0])
    cluster.signal(fault, "s2")
    cluster.start("s3", "n1")
    wait_until(lambda: run.send(1, "rho", 0, (0, 0, 0), field_at(1)[:EDGE]) == tidepool.Outcome.SAVED, 8)
    cluster.signal(signal.SIGCONT, "s2")
    save(run, 0, [1, 2, 3])
    assert_published(cluster.store, [0])
