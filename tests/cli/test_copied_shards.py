"""A copy of a shard that is at the shard's own location counts as away, until the operator takes it over."""

import re
import shutil
import signal

from cli.test_pool_identity import signal_all
from support.bucket import serve_bucket
from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


def await_advice(pool):
    wait_until(lambda: "older copy of that shard" in pool.run("status", check=False).stdout, 60, "the advice")


def await_a_refused_pack(pool):
    wait_until(lambda: "older copy of that shard" in pool.log_tails(), 60, "a helper to refuse a shard")


def has_counts_of_two_shards(catalog):
    """The note ends with `{0: count, 1: count}`, in MessagePack."""
    notes = catalog.glob(".pools/shard-counts/[!.]*")
    return any(re.search(rb"\x82\x00[^\x00]\x01[^\x00]\Z", note.read_bytes()) for note in notes)


def test_a_running_pool_gives_no_block_to_a_copy_of_a_shard(make_pool, tmp_path):
    shards = [tmp_path / "first", tmp_path / "second"]
    pool = make_pool(3, "--store", "shards://{}|{}".format(*shards), "--catalog", tmp_path / "catalog")
    run = open_run(pool.file, run="r")
    signal_all(pool, signal.SIGSTOP)
    for shard in shards:
        shutil.copytree(shard.rename(shard.with_suffix(".real")), shard)
    signal_all(pool, signal.SIGCONT)
    save(run, 0)
    await_a_refused_pack(pool)
    await_advice(pool)
    assert not RunPaths(tmp_path / "catalog", "jet", "r").published()
    for shard in shards:
        shard.rename(shard.with_suffix(".copy"))
        shard.with_suffix(".real").rename(shard)
    assert_published(pool.settings()["store"], [0])


def test_new_helpers_use_an_older_copy_of_a_shard_only_after_a_take_over(make_pool, monkeypatch, tmp_path):
    catalog = tmp_path / "catalog"
    with serve_bucket(monkeypatch) as first, serve_bucket(monkeypatch) as second:
        pool = make_pool(3, "--store", f"shards://{first.location}|{second.location}", "--catalog", catalog)
        open_run(pool.file, run="r")
        wait_until(lambda: has_counts_of_two_shards(catalog), 60, "the shards' counts")
        pool.down()
        for bucket in first, second:
            bucket.objects = {key: body for key, body in bucket.objects.items() if "shard-counts" not in key}
        save(open_run(pool.up().file, run="r"), 0)
        await_a_refused_pack(pool)
        await_advice(pool)
        assert not any("/steps/" in key for bucket in (first, second) for key in list(bucket.objects))
        pool.run("take-over")
        assert_published(pool.settings()["store"], [0])
        pool.down()
