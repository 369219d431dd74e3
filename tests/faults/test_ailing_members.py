"""A killed pool starts on disks that are full, or fail to read."""

import contextlib
import os
import signal
import subprocess

import pytest

from faults.test_space import fill, small_disk
from support.build import TIDEPOOL
from support.cluster import SEEDS, Cluster
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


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


def start_with_read_errors(cluster, name, journal="votes"):
    """The sixth page of that journal fails to read, once."""
    first = 3 if journal == "votes" else 1  # Votes are first searched for an earlier release's.
    errors = f"inject=pread64:error=EIO:when={first}..{first + 6}+6"
    only = [word for file in (cluster.dir / name / journal).glob("*.seg") for word in ("-P", file)]
    with open(cluster.dir / f"{name}.log", "a") as log:
        cluster.processes[name] = subprocess.Popen(
            ["strace", "-D", "-o", os.devnull, *only, "-e", errors, TIDEPOOL,
             "helper", cluster.file, "--dir", cluster.dir / name, "--domain", name, "--id", name,
             "--listen", f"127.0.0.1:{cluster.ports[name]}"], stderr=log)
    wait_until(lambda: cluster.serves(name))
    assert "cannot read 1 pages" in (cluster.dir / f"{name}.log").read_text()


def test_a_ledger_waits_for_votes_that_could_not_be_read(tmp_path):
    steps = list(range(8))
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start(*SEEDS)
        run = open_run(cluster.file, run="r")
        for step in steps:
            save(run, step, [0])
        cluster.kill()
        for name in SEEDS:
            start_with_read_errors(cluster, name)
        for step in steps:
            save(run, step, [1, 2, 3])
        assert_published(cluster.store, steps)


def test_a_folder_with_records_that_could_not_be_read_is_not_given_up(tmp_path):
    steps = list(range(8))
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start("s1", "s2")
        run = open_run(cluster.file, run="r")
        for step in steps:
            save(run, step, [0])
        cluster.kill()
        start_with_read_errors(cluster, "s1", "records")
        cluster.start("s2", "s3", "n1")
        cluster.signal(signal.SIGTERM, "s1")
        assert cluster.processes["s1"].wait(60) != 0 or "reads again" in (cluster.dir / "s1.log").read_text()
        cluster.start("s1")
        cluster.drain("s1")
