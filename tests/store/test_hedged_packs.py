"""A pack whose write hangs or fails in a single bucket is written again under a new name."""

import threading

from support.bucket import serve_bucket
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


def test_a_write_that_hangs_holds_up_no_step_and_is_tidied_when_it_lands(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        run = open_run(pool.file, run="r")
        for step in range(4):
            save(run, step)
        assert_published(bucket.location, list(range(4)))
        held, released = [], threading.Event()

        def hold_one_pack_of_each_helper(key):
            writer = key.rpartition("/")[2].partition("-")[0]
            if key.endswith(".pack") and not any(writer in other for other in held):
                held.append(key)
                released.wait(100)
            return False

        bucket.refuses = hold_one_pack_of_each_helper
        try:
            save(run, 4)
            assert_published(bucket.location, list(range(5)))
            assert held
        finally:
            released.set()
        wait_until(lambda: set(held) <= set(dict(bucket.written)), what="the losers to land")
        wait_until(lambda: not set(held) & set(bucket.objects), 20, "the losers to go")
