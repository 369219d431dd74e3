"""Declaring a run takes longer than one call of `open` lasts."""

import time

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
