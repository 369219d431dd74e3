"""A slow or full store must not keep helpers from recovering."""

import base64
import contextlib
import time

import pytest

from support.bucket import serve_bucket
from support.cluster import Cluster
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

SEEDS = ("s1", "s2", "s3")


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        yield server


@pytest.fixture
def cluster(bucket, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site", store=bucket.location)) as made:
        made.start(*SEEDS)
        yield made


def anchors_so_far(cluster):
    key = base64.b64encode(f"{cluster.settings()['etcd']['prefix']}pool/anchor".encode()).decode()
    return int(cluster.etcd.call("kv/range", {"key": key})["kvs"][0]["version"])


def test_restarted_helpers_settle_on_one_anchor_although_their_files_are_slow_to_find(bucket, cluster):
    found = []

    def delay(method, key):
        if key.startswith(".probe-") and bucket.objects.get(key) == b"":
            time.sleep(6 if method == "GET" else 2)
            found.extend([key] * (method == "GET"))

    before = anchors_so_far(cluster)
    cluster.kill()
    bucket.before_answer = delay
    cluster.start(*SEEDS)
    wait_until(lambda: len(set(found)) >= 2, what="the files of two helpers to be found")
    save(open_run(cluster.file), 0)
    assert_published(cluster.store, [0])
    assert anchors_so_far(cluster) == before + 1


def test_a_helper_joins_and_stays_while_the_store_has_room_only_for_empty_files(bucket, cluster):
    bucket.full = bucket.takes_empty_files = True
    cluster.start("n1")
    time.sleep(6)  # By then one that alone lacks the store stands aside.
    assert "drains" not in (cluster.dir / "n1.log").read_text()
