"""One user's slow windows hold up neither the expiry nor the windows of another."""

import threading
import time

import numpy as np

import tidepool
from support.bucket import serve_bucket
from support.processes import wait_until
from support.sized_runs import write_step


def test_slow_windows_leave_turns_to_another_user(make_pool, connect, monkeypatch):
    begun = []

    def slow_down(method, key, *_):
        if method == "PUT" and "slow." in key and ".pack" in key:
            begun.append(key)
            time.sleep(4)

    def steps_of(name):
        results = tidepool.results(bucket.location)
        return results[name].steps() if name in results else []

    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        bucket.before_answer = slow_down
        ann = connect(pool.token("ann"))
        for member in range(60):
            with ann.open("slow", f"m{member}", writer=0, writers=1).step(0) as step:
                step.put("u", np.ones(8, "float32"), mean_over=1)
        wait_until(lambda: len(begun) >= 3, 30, "the slow windows to begin")
        sim = connect(pool.token("bo")).open("jet", writer=0, writers=1, keep_last=1)
        for number in range(2):
            write_step(sim, number, mean_over=2)
        wait_until(lambda: steps_of("jet") == [1], 90, "the other user's window and expiry")
        assert len(begun) < 40
        pool.kill()


def test_a_share_that_hangs_holds_up_no_window_of_another_user(make_pool, connect, monkeypatch):
    hangs, ended = threading.Event(), threading.Event()

    def hang_once(method, key):
        if method == "PUT" and "slow." in key and ".pack" in key:
            hangs.set()
            ended.wait(60)

    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        bucket.before_answer = hang_once
        try:
            write_step(connect(pool.token("ann")).open("slow", writer=0, writers=1), 0, mean_over=1)
            assert hangs.wait(30)
            sim = connect(pool.token("bo")).open("jet", writer=0, writers=1)
            for number in range(12):
                write_step(sim, number, mean_over=1)
            wait_until(lambda: "jet.over1" in tidepool.results(bucket.location), 20, "the first window")
            tidepool.results(bucket.location)["jet.over1"].wait(11, timeout=20)
        finally:
            ended.set()
            pool.kill()
