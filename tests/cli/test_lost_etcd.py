"""etcd is emptied or restored under a cluster. The votes on the helpers' disks outrank it."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time

import pytest

import tidepool
from support.build import TIDEPOOL
from support.cluster import Cluster
from support.layout import RunPaths
from support.processes import kill_and_wait, wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save

OLD, NEW = ("s1", "s2", "s3"), ("n1", "n2", "n3")


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        made.start(*OLD)
        yield made


def begin(cluster):
    """Saves step 0, and half of step 1."""
    run = open_run(cluster.file, run="r")
    save(run, 0)
    save(run, 1, [0, 1])
    assert_published(cluster.store, [0])
    return run


def go_on(cluster):
    save(open_run(cluster.file, run="r"), 1, [2, 3])
    assert_published(cluster.store, [0, 1])


def move_ledger(cluster):
    """Leaves the ledger with NEW, and starts an empty helper as a seed. Returns a backup from before."""
    run = open_run(cluster.file, run="r")
    save(run, 0)
    backup = cluster.back_up()
    cluster.start(*NEW)
    cluster.drain(*OLD)
    cluster.start("s1")
    save(run, 1, [0, 1])
    return backup


@pytest.mark.parametrize("backup", ["none", "before the run"])
def test_a_run_that_etcd_has_lost_keeps_its_blocks(cluster, backup):
    backup = None if backup == "none" else cluster.back_up()
    begin(cluster)
    cluster.restore(backup)
    cluster.start(*OLD)
    go_on(cluster)


def test_new_helpers_wait_for_those_that_have_the_votes(cluster):
    move_ledger(cluster)
    cluster.restore(None)
    cluster.start(*OLD)
    run = open_run(cluster.file, run="r")
    other = field_at(7)[:EDGE]
    assert run.send(1, "rho", block=0, start=(0, 0, 0), data=other) == tidepool.Outcome.IN_DOUBT
    assert {helper["id"] for helper in cluster.helpers("silent")} == set(NEW)
    cluster.start(*NEW)
    go_on(cluster)


def test_helpers_that_drain_at_once_pass_their_votes_on(cluster):
    cluster.restore(move_ledger(cluster))
    cluster.start(*NEW)
    cluster.drain(*NEW)
    cluster.start(*OLD)
    go_on(cluster)


def test_a_run_that_is_closed_at_once_keeps_its_blocks(cluster, tmp_path):
    move_ledger(cluster)
    backup = cluster.back_up()
    cluster.start("s2", "s3")
    cluster.drain(*NEW)  # None of the backup's members is left to correct its entry.
    cluster.restore(backup)
    cluster.start(*OLD)
    cluster.run("close", "jet")
    cluster.run("salvage", "jet", tmp_path / "out")
    assert len(list((tmp_path / "out").rglob("*.npy"))) == 2


def test_an_older_backup_and_then_a_newer_one(cluster):
    older = cluster.back_up()
    run = open_run(cluster.file, run="r")
    save(run, 0)
    for name in NEW:  # Takes etcd's revision far ahead.
        cluster.start(name)
        cluster.drain(name)
    newer = cluster.back_up()
    cluster.restore(older)
    cluster.start(*OLD)
    save(open_run(cluster.file, run="r"), 1, [0, 1])
    cluster.restore(newer)
    cluster.start(*OLD)
    go_on(cluster)


def test_a_member_that_the_backup_does_not_know_can_be_forgotten(cluster):
    cluster.restore(move_ledger(cluster))
    shutil.rmtree(cluster.dir / "n1")
    cluster.start("n2", "n3", "s1")
    wait_until(lambda: "n1" in [helper["id"] for helper in cluster.helpers("silent")], what="n1 to be listed")
    cluster.run("forget", "n1")
    go_on(cluster)


def test_a_running_rank_takes_the_view_of_the_restored_pool(cluster):
    backup = cluster.back_up()
    for _ in range(3):
        cluster.start(*NEW)
        cluster.drain(*NEW)
    cluster.start(*NEW)
    cluster.drain("s2", "s3")
    run = begin(cluster)
    cluster.restore(backup)
    cluster.start("s1", *NEW)  # Only s1 keeps its port.
    save(run, 1, [2, 3])
    assert_published(cluster.store, [0, 1])


def test_votes_of_a_run_that_was_removed_from_the_store_keep_nobody(cluster):
    begin(cluster)
    cluster.restore(None)
    removed = RunPaths(cluster.store, "jet", "r")
    shutil.rmtree(cluster.store / "jet")
    cluster.start(*OLD)
    cluster.drain(*OLD)
    assert not removed.epochs.exists()


def save_on_helpers_that_etcd_forgets(cluster):
    """Step 1 is complete, and some of its blocks are most likely only on the helpers that it returns."""
    run = open_run(cluster.file, run="r")
    later = [f"n{number}" for number in range(6)]
    cluster.start(*later)
    time.sleep(1)
    save(run, 0)  # The rank hears of them.
    assert_published(cluster.store, [0])
    aside = cluster.store.rename(cluster.dir / "aside")
    save(run, 1)
    cluster.restore(None)
    aside.rename(cluster.store)
    cluster.start(*OLD)
    return later


def test_a_close_waits_for_holders_that_are_still_to_come_back(cluster):
    later = save_on_helpers_that_etcd_forgets(cluster)
    with subprocess.Popen([TIDEPOOL, "close", cluster.file, "jet"]) as close:
        with contextlib.suppress(subprocess.TimeoutExpired):
            close.wait(6)
        cluster.start(*later)
    assert list(tidepool.results(str(cluster.store))["jet"].steps()) == [0, 1]


def test_blocks_are_lost_only_once_their_unlisted_holders_are_forgotten(cluster):
    save_on_helpers_that_etcd_forgets(cluster)

    def has_verdict(words):
        return words in cluster.run("status").stdout or 1 in RunPaths(cluster.store, "jet", "r").published()

    wait_until(lambda: has_verdict("have not been started since etcd was restored"), what="the wait")
    for holder in set(re.findall(r"unlisted-\w+", cluster.run("status").stdout)):
        cluster.run("forget", holder)
    wait_until(lambda: has_verdict("no copy is left"), what="the loss")


def test_a_lost_record_of_the_members_is_written_again(cluster):
    begin(cluster)
    cluster.restore(None)
    paths = RunPaths(cluster.store, "jet", "r")
    shutil.rmtree(paths.epochs)
    shutil.rmtree(paths.chain)
    cluster.start(*OLD)
    wait_until(lambda: "jet" in cluster.run("status", "--brief").stdout, what="the run")
    go_on(cluster)


def test_a_pool_that_has_lost_every_folder_goes_on_once_its_helpers_are_forgotten(cluster):
    begin(cluster)
    cluster.restore(None)
    for name in OLD:
        shutil.rmtree(cluster.dir / name)
    cluster.ports = dict(zip(NEW, cluster.ports.values()))
    cluster.start(*NEW)
    run = open_run(cluster.file, run="r")
    for name in OLD:
        cluster.run("forget", name)
    save(run, 1)
    assert_published(cluster.store, [0, 1])


def test_up_restarts_the_helpers_if_etcd_has_lost_its_data(make_pool):
    pool = make_pool(3)
    save(open_run(pool.file, run="r"), 0, [0, 1])
    kill_and_wait(pool.status()["etcd_pids"])
    shutil.rmtree(pool.dir / "etcd")
    pool.up(3)
    save(open_run(pool.file, "other"), 0)
    save(open_run(pool.file, run="r"), 0, [2, 3])
    assert_published(pool.store, [0])


def test_the_snapshot_of_a_parking_that_lost_does_not_outrank_unrecorded_members(cluster):
    run = begin(cluster)
    cluster.drain(*OLD)
    seeds, cluster.ports = cluster.ports, dict(zip(NEW, cluster.ports.values()))
    cluster.start(*NEW)
    save(run, 1, [2])
    cluster.restore(None)
    paths = RunPaths(cluster.store, "jet", "r")
    assert any(paths.ledgers.glob("0*"))
    # As if NEW had got the ledger from OLD instead, while the store was away.
    opening = paths.epoch(3).read_bytes()
    for file in sorted(paths.epochs.glob("0*"))[1:] + paths.links()[1:]:
        file.unlink()
    cluster.ports = seeds
    cluster.start(*OLD)
    run = open_run(cluster.file, run="r")
    other = field_at(7)[:EDGE]
    outcomes = (run.send(1, "rho", block=2, start=(2 * EDGE, 0, 0), data=other) for _ in range(10))
    assert tidepool.Outcome.SAVED not in outcomes
    cluster.start(*NEW)
    wait_until(lambda: len(paths.links()) > 1, what="NEW to record its link")
    paths.epoch(3).write_bytes(opening)  # That link is still one that took the ledger out of the store.
    go_on(cluster)


def save_and_go(cluster, blocks):
    """Saves blocks of step 0 from a process that ends, since one that stays would wake the run."""
    code = ("import os, sys; from support.small_run import open_run, save\n"
            f"save(open_run(sys.argv[1], run='r'), 0, {blocks}); os._exit(0)")
    settings = {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", code, cluster.file], env=os.environ | settings, check=True)


def lose_etcd_while_the_pool_stops(cluster, blocks):
    save_and_go(cluster, [])
    obstacle = RunPaths(cluster.store, "jet", "r").steps
    obstacle.write_text("")  # No block can be stored, so the run is not parked.
    save_and_go(cluster, blocks)
    cluster.signal(signal.SIGTERM, *OLD)
    wait_until(lambda: len(cluster.helpers("draining")) == len(OLD), what="the drain to begin")
    time.sleep(1)
    assert all(helper.poll() is None for helper in cluster.processes.values())
    cluster.restore(None)
    obstacle.unlink()
    cluster.start(*OLD)


def test_a_parking_that_could_not_store_its_blocks_keeps_them_on_an_empty_etcd(cluster):
    lose_etcd_while_the_pool_stops(cluster, [0, 1])
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_parking_that_won_and_was_never_recorded_counts_on_an_empty_etcd(cluster):
    save_and_go(cluster, [0, 1])
    [first] = wait_until(RunPaths(cluster.store, "jet", "r").links, what="the first link")
    obstacle = first.with_name(first.name[:-1] + "2")
    obstacle.mkdir()
    cluster.signal(signal.SIGTERM, *OLD)
    wait_until(lambda: any("now has 0 members" in (cluster.dir / f"{name}.log").read_text() for name in OLD),
               what="the parking")
    cluster.restore(None)
    obstacle.rmdir()
    cluster.start(*OLD)
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


@pytest.mark.parametrize("remedy", ["open", "close"])
def test_its_complete_steps_are_published_once_it_is_opened_or_closed(cluster, remedy):
    lose_etcd_while_the_pool_stops(cluster, range(4))
    if remedy == "open":
        open_run(cluster.file, run="r")
    else:
        cluster.run("close", "jet", "--run", "r")
    assert_published(cluster.store, [0])


def test_a_parked_run_s_complete_steps_are_published_though_etcd_is_lost(cluster):
    lose_etcd_while_the_pool_stops(cluster, range(4))
    results = tidepool.results(str(cluster.store))["jet"]
    wait_until(lambda: list(results.steps()) == [0], 8, "the step to be published")


def test_status_lists_a_stopped_run_with_unpublished_blocks_though_etcd_is_lost(cluster):
    save_and_go(cluster, [0, 1])
    cluster.drain(*OLD)
    cluster.restore(None)
    cluster.start(*OLD)
    wait_until(lambda: "jet" in cluster.run("status").stdout, 8, "the run to be listed")


def test_up_brings_back_a_member_of_etcd_that_has_lost_its_folder(make_pool):
    pool = make_pool(3, "--etcd-members", 3)
    run = open_run(pool.file, run="r")
    save(run, 0, [0, 1])
    kill_and_wait(pool.status()["etcd_pids"][:1])
    shutil.rmtree(pool.dir / "etcd" / "etcd1")
    pool.up(3)
    wait_until(lambda: pool.status()["healthy"], 15, "all three members to serve")
    kill_and_wait(pool.status()["etcd_pids"][-1:])
    save(open_run(pool.file, "other"), 0)
    save(run, 0, [2, 3])
    assert_published(pool.store, [0])
