"""On S3 a create that fails may leave its vote, and the next caller then writes those bytes."""

import time

import numpy as np

import tidepool
from support.bucket import serve_bucket
from support.layout import RunPattern, matches
from support.processes import wait_until

FIELDS = {"u": tidepool.Field((2,), "int8", 2)}


def save(pool, block):
    sim = tidepool.connect(pool.file).open("jet", run="r", fields=FIELDS)
    sim.put(0, "u", block, (block,), np.int8([block]))
    sim.flush(60)


def has_vote(bucket):
    return any(key.endswith(".value") for key in list(bucket.objects))


def test_a_resume_that_failed_does_not_keep_the_run_from_another_pool(monkeypatch, make_pool):
    with serve_bucket(monkeypatch) as bucket:
        first, second = (make_pool(3, "--store", bucket.location) for _ in range(2))
        with tidepool.connect(first.file) as client:
            sim = client.open("jet", run="r", fields=FIELDS)
            sim.put(0, "u", 0, (0,), np.int8([0]))
        first.down()
        first.up()
        bucket.refuses = lambda key: matches(key, RunPattern().link(3))
        client = tidepool.connect(first.file, uplink="private")
        client.open("jet", run="r", fields=FIELDS)
        client.close(timeout=0)
        time.sleep(8)  # Its helpers stop trying.
        assert has_vote(bucket)
        bucket.refuses = lambda key: False
        wait_until(lambda: not has_vote(bucket), what="the link to be decided")
        first.down()
        save(second, 1)
        assert list(tidepool.results(bucket.location)["jet"].wait(0, timeout=30)["u"][...]) == [0, 1]
        second.down()
