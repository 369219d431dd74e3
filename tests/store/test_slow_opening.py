"""Declaring a run takes longer than one call of `open` lasts."""

import threading
import time

import pytest

import tidepool
from support.bucket import serve_bucket
from support.layout import RunPaths, RunPattern, matches
from support.processes import wait_until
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


class Turns:
    """Numbers each request: one more than the highest that had been answered when it came. Requests take a
    while, so that those which are made side by side overlap, and other helpers are asked to stand in."""

    def __init__(self, last_key):
        self.last_key, self.answered, self.count = last_key, [0], None
        self.opened = threading.Event()

    def __call__(self, method, key):
        if method == "DELETE":  # Nothing may wait for these.
            self.opened.wait(60)
            return
        turn = max(self.answered) + 1
        time.sleep(0.3)
        if method == "PUT" and matches(key, self.last_key):
            self.count = turn
            self.opened.set()
        self.answered.append(turn)


def await_quiet(bucket):
    """Members record the earlier runs' links for a while, which is no part of the next opening."""
    last = [time.monotonic()]
    bucket.before_answer = lambda _method, key: ".ledgers" in key and last.append(time.monotonic())
    wait_until(lambda: time.monotonic() > last[-1] + 1, what="the earlier runs' links")


@pytest.mark.parametrize("earlier_runs", [0, 5, 20])
def test_a_new_run_opens_in_15_requests_in_turn(monkeypatch, make_pool, earlier_runs):
    fields = {"u": tidepool.Field((1,), "int8", 1)}
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        with tidepool.connect(str(pool.file), open_timeout=120) as client:
            for run in range(earlier_runs):
                client.open("jet", run=str(run), fields=fields)
            await_quiet(bucket)
            bucket.before_answer = turns = Turns(RunPattern(name="jet", run="new").link(1))
            client.open("jet", run="new", fields=fields)
            assert turns.opened.wait(30)
            bucket.before_answer = lambda _method, _key: None
        chain = f"{RunPaths(bucket, 'jet', 'new').chain}/.ballots"
        ballots = [key for key, _ in bucket.written if key.startswith(("jet/new/.ballots", chain))]
        pool.down()
    assert turns.count <= 15
    assert len(ballots) == 4, "the declaration and the link each take one ballot and its vote"
