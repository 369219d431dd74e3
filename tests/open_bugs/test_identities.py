"""Stores, pools and folders that pass for others."""

import contextlib
import json
import shutil
import signal
import time

import tidepool
from cli.test_folder_identity import cluster, point_at, send  # noqa: F401
from open_bugs.expecting import expect, open_bug
from support.cluster import SEEDS, Cluster
from support.processes import wait_until
from support.small_run import open_run, save


def starts(cluster, name):  # noqa: F811
    """False if the helper exits instead."""
    cluster.spawn(name)
    wait_until(lambda: cluster.serves(name) or cluster.processes[name].poll() is not None, 60, name)
    return cluster.processes[name].poll() is None


@open_bug("helpers read their counts only every 10 s")
def test_a_running_pool_gives_no_block_to_an_old_copy_of_its_store(cluster, tmp_path):  # noqa: F811
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    old = shutil.copytree(cluster.store, tmp_path / "old", ignore=shutil.ignore_patterns(".pools", ".tmp*"))
    cluster.store.rename(tmp_path / "real")
    old.rename(cluster.store)
    save(run, 0)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        expect(not any(cluster.store.rglob("*.pack")), "the only copies to stay out of it")
        time.sleep(0.1)


@open_bug("it looks like a pool that has moved")
def test_a_copy_on_other_machines_leaves_a_silent_pool_its_run(cluster, tmp_path):  # noqa: F811
    with contextlib.closing(Cluster(tmp_path / "copy", copy_of=cluster)) as copy:
        cluster.start(*SEEDS)
        save(open_run(cluster.file, run="r"), 0, [0])
        cluster.signal(signal.SIGSTOP, *SEEDS)
        for name in SEEDS:
            shutil.copytree(cluster.dir / name, copy.dir / name)
        copy.options = dict.fromkeys(SEEDS, ["--advertise", "localhost"])  # Another host, by its name.
        copy.start(*SEEDS)
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            with contextlib.suppress(tidepool.Unavailable, tidepool.Conflict):
                expect(send(open_run(copy.file, run="r"), 1) != tidepool.Outcome.SAVED, "no save in the copy")


@open_bug("a pool gets a new store by the same steps")
def test_a_helper_with_the_wrong_store_does_not_shut_out_a_stopped_pool(cluster, tmp_path):  # noqa: F811
    cluster.start(*SEEDS)
    cluster.drain(*SEEDS)
    own, other = cluster.store, tmp_path / "other"
    other.mkdir()
    (other / ".tidepool-store").write_text("another id")
    point_at(cluster, other)
    starts(cluster, "new")
    point_at(cluster, own)
    expect(starts(cluster, "s1"), "the helper with the right store to serve")


@open_bug("its note stays in the first store")
def test_status_lists_an_idle_run_that_was_moved_in(cluster, tmp_path):  # noqa: F811
    with contextlib.closing(Cluster(tmp_path / "first")) as first:
        first.start(*SEEDS)
        save(open_run(first.file, run="r"), 0, [0])
        first.drain(*SEEDS)
        first.start(*SEEDS)
        wait_until(lambda: "jet" in json.dumps(first.status()), what="its own pool to list it")
        first.drain(*SEEDS)
    (first.store / "jet").rename(cluster.store / "jet")
    cluster.start(*SEEDS)
    expect("jet" in json.dumps(cluster.status()), "the run to be listed")
