"""A killed pool starts on disks that are full, or fail to read."""

import contextlib
import errno
import os
import signal
from unittest import mock

import pytest

import tidepool
from faults.rig.shim import Call, Shim
from faults.test_space import fill, small_disk
from support.cluster import SEEDS, Cluster
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save

STEPS = list(range(8))


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "site").mkdir()
    yield from small_disk(tmp_path / "site" / "s3", "16m")


def test_a_killed_pool_goes_on_although_a_members_disk_is_full(disk):
    with contextlib.closing(Cluster(disk.parent)) as cluster:
        cluster.start(*SEEDS)
        run = open_run(cluster.file, run="r")
        save(run, 0, [0])
        for step in 0, 1:
            cluster.kill()
            for record in disk.glob("records/*"):  # Its start could free their room.
                record.unlink()
            fill(disk / f"filler{step}")
            cluster.start(*SEEDS, "n1")
            save(run, step)
            assert_published(cluster.store, list(range(step + 1)))


@pytest.fixture
def cluster(tmp_path):
    """With no helper yet."""
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        yield cluster


def kill_with_open_steps(cluster, names):
    """Each step has one block. Gives the run."""
    cluster.start(*names)
    run = open_run(cluster.file, run="r")
    for step in STEPS:
        save(run, step, [0])
    cluster.kill()
    return run


def start_with_a_bad_page(cluster, name, journal):
    """The sixth page of that journal fails to read, until the shim that this gives is cleared."""
    shim = Shim(cluster.dir / f"{name}.rule")
    shim.set(Call.SIXTH_PAGE_READ, f"/{name}/{journal}/", error=errno.EIO)
    log = cluster.dir / f"{name}.log"
    log.unlink()
    with mock.patch.dict(os.environ, shim.variables):
        cluster.spawn(name)
    wait_until(lambda: cluster.serves(name))
    assert "cannot read 1 pages" in log.read_text()
    return shim


def test_a_ledger_waits_for_votes_that_could_not_be_read(cluster):
    run = kill_with_open_steps(cluster, SEEDS)
    disks = [start_with_a_bad_page(cluster, name, "votes") for name in SEEDS]
    block = (0, "rho", 1, (EDGE, 0, 0), field_at(0)[EDGE:2 * EDGE])
    assert [run.send(*block) for _ in range(3)] == [tidepool.Outcome.BUSY] * 3
    for disk in disks[1:]:
        disk.clear()
    for step in STEPS:
        save(run, step, [1, 2, 3])
    assert_published(cluster.store, STEPS)


def test_a_folder_with_records_that_could_not_be_read_is_not_given_up(cluster):
    kill_with_open_steps(cluster, ["s1", "s2"])
    start_with_a_bad_page(cluster, "s1", "records")
    cluster.start("s2", "s3", "n1")
    cluster.signal(signal.SIGTERM, "s1")
    assert cluster.processes["s1"].wait(60) != 0
    assert "Keep the folder" in (cluster.dir / "s1.log").read_text()
    cluster.start("s1")
    cluster.drain("s1")


def test_a_helper_with_a_bad_page_drains_once_all_is_published(cluster):
    run = kill_with_open_steps(cluster, ["s1", "s2"])
    start_with_a_bad_page(cluster, "s1", "records")
    cluster.start("s2", "s3", "n1")
    for step in STEPS:
        save(run, step, [1, 2, 3])
    assert_published(cluster.store, STEPS)
    cluster.run("close", "jet", "--run", "r")
    cluster.drain("s1")


def test_a_pool_of_three_drains_beside_a_disk_that_takes_no_writes(make_drill):
    site = make_drill(helpers=3).site
    save(open_run(site.file, run="r"), 0, [0])
    sick, leaver, _ = site.running()
    sick.shim.set(Call.WRITE | Call.SYNC, f"{sick.dir}/", error=errno.EROFS)
    leaver.signal(signal.SIGTERM)
    wait_until(lambda: leaver not in site.running(), 10, "the drain")
    leaver.await_drained()


@pytest.fixture
def second_disk(disk):
    yield from small_disk(disk.with_name("s2"), "16m")


def test_a_ledger_leaves_two_members_whose_disks_are_filled_at_once(disk, second_disk):
    with contextlib.closing(Cluster(disk.parent)) as cluster:
        cluster.start(*SEEDS)
        run = open_run(cluster.file, run="r")
        save(run, 0, [0])
        cluster.start("n1", "n2")
        steps = iter(range(1, 2000))

        def has_left():
            for full in disk, second_disk:
                fill(full / f"filler{(step := next(steps))}")
            run.put(step, "rho", block=0, start=(0, 0, 0), data=field_at(0)[:EDGE])
            run.flush(timeout=10)
            return not {"s2", "s3"} & set(cluster.status()["simulations"][0]["ledger"])

        wait_until(has_left, 60, "the ledger to move")
        save(run, 0, [1, 2, 3])
        assert_published(cluster.store, [0])
