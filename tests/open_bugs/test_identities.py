"""Stores, pools and folders that pass for others."""

import contextlib
import json
import os
import shutil
import signal
import sys
import time

import pytest

import tidepool
from cli.test_folder_identity import cluster, log_of, point_at, send  # noqa: F401
from cli.test_pool_identity import clone_folder, signal_all
from open_bugs.expecting import expect, expect_soon, open_bug
from support.bucket import serve_bucket
from support.build import TIDEPOOL, run_program
from support.cluster import SEEDS, Cluster
from support.processes import wait_until
from support.small_run import open_run, save
from upgrade import sites

OTHER_VALUES = """
import sys
from support.small_run import EDGE, field_at, open_run
run = open_run(sys.argv[1], run="r")
print([run.send(0, "rho", 1, (EDGE, 0, 0), field_at(1)[:EDGE]) for _ in range(5)])
"""


@open_bug("it looks like the pool itself after a power loss")
def test_a_clone_of_whole_machines_leaves_a_silent_pool_its_run(make_pool, tmp_path):
    pool = make_pool(3, "--store", tmp_path / "store")
    save(open_run(pool.file, run="r"), 0, [0])
    signal_all(pool, signal.SIGSTOP)
    run = open_run(clone_folder(pool, make_pool(0)).up().file, run="r")
    expect(tidepool.Outcome.SAVED not in [send(run, 1) for _ in range(5)], "no save in the clone")


@pytest.mark.skipif(os.geteuid() != 0, reason="a network of its own takes root")
@open_bug("it does not look whether the first pool's counts still rise")
def test_a_clone_in_a_network_of_its_own_leaves_a_working_pool_its_run(make_pool, tmp_path):
    pool = make_pool(3, "--store", tmp_path / "store")
    run = open_run(pool.file, run="r")
    save(run, 0, [0])
    signal_all(pool, signal.SIGSTOP)
    clone = clone_folder(pool, make_pool(0))
    signal_all(pool, signal.SIGCONT)
    save(run, 0, [1])
    counts = tmp_path / "store" / ".pools" / "counters"
    before = set(counts.glob("[!.]*"))
    wait_until(lambda: not any(count.exists() for count in before), what="the first pool's counts to rise")
    script = 'ip link set lo up && "$0" up "$1" >&2 && "$2" -c "$3" "$1"'
    done = run_program("unshare", "--net", "sh", "-c", script, TIDEPOOL, clone.dir, sys.executable,
                       OTHER_VALUES, env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}, check=False)
    clone.kill()
    expect("SAVED" not in done.stdout, "other values are saved for a saved block")


@open_bug("only the catalog has counts")
def test_a_running_pool_gives_no_block_to_a_copy_of_a_shard(make_pool, tmp_path):
    shards = [tmp_path / "first", tmp_path / "second"]
    pool = make_pool(3, "--store", "shards://{}|{}".format(*shards), "--catalog", tmp_path / "catalog")
    run = open_run(pool.file, run="r")
    signal_all(pool, signal.SIGSTOP)
    for shard in shards:
        shutil.copytree(shard.rename(shard.with_suffix(".real")), shard)
    signal_all(pool, signal.SIGCONT)
    save(run, 0)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        expect(not any((tmp_path / "catalog").glob("jet/r/*/manifests/0*")), "a step is published on a copy")
        time.sleep(0.1)


@open_bug("it has each helper's last count")
def test_a_bucket_that_goes_back_by_a_moment_gets_no_block(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        run = open_run(pool.file, run="r")
        pool.run("quota", "alice", "--store", "5GB")
        with bucket.lock:
            [quota] = (key for key in bucket.objects if "alice" in key)
            del bucket.objects[quota]
        save(run, 0)
        time.sleep(3)
        expect(not any("/steps/" in key for key in list(bucket.objects)), "the blocks to stay out of it")


@open_bug("that release's folders have no count")
def test_a_folder_of_release_0_3_1_gives_an_older_copy_of_its_store_no_block(tmp_path, monkeypatch):
    with sites.new_site(tmp_path, "folder", monkeypatch) as (killed, store):
        sites.unpack(killed, store, "68db136-folder-killed")
        store.remove("declared")  # As in a copy that was made before that run began.
        killed.start(*SEEDS)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            expect(not any(store.folder.glob(".removed/*/declared/**/*.pack")), "the blocks went to the copy")
            time.sleep(0.1)


@open_bug("that is also how a stopped pool's store is moved")
def test_a_helper_with_a_copy_of_the_store_does_not_shut_out_a_stopped_pool(cluster, tmp_path):  # noqa: F811
    copy = shutil.copytree(cluster.store, tmp_path / "copy")
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0)
    cluster.drain(*SEEDS)
    store = cluster.store
    point_at(cluster, copy)
    cluster.spawn("s1")
    wait_until(lambda: cluster.serves("s1") or "not joining" in log_of(cluster, "s1"), what="its verdict")
    point_at(cluster, store)
    cluster.spawn("s2", "s3")
    expect_soon(lambda: cluster.serves("s2") and cluster.serves("s3"), 6, "those with the store to serve")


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
