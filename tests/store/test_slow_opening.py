"""Declaring a run takes longer than one call of `open` lasts."""

import time

import pytest

import tidepool
from support.bucket import serve_bucket
from support.small_run import assert_published, open_run, save


def test_a_run_opens_although_each_look_at_its_declaration_is_slow(monkeypatch, make_pool):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        bucket.before_answer = lambda _method, key: time.sleep(1 if key.endswith("/declaration") else 0)
        run = open_run(pool.file, run="r")
        bucket.before_answer = lambda _method, _key: None
        save(run, 0)
        assert_published(bucket.location, [0])
        pool.down()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it takes some 40 requests in a row")
def test_a_new_run_opens_in_the_time_of_25_requests(monkeypatch, make_pool):
    """The last release does."""
    request_s = 0.3
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        bucket.before_answer = lambda _method, _key: time.sleep(request_s)
        with tidepool.connect(str(pool.file), open_timeout=120) as client:
            began = time.monotonic()
            client.open("jet", fields={"u": tidepool.Field((1,), "int8", 1)})
            took = time.monotonic() - began
            bucket.before_answer = lambda _method, _key: None
        pool.down()
    if took > 25 * request_s:
        pytest.fail(f"it took {took:.1f} s")
