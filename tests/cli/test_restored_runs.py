"""A run is restored in place, while the pool may still remember the attempt that is abandoned."""

import contextlib
import errno
import json
import shutil
import signal

import pytest

import tidepool
from faults.rig.shim import Call, Shim
from support.cluster import SEEDS, Cluster
from support.layout import RunPaths, RunPattern
from support.processes import wait_until
from support.small_run import BLOCKS, EDGE, assert_published, field_at, save

HELPERS = (*SEEDS, "n1")


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        made.options = {name: ("--idle-time", "2") for name in HELPERS}
        made.shim = Shim(tmp_path / "rule")
        made.variables = made.shim.variables
        made.start(*HELPERS)
        yield made


def hold(cluster):
    """Keeps the run from going idle, as a job does if the idle time is long. That needs this one read."""
    cluster.shim.set(Call.OPEN, RunPattern(name="jet", run="r").closed, error=errno.EIO)


def ledger(cluster):
    def members():  # The helper that is asked may have yet to hear of the run.
        return [member for run in cluster.status()["simulations"] for member in run["ledger"]]
    return wait_until(members, what="the ledger's members")


@contextlib.contextmanager
def job(cluster):
    client = tidepool.connect(cluster.file)
    field = tidepool.Field(field_at(0).shape, "float32", BLOCKS, abs_error=1e-3)
    hold(cluster)
    try:
        yield client.open("jet", "r", fields={"rho": field})
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=5)


def let_leave(cluster):
    cluster.shim.clear()
    wait_until(lambda: not json.loads(cluster.run("status", "--brief", "--json").stdout)["simulations"], 60)


def run_job(cluster, step):
    with job(cluster) as run:
        save(run, step)
    let_leave(cluster)


def back_up(cluster):
    shutil.copytree(cluster.store / "jet/r", cluster.dir / "backup", ignore=shutil.ignore_patterns(".*"))


def put_backup_in_place(cluster):
    (cluster.store / "jet/r").rename(cluster.dir / "abandoned")
    (cluster.dir / "backup").rename(cluster.store / "jet/r")


def restore(cluster):
    put_backup_in_place(cluster)
    cluster.run("restore", "jet", "--run", "r")


def crash(cluster, name):
    cluster.signal(signal.SIGKILL, name)
    cluster.processes[name].wait()


@pytest.mark.parametrize("jobs", [1, 2])
def test_a_backup_of_etcd_from_the_abandoned_attempt_costs_no_block(cluster, jobs):
    run_job(cluster, 0)
    back_up(cluster)
    for step in range(1, jobs):
        run_job(cluster, step)
    with job(cluster) as run:
        save(run, jobs)
        member = ledger(cluster)[0]
        crash(cluster, member)
        cluster.start(member)
        wait_until(lambda: len(RunPaths(cluster.store, "jet", "r").links()) > 2 * jobs + 1, what="a handover")
        save(run, jobs + 1)
        backup = cluster.back_up()
    let_leave(cluster)
    restore(cluster)
    with job(cluster) as run:
        save(run, 1, [0])
        save(run, 2)
        cluster.restore(backup)
        cluster.start(*HELPERS)
        save(run, 1, range(1, BLOCKS))
    assert_published(cluster.store, [0, 1, 2])
    cluster.drain(*HELPERS)


def abandon_beside(cluster, fault):
    """Restores the run after an attempt in which one member got that signal. Returns its name."""
    run_job(cluster, 0)
    back_up(cluster)
    run_job(cluster, 1)
    with job(cluster) as run:
        save(run, 2)
        member = ledger(cluster)[0]
        cluster.signal(fault, member)
    let_leave(cluster)
    restore(cluster)
    return member


def test_a_member_of_the_abandoned_attempt_wakes(cluster):
    member = abandon_beside(cluster, signal.SIGSTOP)
    with job(cluster) as run:
        save(run, 1, [0])
        save(run, 2)
        cluster.signal(signal.SIGCONT, member)
        wait_until(lambda: member in cluster.helper_pids())
        save(run, 1, range(1, BLOCKS))
    assert_published(cluster.store, [0, 1, 2])
    cluster.drain(*HELPERS)


def test_its_members_restart_while_the_folder_is_away(cluster):
    abandon_beside(cluster, signal.SIGKILL)
    with job(cluster) as run:
        save(run, 1, [0])
        save(run, 2)
        cluster.kill()
    paths = RunPaths(cluster.store, "jet", "r")
    links = len(paths.links())
    away = paths.home.rename(cluster.dir / "away")
    cluster.start(*HELPERS)
    wait_until(lambda: len(paths.links()) > links, what="the ledger to move without its folder")
    away.rename(cluster.store / "jet/r")
    let_leave(cluster)
    with job(cluster) as run:
        save(run, 1, range(1, BLOCKS))
    assert_published(cluster.store, [0, 1, 2])


def test_a_crashed_member_restarts_before_the_run_is_opened(cluster):
    member = abandon_beside(cluster, signal.SIGKILL)
    cluster.shim.set(Call.OPEN, ".ledgers")  # It only counts.
    cluster.start(member)
    cluster.shim.await_strike()
    run_job(cluster, 1)
    assert_published(cluster.store, [0, 1])


def test_a_run_that_is_restored_as_it_was_while_open_needs_no_forget(cluster):
    with job(cluster) as run:
        save(run, 0)
        assert_published(cluster.store, [0])
        back_up(cluster)
        cluster.shim.clear()
        run.finish(0)
    let_leave(cluster)
    cluster.kill()
    restore(cluster)
    cluster.start(*HELPERS)
    with job(cluster) as run:
        save(run, 1)
    assert_published(cluster.store, [0, 1])


def test_a_backup_is_read_only_until_it_is_restored(cluster):
    run_job(cluster, 0)
    back_up(cluster)
    run_job(cluster, 1)
    put_backup_in_place(cluster)
    files = sorted(cluster.store.glob("jet/r/**/*"))
    with pytest.raises(tidepool.Conflict, match="`tidepool restore`"), job(cluster):
        pass
    assert "`tidepool restore`" in cluster.run("close", "jet", "--run", "r", check=False).stderr
    assert_published(cluster.store, [0])
    assert sorted(cluster.store.glob("jet/r/**/*")) == files
    cluster.run("restore", "jet", "--run", "r")
    run_job(cluster, 1)
    assert_published(cluster.store, [0, 1])


def save_other_values(run, step):
    for block in range(BLOCKS):
        run.put(step, "rho", block, (block * EDGE, 0, 0), field_at(9)[:EDGE])
    run.flush(timeout=60)


def await_published(cluster, steps):
    wait_until(lambda: any(run.get("published") == steps for run in cluster.status()["simulations"]))


def test_a_resend_is_not_compared_with_the_abandoned_attempts_block(cluster):
    run_job(cluster, 0)
    back_up(cluster)
    with job(cluster) as run:
        save_other_values(run, 1)
    let_leave(cluster)
    restore(cluster)
    with job(cluster) as run:
        save(run, 1)
        await_published(cluster, 2)
        with job(cluster) as again:
            save(again, 1)
    assert_published(cluster.store, [0, 1])


def test_a_member_that_slept_through_a_restore_compares_no_abandoned_block(cluster):
    cluster.drain("n1")
    run_job(cluster, 0)
    back_up(cluster)
    with job(cluster) as run:
        save_other_values(run, 1)
        await_published(cluster, 2)
        cluster.signal(signal.SIGSTOP, "s3")
    let_leave(cluster)
    restore(cluster)
    with job(cluster) as run:
        save(run, 1)
        await_published(cluster, 2)
        cluster.signal(signal.SIGCONT, "s3")
        wait_until(lambda: "s3" in ledger(cluster))
        for name in "s1", "s2":  # They forget the step.
            crash(cluster, name)
            cluster.start(name)
        with job(cluster) as again:
            save(again, 1)


def test_a_member_that_missed_a_parking_and_an_opening_drains_while_the_store_is_down(cluster):
    run_job(cluster, 0)
    with job(cluster) as run:
        save(run, 1, [0])
        member = ledger(cluster)[0]
        crash(cluster, member)
    let_leave(cluster)
    with job(cluster) as run:
        save(run, 1)
        cluster.store.rename(cluster.dir / "away")
        cluster.start(member)
        cluster.drain(member)
