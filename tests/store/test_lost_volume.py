"""An S3 server lacks its volume for single requests, so that no look at the marker before or after tells."""

import time

import pytest

from support.bucket import serve_bucket
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

OTHER_VOLUMES = {"empty": {}, "another store's": {".tidepool-store": b"another id\n"}}


def keys_with(objects, part):
    return {key for key in list(objects) if part in key and not key.endswith((".witness", ".ok"))}


@pytest.mark.parametrize("other", OTHER_VOLUMES)
@pytest.mark.parametrize("part", ["/steps/", "/manifests/", ".ledgers/"])
def test_what_lands_on_another_volume_is_written_again(make_pool, monkeypatch, part, other):
    with serve_bucket(monkeypatch) as server:
        pool = make_pool(3, "--store", server.location)
        wrong, ends = dict(OTHER_VOLUMES[other]), []

        def volume(method, key):
            if part not in key or ".ballots" in key or key.endswith(".declaration"):
                return server.objects
            if method == "PUT" and not ends:
                ends.append(time.monotonic() + 1)
            return wrong if ends and time.monotonic() < ends[0] else server.objects

        server.volume = volume
        run = open_run(pool.file, run="r")
        save(run, 0)
        wait_until(lambda: keys_with(wrong, part) and time.monotonic() > ends[0])
        assert_published(server.location, [0])
        assert keys_with(wrong, part) <= set(server.objects) or part == "/steps/"


def test_a_listing_of_another_store_s_volume_vouches_for_nothing(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as server:
        pool = make_pool(3, "--store", server.location)
        run = open_run(pool.file, run="r")
        wrong = dict(OTHER_VOLUMES["another store's"])
        server.volume = lambda method, key: wrong if "/steps/" in key or not key else server.objects
        save(run, 0)
        wait_until(lambda: len(keys_with(wrong, "/steps/")) > 6)
        assert not keys_with(server.objects, "/manifests/")
        server.volume = lambda method, key: server.objects
        assert_published(server.location, [0])


def test_witnesses_are_tidied_away(make_pool, s3_server):
    location = s3_server.location(f"witnesses-{time.monotonic_ns()}")
    pool = make_pool(3, "--store", location)
    run = open_run(pool.file, run="r")
    for step in range(3):
        save(run, step)
    assert_published(location, [0, 1, 2])
    volume = next((s3_server.dir / "data/tidepool").glob("witnesses-*"))
    wait_until(lambda: not list(volume.rglob("*.witness")), 45)


def test_a_pack_that_lands_on_a_shard_s_other_volume_is_written_again(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as catalog, serve_bucket(monkeypatch) as shard:
        store = f"shards://{catalog.location}|{shard.location}"
        pool = make_pool(3, "--store", store)
        run = open_run(pool.file, run="r")
        wrong = {}
        shard.volume = lambda method, key: wrong if key.endswith(".pack") else shard.objects
        for step in range(8):
            save(run, step)
        assert_published(store, list(range(8)))
        assert keys_with(dict(shard.written), ".pack")


@pytest.mark.parametrize("depth", [2, 3], ids=["pointer", "declaration"])
def test_a_run_whose_opening_lands_on_another_volume_keeps_what_it_saves(make_pool, monkeypatch, depth):
    with serve_bucket(monkeypatch) as server:
        pool = make_pool(3, "--store", server.location)
        wrong = {}

        def volume(method, key):
            is_first = method == "PUT" and key.endswith("/declaration") and key.count("/") == depth
            return wrong if is_first and not wrong else server.objects

        server.volume = volume
        save(open_run(pool.file, run="r"), 0)
        assert wrong
        assert_published(server.location, [0])


def test_a_run_may_be_named_like_the_folders_that_get_witnesses(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as server:
        pool = make_pool(3, "--store", server.location)
        runs = [open_run(pool.file, run=name) for name in ("epochs", "head", "steps")]
        for run in runs:
            save(run, 0)
        wait_until(lambda: len(keys_with(server.objects, "/manifests/")) == len(runs))
        wait_until(lambda: not any(key.endswith(".witness") for key in list(server.objects)), 10)
