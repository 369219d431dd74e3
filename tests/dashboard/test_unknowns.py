"""What the page and `status` say while they cannot know: each figure is true, or shown as unknown."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest
from selenium.webdriver.common.by import By

import tidepool
from faults.rig.shim import Call, Shim
from support.dashboard import await_text, running_dashboard, text_of
from support.layout import RunPaths
from support.processes import kill_and_wait, wait_until
from support.small_run import BLOCKS, assert_published, open_run, save

LOOK_S = 0.2
ONE_BLOCK = {"u": tidepool.Field((1,), "int8", 1)}
RANK = """
import sys
from support.small_run import open_run, save
run = open_run(sys.argv[1])
for step in sys.stdin:
    save(run, int(step))
    print(step.strip(), flush=True)
"""


@pytest.fixture
def start_rank():
    """A rank in a process of its own, which saves each step that it is told to."""
    ranks = []

    def start(pool):
        paths = os.pathsep.join([os.environ["PYTHONPATH"], os.path.dirname(os.path.dirname(__file__))])
        ranks.append(subprocess.Popen([sys.executable, "-c", RANK, pool.file], text=True, bufsize=1,
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                      env=os.environ | {"PYTHONPATH": paths}))
        print(0, file=ranks[-1].stdin)
        assert ranks[-1].stdout.readline() == "0\n"
        return ranks[-1]

    yield start
    for rank in ranks:
        with rank:
            rank.kill()


def run_of(pool):
    run, = pool.status()["simulations"]
    return run


def leave_steps_stuck(run):
    """Step 0 lacks a block, and seven whole steps wait behind it."""
    save(run, 0, range(BLOCKS - 1))
    for step in range(1, 8):
        save(run, step)


def resume(pids):
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("in_ledger", [True, False], ids=["a member is awake", "the whole ledger is paused"])
def test_the_stall_grows_while_all_helpers_but_one_are_paused(make_pool, start_rank, browser, in_ledger):
    pool = make_pool(4)
    rank = start_rank(pool)
    helpers, ledger = pool.helpers(), pool.ledger("jet")
    awake = next(helper for helper in helpers if (helper["id"] in ledger) == in_ledger)
    paused = [helper["pid"] for helper in helpers if helper is not awake]
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        def shown():
            return dashboard.pool()["runs"][0]

        browser.get(dashboard.url)
        await_text(browser, "#runs", "running")
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: shown()["state"] == "unknown")
        assert shown()["stall_s"] is None
        await_text(browser, "#tiles", "Worst stall, last minute\nunknown")

        print(1, file=rank.stdin)
        began = time.monotonic()
        wait_until(lambda: shown()["state"] == "blocked")
        while (run := shown())["stall_s"] < 8:
            assert run["state"] == "blocked" and time.monotonic() - began < 20
            time.sleep(LOOK_S)
        asked = time.monotonic() - began
        run = run_of(pool)
        assert run["state"] == "blocked" and asked - 2 < run["stall_s"] < time.monotonic() - began
        assert "blocked" in text_of(browser, "#runs") and "In trouble\n1" in text_of(browser, "#tiles")
        during = {one["stall_cause"] for one in dashboard.pool()["samples"] if (one["stall_s"] or 0) > 4}
        asleep = " ".join(sorted(set(ledger) - {awake["id"]}))
        assert during == {f"jet: members of the run's ledger do not answer: {asleep}"}

        resume(paused)
        assert rank.stdout.readline() == "1\n"
        waited = time.monotonic() - began
        print(2, file=rank.stdin)
        assert rank.stdout.readline() == "2\n"
        wait_until(lambda: shown()["state"] == "running" and shown()["stall_s"] < 2)
        longest = max(dashboard.pool()["samples"], key=lambda sample: sample["stall_s"] or 0)
        assert run["stall_s"] <= longest["stall_s"] < waited + 0.5 and longest["stall_cause"] in during


def test_complete_steps_of_a_run_that_has_left_are_a_backlog_and_an_alert(make_pool):
    pool = make_pool(3, "--idle-time", 1)
    script = ("import os, sys; from dashboard.test_unknowns import leave_steps_stuck, open_run;"
              "run = open_run(sys.argv[1]); leave_steps_stuck(run); os._exit(0)")
    subprocess.run([sys.executable, "-c", script, pool.file], check=True,
                   cwd=os.path.dirname(os.path.dirname(__file__)))
    wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"])
    run = run_of(pool)
    assert (run["state"], run["backlog"], run["lag_s"]) == ("held up", 7, None)
    assert not pool.status()["healthy"]
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        assert dashboard.metric("run_backlog_steps") + dashboard.metric("healthy") == [7, 0]
    pool.run("close", "jet")
    assert run_of(pool)["backlog"] == 7 and pool.status()["healthy"]


@pytest.mark.parametrize("leaving", [signal.SIGKILL, signal.SIGTERM], ids=["one is killed", "all drain"])
def test_a_stuck_run_keeps_its_lag_when_its_ledger_changes(make_pool, leaving):
    pool = make_pool(6)
    leave_steps_stuck(open_run(pool.file))
    stuck = time.monotonic()
    wait_until(lambda: (run_of(pool)["lag_s"] or 0) > 3)
    victims = set(pool.ledger("jet")[:1 if leaving == signal.SIGKILL else 3])
    pids = pool.helper_pids()
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        for victim in victims:
            os.kill(pids[victim], leaving)

        def has_moved():
            run, = dashboard.pool()["runs"]
            assert run["troubles"] and (run["lag_s"] is None or run["lag_s"] > 3)
            return run["lag_s"] and not victims & set(run["ledger"])
        wait_until(has_moved, timeout=60)
    least = time.monotonic() - stuck
    run = run_of(pool)
    assert run["lag_s"] > least - 0.1 and run["state"] == "held up"


def test_a_writer_that_has_closed_is_not_silent_though_its_child_has_its_sockets(pool):
    script = """
import os, sys, time, numpy, tidepool
with tidepool.connect(sys.argv[1], uplink="private") as client:
    run = client.open("jet", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
    run.put(0, "u", 0, (0,), numpy.ones(1, "float32"))
    run.flush()
    if os.fork() == 0:
        sys.stdin.read()
        os._exit(0)
"""
    with subprocess.Popen([sys.executable, "-c", script, pool.file], stdin=subprocess.PIPE) as writer:
        assert writer.wait(timeout=60) == 0
        time.sleep(7)
        assert not run_of(pool)["stall_unknown"]


def await_leaving(pool):
    wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"])


@contextlib.contextmanager
def between_two_looks(dashboard):
    os.kill(dashboard.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(dashboard.pid, signal.SIGCONT)


@pytest.mark.parametrize("was", ["live", "idle"])
def test_a_run_that_is_closed_between_two_looks_is_shown_as_closed(make_pool, was):
    pool = make_pool(3, "--idle-time", 2)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        with tidepool.connect(str(pool.file)) as client:
            client.open("jet", fields=ONE_BLOCK).put(0, "u", 0, (0,), np.int8([7]))
        wait_until(lambda: dashboard.metric("run_blocks_total") == [1], what="the run")
        if was == "idle":
            await_leaving(pool)
        with between_two_looks(dashboard):
            pool.run("close", "jet")
            await_leaving(pool)
        wait_until(lambda: [run["state"] for run in dashboard.pool()["runs"]] == ["closed"], 10, "the close")
        assert not dashboard.metric("run_blocks_total")


def test_the_namesake_of_an_archived_run_has_its_own_totals(make_pool, tmp_path):
    def write(steps):
        with tidepool.connect(str(pool.file)) as client:
            run = client.open("jet", run="r", fields=ONE_BLOCK)
            for step in range(steps):
                run.put(step, "u", 0, (0,), np.int8([7]))
        tidepool.results(str(pool.store))["jet"].wait(steps - 1, timeout=30)

    pool = make_pool(3, "--idle-time", 2)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        write(3)
        wait_until(lambda: dashboard.metric("run_blocks_total") == [3], what="the first run")
        with between_two_looks(dashboard):
            await_leaving(pool)
            (pool.store / "jet/r").rename(tmp_path / "archived")
            write(2)
        wait_until(lambda: dashboard.metric("run_blocks_total") == [2], 10, "the namesake's blocks")


def test_the_totals_of_a_resumed_run_leave_out_its_history(make_pool):
    pool = make_pool(3, "--idle-time", 2)
    with tidepool.connect(str(pool.file)) as client:
        client.open("jet", run="r", fields=ONE_BLOCK).put(0, "u", 0, (0,), np.int8([7]))
    await_leaving(pool)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        with tidepool.connect(str(pool.file)) as client:
            run = client.open("jet", run="r", fields=ONE_BLOCK)
            wait_until(lambda: dashboard.metric("run_published_steps_total") == [1], what="the run")
            run.put(1, "u", 0, (0,), np.int8([7]))
        wait_until(lambda: dashboard.metric("run_published_steps_total") == [2], what="the step")
        time.sleep(5 * LOOK_S)
        wait_until(lambda: dashboard.metric("run_blocks_total") == [1], 10, "its one block")


def leave_unfinished(pool, blocks):
    save(open_run(pool.file), 0, blocks)
    pool.run("close", "jet")
    await_leaving(pool)


def test_an_unfinished_run_that_is_moved_back_is_listed_again(make_pool, tmp_path):
    pool = make_pool(3, "--idle-time", 1)
    leave_unfinished(pool, [0])
    for _ in range(2):
        assert run_of(pool)["unpublished_count"] == 1
        (pool.store / "jet/0").rename(tmp_path / "archived")
        assert not pool.status()["simulations"] and not pool.status()["simulations"]
        (tmp_path / "archived").rename(pool.store / "jet/0")
        assert json.loads(pool.run("status", "--json", "--simulation", "jet").stdout)["simulations"]
    assert run_of(pool)["unpublished_count"] == 1
    pool.run("rm", "jet", "--all")
    assert not pool.status()["simulations"] and not list(pool.store.glob(".unfinished/*/*"))


def test_runs_that_are_away_are_not_counted_or_taken_for_others(make_pool, tmp_path):
    pool = make_pool(3, "--idle-time", 1)
    leave_unfinished(pool, [0])
    [note] = pool.store.glob(".unfinished/*/*")
    for copy in range(250):
        note.with_name(f"{note.name}{copy}").write_bytes(note.read_bytes())
    (pool.store / "jet/0").rename(tmp_path / "archived")
    wait_until(lambda: not pool.status()["alerts"], what="the notes not to count")
    leave_unfinished(pool, [0, 1])
    status = pool.status()
    [namesake] = status["simulations"]
    assert namesake["unpublished"][0]["saved"] == 2 and not status["alerts"]


def test_a_closed_run_that_is_damaged_is_an_alert(pool):
    save(open_run(pool.file), 0, [0])
    pool.run("close", "jet")
    max(RunPaths(pool.store, "jet", "0").ledgers.iterdir()).write_bytes(b"not a ledger")
    assert any("cannot be read" in alert for alert in pool.status()["alerts"])


def test_a_slow_store_never_leaves_one_runs_results_under_anothers_name(pool, browser, tmp_path, monkeypatch):
    for name, steps in ("first", [0]), ("second", [0, 1]):
        run = open_run(pool.file, name)
        for step in steps:
            save(run, step)
        assert_published(pool.store, steps, name)
    shim = Shim(tmp_path / "rule")
    for name, value in shim.variables.items():
        monkeypatch.setenv(name, value)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#step-name", "Step 0")
        assert text_of(browser, "#run-name") == "first" and "Mean" in text_of(browser, "#step")
        shim.set(Call.OPEN, pool.store / "second", delay_s=2)
        browser.find_elements(By.CSS_SELECTOR, "#runs tr")[1].click()
        assert text_of(browser, "#run-name") == "second"
        assert "Mean" not in text_of(browser, "#step") and text_of(browser, "#step-name") == ""
        shim.await_strike()

        browser.find_element(By.ID, "filter").send_keys("fir")
        await_text(browser, "#step-name", "Step 0")
        assert text_of(browser, "#run-name") == "first"
        shim.clear()
        browser.find_element(By.ID, "filter").send_keys("x")
        assert text_of(browser, "#run-name") == "No simulation" and text_of(browser, "#step") == ""
        assert "tidepool ls" in text_of(browser, "#elsewhere")


def test_the_page_says_at_once_that_its_dashboard_is_silent(pool, browser):
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#tiles", "etcd\nok")
        os.kill(dashboard.pid, signal.SIGSTOP)
        wait_until(lambda: text_of(browser, "#tiles") == "", timeout=8, what="the tiles to go")
        assert "has not answered" in text_of(browser, "#notice")
        os.kill(dashboard.pid, signal.SIGCONT)
        await_text(browser, "#tiles", "etcd\nok")


def test_an_etcd_that_has_lost_a_member_is_an_alert(make_pool, browser):
    pool = make_pool(3, "--etcd-members", 3)
    kill_and_wait(wait_until(lambda: (status := pool.status())["healthy"] and status)["etcd_pids"][:1])
    status = wait_until(lambda: (status := pool.status())["etcd"]["ok"] and status)
    assert any("etcd has members that do not answer" in alert for alert in status["alerts"])
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#tiles", "etcd\ndegraded")


@pytest.mark.parametrize("idle_s", [1, 60], ids=["out of etcd", "still in etcd"])
def test_a_deleted_run_leaves_the_page(make_pool, idle_s):
    pool = make_pool(3, "--idle-time", idle_s)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        save(open_run(pool.file), 0)
        wait_until(lambda: dashboard.pool()["runs"])
        pool.run("close", "jet")
        if idle_s == 1:
            wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"])
        pool.run("rm", "jet", "--run", "0", "--all")
        time.sleep(5)
        assert not dashboard.pool()["runs"] and not pool.status()["simulations"]
