"""What the page and `status` say while they cannot know: each figure is true, or shown as unknown."""

import json
import os
import signal
import subprocess
import sys
import time

import pytest
from selenium.webdriver.common.by import By

from faults.rig.shim import Call, Shim
from support.dashboard import await_text, running_dashboard, text_of
from support.processes import kill_and_wait, wait_until
from support.small_run import BLOCKS, assert_published, open_run, save

LOOK_S = 0.2
RANK = """
import sys
from support.small_run import open_run, save
run = open_run(sys.argv[1])
for step in sys.stdin:
    save(run, int(step))
    print(step.strip(), flush=True)
"""


class Untrue(Exception):
    pass


def known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=Untrue, reason=reason)


def expect(truth):
    if not truth:
        raise Untrue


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


@pytest.mark.xfail(strict=False, raises=Untrue, reason="only a rank's requests tell the pool of its wait")
def test_a_run_is_not_green_while_all_helpers_but_one_are_paused(pool, start_rank):
    rank = start_rank(pool)
    pids = pool.helper_pids()
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        awake = pool.ledger("jet")[0]
        for helper in pids.keys() - {awake}:
            os.kill(pids[helper], signal.SIGSTOP)
        print(1, file=rank.stdin)
        states = set()
        time.sleep(5)
        for _ in range(20):
            time.sleep(LOOK_S)
            states.add(dashboard.pool()["runs"][0]["state"])
    expect(not states & {"running", "idle"})


@known_bug("the backlog comes only from the members of a ledger")
def test_complete_steps_of_a_run_that_has_left_are_a_backlog_and_an_alert(make_pool):
    pool = make_pool(3, "--idle-time", 1)
    script = ("import os, sys; from dashboard.test_unknowns import leave_steps_stuck, open_run;"
              "run = open_run(sys.argv[1]); leave_steps_stuck(run); os._exit(0)")
    subprocess.run([sys.executable, "-c", script, pool.file], check=True,
                   cwd=os.path.dirname(os.path.dirname(__file__)))
    wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"])
    expect(run_of(pool)["backlog"] == 7 and not pool.status()["healthy"])


@known_bug("each ledger's clock starts from nothing")
def test_a_stuck_run_keeps_its_lag_when_its_ledger_changes(pool):
    leave_steps_stuck(open_run(pool.file))
    stuck = time.monotonic()
    wait_until(lambda: (run_of(pool)["lag_s"] or 0) > 3)
    victim = pool.ledger("jet")[0]
    kill_and_wait([pool.helper_pids()[victim]])
    wait_until(lambda: victim not in pool.ledger("jet"), timeout=60)
    time.sleep(2)
    least = time.monotonic() - stuck
    expect((run_of(pool)["lag_s"] or 0) > least - 1)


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


@known_bug("the check asks only whether etcd takes a write")
def test_an_etcd_that_has_lost_a_member_is_an_alert(make_pool):
    pool = make_pool(3, "--etcd-members", 3)
    kill_and_wait(pool.status()["etcd_pids"][:1])
    status = wait_until(lambda: (status := pool.status())["etcd"]["ok"] and status)
    expect(any("etcd" in alert for alert in status["alerts"]))


@known_bug("the page keeps a run that has left for ten minutes, and never looks whether it was deleted")
def test_a_deleted_run_leaves_the_page(make_pool):
    pool = make_pool(3, "--idle-time", 1)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        save(open_run(pool.file), 0)
        wait_until(lambda: dashboard.pool()["runs"])
        pool.run("close", "jet")
        wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"])
        pool.run("rm", "jet", "--run", "0", "--all")
        time.sleep(5)
        expect(not dashboard.pool()["runs"])
