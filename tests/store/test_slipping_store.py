"""An S3 server that tests a create's condition and writes in two steps, so that two creates can both win."""

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.layout import is_manifest
from support.processes import wait_until


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        yield server


def slip(bucket, is_chosen):
    """Holds the first create of a key that `is_chosen` until another has won. Returns that key, in a list."""
    held = []

    def between(key):
        if not held and is_chosen(key):
            held.append(key)
            bucket.lock.wait_for(lambda: key in bucket.objects, 60)

    bucket.between = between
    return held


def test_up_refuses_a_server_that_slips_in_only_some_races(bucket, make_pool):
    slip(bucket, lambda key: key.startswith(".probe-") and len(bucket.written) >= 6)
    assert "does not create files exclusively" in make_pool(0).refusal("up", "--store", bucket.location)


def test_a_slip_after_the_start_gives_no_second_result(bucket, make_pool):
    held = slip(bucket, lambda key: is_manifest(key))
    pool = make_pool(3, "--store", bucket.location)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields={"u": tidepool.Field((2,), "int8", 1)})
        sim.put(0, "u", 0, (0,), np.int8([1, 2]))
        sim.flush(60)

        def results():
            return [body for key, body in list(bucket.written) if key in held]

        wait_until(lambda: len(results()) == 2, 90, "a second assembler")
    assert len(set(results())) == 1
    assert list(tidepool.results(bucket.location)["jet"][0]["u"][...]) == [1, 2]
