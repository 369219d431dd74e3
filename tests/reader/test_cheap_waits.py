"""What a waiting reader asks of the store, and what the pool tells it."""

import contextlib
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support.copying import copy_in_use
from support.folder_bucket import CREDENTIALS, serve_folder
from support.layout import RunPaths
from support.processes import wait_until
from support.writing import paused, published, save

FIELDS = {"u": tidepool.Field((2,), "int32", 1)}


@pytest.fixture
def view(monkeypatch, tmp_path):
    """`view(pool)` gives a server, and a location by which the pool's store is read through it."""
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.ExitStack() as stack:
        def serve(pool, pool_file=None, store=None):
            store = store or pool.store
            server = stack.enter_context(serve_folder(store.parent))
            location = f"s3://{store.name}?{server.endpoint}"
            if pool_file is None:
                return server, location
            file = tmp_path / f"{server.server_port}.toml"
            file.write_text(re.sub(r"(?m)^store = .*", f'store = "{location}"', pool_file.read_text()))
            file.chmod(0o600)
            return server, file
        yield serve


def send(sim, step):
    save(sim, step, "u", 0, (0,), np.int32([step, step]))


def test_a_long_wait_makes_a_request_a_second_and_still_sees_what_comes(shared_pool, view):
    """The readers wait side by side, since each takes 10 s to slow down."""
    waits = {"step": lambda results: results["slow"].wait(1, 120).number,
             "end": lambda results: [step.number for step in results["slow"].follow(2, 120)],
             "timeline": lambda results: next(results.timeline("slow").follow(1, 120)).number,
             "run": lambda results: results.wait("late", 120).name,
             "pool": lambda results: results["slow"].wait(1, 120).number}
    views = {how: view(shared_pool, shared_pool.file if how == "pool" else None) for how in waits}
    with ThreadPoolExecutor(len(waits)) as threads, tidepool.connect(shared_pool.file) as client:
        sim = client.open("slow", fields=FIELDS)
        send(sim, 0)
        published(shared_pool, "slow", 0)
        found = {how: threads.submit(wait, tidepool.results(views[how][1])) for how, wait in waits.items()}
        wait_until(lambda: all(server.asked for server, _ in views.values()), what="the readers to begin")
        time.sleep(12)
        before, began = {how: len(server.asked) for how, (server, _) in views.items()}, time.monotonic()
        time.sleep(4)
        made = {how: len(server.asked) - before[how] for how, (server, _) in views.items()}
        seconds = time.monotonic() - began
        send(sim, 1)
        sim.finish(1)
        client.open("late", fields=FIELDS)
    seen = {how: each.result() for how, each in found.items()}
    assert seen == dict(step=1, end=[], timeline=1, run="late", pool=1)
    one_look = {"timeline": 20, "run": 1}  # For what gives no sign.
    assert all(made[how] <= seconds + 1 + one_look.get(how, 0) for how in waits), made
    assert made["pool"] <= seconds / 4 + 1


@pytest.mark.parametrize("key", ["pool", "token", None])
def test_the_pool_tells_of_a_step_before_the_store_is_asked(make_pool, view, key):
    """Whoever finds a manifest by asking for it reads its first byte twice. Most seeds are no members."""
    pool = make_pool(6)
    file = pool.token("ann") if key == "token" else pool.file
    server, location = view(pool, file if key else None)
    with ThreadPoolExecutor(1) as threads, tidepool.connect(file) as client:
        sim = client.open("told", fields=FIELDS)
        run = tidepool.results(location)["told"]
        steps = threads.submit(lambda: [step.number for step in run.follow(0, 60)])
        for step in range(4):
            time.sleep(1)
            send(sim, step)
        sim.finish(step)
    assert steps.result() == [0, 1, 2, 3]
    peeked = [path for path, part in server.found if part == "bytes=0-0"]
    peeks = [sum(path.endswith(f"manifests/{step:012}") for path in peeked) for step in range(4)]
    assert peeks.count(1) >= 2 if key else peeks.count(2) >= 2, peeks


def test_the_store_alone_says_what_is_published(shared_pool, view, tmp_path):
    """The reader's store is a copy that lags behind the pool, and catches up while the pool is paused."""
    threads = ThreadPoolExecutor(1)
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("lags", "r", fields=FIELDS)
        copy_in_use(shared_pool.store, tmp_path / "copy")
        run = tidepool.results(view(shared_pool, shared_pool.file, tmp_path / "copy")[1])["lags"]
        step = threads.submit(run.wait, 0, 60)
        send(sim, 0)
        published(shared_pool, "lags", 0)
        time.sleep(1)
        assert not step.done()
    with threads, paused(shared_pool):
        for part in "steps", "manifests":
            shutil.copytree(RunPaths(shared_pool.store, "lags", "r").folder / part, tmp_path / part)
            (tmp_path / part).rename(RunPaths(tmp_path / "copy", "lags", "r").folder / part)
        assert step.result()["u"][...].tolist() == [0, 0]


def test_a_forked_child_follows_on_and_leaves_its_parent_s_wait_alone(shared_pool):
    with tidepool.connect(shared_pool.file) as client, ThreadPoolExecutor(1) as threads:
        sim = client.open("forked", fields=FIELDS)
        steps = tidepool.results(shared_pool.file)["forked"].follow(timeout=60)
        first = threads.submit(next, steps)
        time.sleep(0.3)
        send(sim, 0)
        assert first.result().number == 0
        if (child := os.fork()) == 0:
            try:
                os._exit(next(steps).number)
            finally:
                os._exit(99)
        second = threads.submit(next, steps)
        time.sleep(0.3)
        send(sim, 1)
        assert second.result().number == os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 1
