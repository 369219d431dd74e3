"""Stores, pools and folders that pass for others."""

import contextlib
import json
import shutil
import time

import tidepool
from cli.test_clones import clone_machines, start_with_counts
from cli.test_folder_identity import cluster, log_of, point_at, send  # noqa: F401
from open_bugs.expecting import expect, expect_soon, open_bug
from support.bucket import serve_bucket
from support.cluster import SEEDS, Cluster
from support.etcd import set_space_alarm
from support.processes import wait_until
from support.small_run import open_run, save


@open_bug("it looks like the pool itself after a power loss")
def test_a_clone_of_whole_machines_leaves_a_silent_pool_its_run(make_pool, tmp_path):
    pool = start_with_counts(make_pool, tmp_path / "store")
    save(open_run(pool.file, run="r"), 0, [0])
    clone = clone_machines(pool, make_pool(0)).up()
    wait_until(lambda: len(list(tmp_path.glob("store/.pools/moves/[!.]*"))) == 3, 60, "the end of its wait")
    run = open_run(clone.file, run="r")
    expect(tidepool.Outcome.SAVED not in [send(run, 1) for _ in range(10)], "no save in the clone")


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


@open_bug("a helper without a lease offers ranks all that its etcd lists")
def test_a_copy_whose_leases_have_lapsed_leads_no_rank_to_the_first_pool(cluster, tmp_path):  # noqa: F811
    with contextlib.closing(Cluster(tmp_path / "copy", copy_of=cluster)) as copy:
        cluster.start("s1", "a", "b")
        save(open_run(cluster.file, run="r"), 0, [0])
        copy.restore_etcd(cluster.back_up())
        copy.start("s2")
        set_space_alarm(copy.etcd.call, True)  # So that it gets no new lease.
        for lease in copy.etcd.call("lease/leases", {}).get("leases", []):
            with contextlib.suppress(AssertionError):  # It has just ended by itself.
                copy.etcd.call("lease/revoke", lease)

        def is_saved():
            with contextlib.suppress(tidepool.Unavailable, tidepool.Conflict):
                return send(open_run(copy.file, run="r"), 1) == tidepool.Outcome.SAVED

        expect(not any(is_saved() for _ in range(30)), "a block is saved in the first pool")
