"""No fault or resize counts a step twice or leaves it out, although the snapshots are deleted."""

import contextlib
import glob
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support.build import run_tidepool
from support.layout import RunPaths, await_run
from support.processes import kill_and_wait, wait_until
from support.windows import all_over, check_window, closed_windows, steps_with_files, wait_for_steps
from support.writing import noise

SHAPE = (3, 1024, 1024)  # Two shares.
FIELDS = {"u": tidepool.Field(SHAPE, "float32", 3, abs_error=0.01, mean_over=3, drop_snapshots=True)}
BASE = noise(SHAPE)


def put(sim, steps):
    for step in steps:
        for block in range(3):
            sim.put(step, "u", block, (block, 0, 0), BASE[block:block + 1] + step**2)
    sim.flush()


def check(pool, count, has_late_packs=False):
    """A helper that was paused or has taken over may write a pack of a step that has gone."""
    windows = closed_windows(pool.store, "jet.over3")
    assert windows.steps() == list(range(0, count, 3))
    for first in windows.steps():
        sent = [BASE + step**2 for step in range(count)[first:first + 3]]
        check_window(windows[first], "u", sent, ["mean"])
    wait_for_steps(tidepool.results(pool.store)["jet"], [])
    wait_until(lambda: not glob.glob(f"{pool.store}/.upkeep/runs/*"), timeout=120, what="the work to end")
    run = RunPaths(pool.store, "jet", "0")
    gone_at = [run.manifest(step).stat().st_mtime_ns for step in range(count)]
    for file in run.step_files():
        assert has_late_packs and ".pack" in file.name
        with contextlib.suppress(FileNotFoundError):
            assert file.stat().st_ctime_ns >= gone_at[int(file.parent.name)], "it is not late"
    wait_until(lambda: not steps_with_files(pool, "jet"), timeout=120, what="late packs to go")


def test_helpers_die_pause_and_leave_while_windows_are_computed(make_pool):
    pool = make_pool(5)

    def amid(window):
        wait_until(await_run(pool.store, "jet.over3", "0", timeout=120).step(window).exists, timeout=120)

    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "0", fields=FIELDS)
        first, second, *_ = pool.helper_pids().values()
        put(sim, range(4))
        amid(0)
        os.kill(first, signal.SIGSTOP)
        put(sim, range(4, 7))
        amid(1)
        os.kill(first, signal.SIGCONT)
        put(sim, range(7, 10))
        amid(2)
        kill_and_wait([second])
        pool.scale(7)
        put(sim, range(10, 14))
        pool.scale(3)
        sim.finish(13)
    check(pool, 14, has_late_packs=True)


def test_a_pool_that_is_killed_takes_the_work_up_again(make_pool):
    pool = make_pool(3)
    blocker = pool.store / "jet.over3"
    blocker.write_text("A file in the place of the windows' folder keeps them from being done too soon.")
    with tidepool.connect(pool.file) as client:
        put(client.open("jet", "0", fields=FIELDS), range(4))
    pool.run("close", "jet")
    pool.kill()
    blocker.unlink()
    check(pool.up(), 4)


def test_rivals_with_no_pool_publish_each_window_once(make_pool):
    pool = make_pool(3)
    (pool.store / "jet.over3").touch()
    with tidepool.connect(pool.file) as client:
        put(client.open("jet", "0", fields=FIELDS), range(11))
    pool.run("close", "jet")
    pool.down()
    (pool.store / "jet.over3").unlink()
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda _: pool.run("upkeep", "jet"), range(4)))
    pool.run("upkeep", "jet")
    check(pool, 11)
    assert len(RunPaths(pool.store, "jet.over3", "0").step_files()) == 4 * 3


def test_a_store_on_s3(make_pool, s3_server):
    pool, sent = make_pool(3, "--store", s3_server.location()), noise((25, 8, 8))
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", writer=0, writers=1, keep_last=2)
        for number, values in enumerate(sent):
            with sim.step(number) as step:
                step.put("u", values, **all_over(20))
        sim.finish(24)
    windows = closed_windows(s3_server.location(), "jet.over20")
    check_window(windows[0], "u", sent[:20])
    check_window(windows[20], "u", sent[20:])
    wait_for_steps(tidepool.results(s3_server.location())["jet"], [23, 24])
    assert "Published 0 windows" in run_tidepool("upkeep", s3_server.location(), "jet").stdout


def test_a_rank_that_missed_its_answer_learns_that_a_dropped_step_was_saved(make_pool):
    """The restart makes every helper forget the step."""
    pool, fields = make_pool(3), {"u": tidepool.Field((2,), "int64", 1, mean_over=1, drop_snapshots=True)}

    def send(value):
        with tidepool.connect(pool.file) as client:
            client.open("blocks", "0", fields=fields).put(0, "u", 0, (0,), np.full(2, value))
            with client.open("whole", "0", writer=0, writers=1).step(0) as step:
                step.put("u", [1, 1], mean_over=1, drop_snapshots=True)

    send(1)
    for name in "blocks", "whole":
        manifest = RunPaths(pool.store, name, "0").manifest(0)
        wait_until(lambda: manifest.exists() and manifest.stat().st_size == 0, timeout=120)
    pool.down()
    pool.up()
    send(1)
    with pytest.raises(tidepool.Conflict):
        send(2)
    pool.run("close", "blocks")
    pool.run("rm", "blocks", "--all")
    assert not any(RunPaths(pool.store, "blocks", "0").folder.glob("digests/*"))
