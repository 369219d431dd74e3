"""Calls for whole steps that must wait while the pool is silent."""

import signal
import subprocess
import sys
import time

import pytest

import tidepool
from support.bucket import serve_bucket
from support.layout import RunPattern, is_manifest, matches
from support.sized_runs import KIB, MIB
from support.writing import paused, published
from writer.ranks import judged

SEND_AGAIN = """
import os, signal, sys, tidepool
signal.signal(signal.SIGINT, lambda *_: os._exit(0))
sim = tidepool.connect(sys.argv[1], uplink="private", open_timeout=120).open("jet", writer=0, writers=1)
for number in range(3):
    with sim.step(number) as step:
        step.put("x", number)
sim.flush()
input("saved\\n")
print("again", flush=True)
with sim.step(1) as step:
    step.put("x", 1)
sim.flush()
"""


def test_beginning_a_step_again_answers_ctrl_c_while_the_pool_is_silent(make_pool):
    pool = make_pool()
    with subprocess.Popen([sys.executable, "-c", SEND_AGAIN, pool.file], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        try:
            assert job.stdout.readline() == "saved\n"
            with paused(pool):
                print(file=job.stdin, flush=True)
                assert job.stdout.readline() == "again\n"
                time.sleep(2)
                job.send_signal(signal.SIGINT)
                job.wait(5)
            assert job.returncode == 0
        finally:
            job.kill()


@pytest.mark.parametrize("size, most", [(100 * KIB, 1000), (0, 25_000)])
def test_steps_that_have_only_attributes_are_held_to_the_buffer(make_pool, connect, size, most):
    pool = make_pool()
    sim = connect(pool.file, buffer_bytes=32 * MIB, wait_timeout=1).open("jet", writer=0, writers=1)
    with paused(pool), pytest.raises(tidepool.Timeout, match="the buffer is full"):
        for number in range(most):
            sim.step(number, attributes={"deck": "x" * size}).submit()


def test_a_writer_may_finish_with_a_step_that_its_worker_wrote(shared_pool):
    with tidepool.connect(shared_pool.file) as rank:
        sim = rank.open("workers", writer=0, writers=1)
        with tidepool.connect(shared_pool.file) as worker:
            worker.open("workers", writer=0, writers=1).step(20).submit()
        published(shared_pool, "workers", 20)
        with paused(shared_pool), pytest.raises(tidepool.Timeout):
            sim.finish(20, timeout=0.3)
        with pytest.raises(tidepool.InvalidBlock, match="has ended step 20 last"):
            sim.finish(21)
        sim.finish(20)
    assert tidepool.results(shared_pool.store)["workers"].state() == "finished"


@pytest.mark.parametrize("under", [[], judged()], ids=["plain", "judged"])
def test_an_exit_inside_a_step_does_not_lose_it_in_silence(shared_pool, under):
    job = subprocess.run([*under, sys.executable, "-c", """
import sys, tidepool
with tidepool.connect(sys.argv[1]) as pool, pool.open("exited", writer=0, writers=1).step(0) as step:
    step.put("residual", 0.1)
    sys.exit(0)""", shared_pool.file], capture_output=True, text=True, timeout=60)
    assert job.returncode != 0 and "begun but never ended" in job.stderr


@pytest.mark.parametrize("seconds", [4, 13])
def test_finish_waits_for_a_slow_close(make_pool, connect, monkeypatch, seconds):
    with serve_bucket(monkeypatch) as bucket:
        sim = connect(make_pool(3, "--store", bucket.location).file).open("jet", writer=0, writers=1)
        sim.step(0).submit()
        tidepool.results(bucket.location)["jet"].wait(0, timeout=30)
        until = time.monotonic() + seconds
        bucket.refuses = lambda key: matches(key, RunPattern().ledgers) and time.monotonic() < until
        sim.finish(0)
        assert any(key.endswith("/closed") for key in list(bucket.objects))


def test_finish_waits_for_publishing_that_stands_still(make_pool, connect, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        sim = connect(make_pool(3, "--store", bucket.location).file).open("jet", writer=0, writers=1)
        until = time.monotonic() + 14
        bucket.refuses = lambda key: is_manifest(key) and time.monotonic() < until
        sim.step(0).submit()
        with pytest.raises(tidepool.Timeout):
            sim.finish(0, timeout=1)
        sim.finish(0)
        assert any(key.endswith("/closed") for key in list(bucket.objects))
