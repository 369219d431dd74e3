"""A restarted member has votes of a run that neither etcd nor the store has."""

import contextlib
import signal

import numpy as np
import pytest

import tidepool
from support.cluster import SEEDS, Cluster
from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        made.start(*SEEDS)
        yield made


def drain_two_members_while_the_folder_is_away(cluster, *, declared=True):
    """The third has the vote for block 0, and not those for 1 and 2."""
    run = open_run(cluster.file, run="r")
    save(run, 0, [0])
    cluster.signal(signal.SIGSTOP, "s1")
    save(run, 0, [1, 2])
    cluster.restore(None)
    if not declared:  # As earlier releases left a run.
        [declaration] = RunPaths(cluster.store, "jet", "r").chain.glob("*.declaration")
        declaration.unlink()
    away = (cluster.store / "jet/r").rename(cluster.dir / "away")
    cluster.start(*SEEDS, "n1", "n2")
    cluster.drain("s2", "s3")
    away.rename(cluster.store / "jet/r")


def test_a_ledger_goes_on_without_members_that_drained_while_its_folder_was_away(cluster):
    drain_two_members_while_the_folder_is_away(cluster)
    save(open_run(cluster.file, run="r"), 0, [3])
    assert_published(cluster.store, [0])


def test_forgetting_members_that_drained_without_any_declaration_costs_no_block(cluster):
    drain_two_members_while_the_folder_is_away(cluster, declared=False)
    run = open_run(cluster.file, run="r")
    for member in "s2", "s3":  # The helper that is asked may have yet to hear of the run.
        wait_until(lambda: cluster.run("forget", member, check=False).returncode == 0)
    save(run, 0, [3])
    assert_published(cluster.store, [0])


def test_the_published_blocks_of_an_archived_run_are_not_missed(cluster):
    def crash():
        cluster.signal(signal.SIGKILL, "s1")
        cluster.processes["s1"].wait()

    def send(block):
        wait_until(lambda: run.send(0, "u", block, (block,), np.ones(1, "int32")) == tidepool.Outcome.SAVED)

    blocks = 64
    with tidepool.connect(cluster.file) as client:
        run = client.open("jet", "r", fields={"u": tidepool.Field((blocks,), "int32", blocks)})
        for block in range(blocks - 1):
            send(block)
        crash()
        send(blocks - 1)
        run.finish(0)
    wait_until(RunPaths(cluster.store, "jet", "r").closed.exists, what="the run to be closed")
    cluster.drain("s2", "s3")
    cluster.restore(None)  # Or the run would stay listed for a minute.
    (cluster.store / "jet").rename(cluster.dir / "archive")
    cluster.start(*SEEDS)
    for _ in range(2):  # Blocks are sought only after two restarts.
        crash()
        cluster.start("s1")
    wait_until(lambda: "has been removed" in (cluster.dir / "s1.log").read_text(), what="a look at the store")
    wait_until(lambda: cluster.status()["healthy"], 30, "the pool to be healthy")
    for _ in range(5):  # The first report may come before the end of the search.
        assert not any("out of reach" in alert for alert in cluster.status()["alerts"])
