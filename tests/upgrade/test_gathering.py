"""The shards of an earlier release read whole at every point of their upgrade."""

import contextlib
import itertools
import shutil
import signal
import subprocess

import tidepool
from support.bucket import serve_bucket
from support.build import TIDEPOOL, run_tidepool
from support.cluster import Cluster
from upgrade import runs, sites
from upgrade.test_recorded_pools import check_finished_runs, check_steps


def unpack_store(folder):
    shutil.unpack_archive(sites.ARCHIVES / "68db136-shards-stopped.tar.xz", folder)
    return folder / "store"


def check_all(pool):
    for name, kind in runs.UNFINISHED.items():
        check_steps(pool, name, kind, runs.PUBLISHED)
    check_finished_runs(pool)


def test_an_upgrade_that_is_killed_again_and_again_leaves_the_store_whole(tmp_path, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        store = "shards://" + "|".join(bucket.location.replace("?", f"/{shard}?") for shard in "abc")
        with contextlib.closing(Cluster(tmp_path / "site", store=store)) as cluster:
            sites.BucketStore(bucket).load(unpack_store(tmp_path / "unpacked"))

            def spread():
                return [key for key in bucket.objects if key[0] != "a" and "/manifests/" in key]

            def kill_at(is_the_moment):
                changes = itertools.count()
                with subprocess.Popen([TIDEPOOL, "upgrade", cluster.dir]) as upgrade:
                    bucket.before_answer = lambda method, key: (
                        method != "GET" and is_the_moment(method, key, next(changes)) and upgrade.kill())
                bucket.before_answer = lambda method, key: None
                assert upgrade.returncode == -signal.SIGKILL
                check_all(cluster)

            early_reader, before = tidepool.results(store), len(spread())
            kill_at(lambda method, key, count: key == "a/.shards-ready")
            kill_at(lambda method, key, count: count > 100 and "/manifests/" in key)
            refusal = run_tidepool("rm", store, "declared", "--before", 100, check=False).stderr
            assert "tidepool upgrade" in refusal
            kill_at(lambda method, key, count: key.startswith("a/.shards/"))
            assert len(spread()) == before
            kill_at(lambda method, key, count: method == "DELETE" and key[0] == "b" and "/manifests/" in key)
            assert 0 < len(spread()) < before
            kill_at(lambda method, key, count: key == "b/.shard")
            cluster.run("upgrade")
            assert not spread() and "a/.shards-ready" not in bucket.objects
            check_all(cluster)
            assert early_reader["declared"].steps() == runs.PUBLISHED
            run_tidepool("fsck", store)


def test_a_local_pool_gathers_as_it_starts(make_pool, tmp_path):
    folder = unpack_store(tmp_path)
    store = "shards://" + "|".join(str(folder / shard) for shard in "abc")
    pool = make_pool(3, "--store", store)
    pool.store = store
    assert not list(folder.glob("[bc]/*/*/manifests"))
    check_finished_runs(pool)


def test_one_listing_without_the_volume_hides_no_file_from_an_upgrade(tmp_path, monkeypatch):
    with serve_bucket(monkeypatch) as bucket, serve_bucket(monkeypatch) as second:
        places = [bucket.location.replace("?", f"/{shard}?") for shard in "abc"]
        places[1] = second.location.replace("?", "/b?")
        once, second.lock = [], bucket.lock
        second.volume = lambda method, key: once.pop() if once and not key else bucket.objects
        store = "shards://" + "|".join(places)
        with contextlib.closing(Cluster(tmp_path / "site", store=store)) as cluster:
            sites.BucketStore(bucket).load(unpack_store(tmp_path / "unpacked"))
            once.append({})
            cluster.run("upgrade")
            assert not once
            check_all(cluster)
