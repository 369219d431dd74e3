"""A slow or full store must not keep helpers from recovering."""

import base64
import contextlib
import signal
import time

import numpy as np
import pytest

import tidepool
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
    prefix = cluster.settings()["etcd"]["prefix"]
    keys = {name: base64.b64encode(f"{prefix}pool/anchor{end}".encode()).decode()
            for name, end in (("key", "/"), ("range_end", "0"))}
    return int(cluster.etcd.call("kv/range", keys)["kvs"][0]["version"])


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


def test_a_blocked_writer_does_not_pile_up_reads_of_a_slow_store(bucket, cluster):
    reads = []

    def delay(_method, key):
        if key.endswith("/declaration"):
            reads.append(key)
            time.sleep(12)

    wait_until(lambda: ".pools/upgraded" in bucket.objects, what="the one walk, which reads declarations too")
    client = tidepool.connect(cluster.file)
    run = client.open("jet", run="r", fields={"u": tidepool.Field((2,), "int8", 2)})
    run.put(0, "u", 0, (0,), np.int8([1]))
    run.flush(timeout=60)
    cluster.signal(signal.SIGKILL, "s2", "s3")
    bucket.before_answer = delay
    run.put(0, "u", 1, (1,), np.int8([1]))
    with pytest.raises(tidepool.Timeout):
        run.flush(timeout=9)
    with contextlib.suppress(tidepool.Error):
        client.close(timeout=0)
    assert 0 < len(reads) <= 4  # One for the writer, and the ledger's own.
