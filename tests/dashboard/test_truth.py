"""Under faults, the page, the metrics and `status` say what `generate` measured at the ranks."""

import contextlib
import errno
import functools
import json
import os
import signal
import subprocess
import time

import pytest

from faults.rig.shim import Call, Shim
from support.build import TIDEPOOL
from support.dashboard import await_text, running_dashboard, text_of
from support.etcd import call_etcd, set_space_alarm, tls_context
from support.layout import RunPattern
from support.processes import kill_and_wait, wait_until
from support.small_run import open_run, save

LOOK_S = 0.2
RED_PIXELS = """
    const canvas = document.getElementById(arguments[0]);
    const { data } = canvas.getContext("2d").getImageData(0, 1, canvas.width, 1);
    return data.filter((red, i) => i % 4 === 0 && red > 200).length;"""


@contextlib.contextmanager
def generating(pool, *options, ranks=4):
    """Gives a function that waits for the end of the load, and returns its figures."""
    command = [TIDEPOOL, "generate", pool.dir, "--json", "--simulations", 1, "--ranks", ranks, *options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        try:
            yield lambda: json.loads(process.communicate(timeout=120)[0])
        finally:
            process.kill()


def run_in(status):
    return status["simulations"][0] if status["simulations"] else {}


def status_when(pool, condition):
    """The first status whose run meets the condition."""
    def take():
        status = pool.status()
        return run_in(status) and condition(run_in(status)) and status
    return wait_until(take, timeout=60)


def worst(dashboard, figure):
    return max(sample[figure] or 0 for sample in dashboard.pool()["samples"])


def assert_marked_in_every_chart(browser):
    for chart in "stall-chart", "lag-chart", "chart", "timeline":
        assert browser.execute_script(RED_PIXELS, chart) > 0, chart


def await_health(pool, dashboard, browser):
    wait_until(lambda: pool.status()["healthy"] and dashboard.metric("healthy") == [1], what="health")
    wait_until(lambda: not browser.find_element("id", "notice").is_displayed(), what="the alerts to go")
    assert "Healthy" in pool.run("status").stdout


def test_blocked_ranks_show_with_their_wait_and_its_cause(make_pool, browser, tmp_path):
    """With one step no rank starts late, so the generator's stall is the wait in a call."""
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    pool.run("up", "--helpers", 3, "--staging-limit", "4MiB", env=os.environ | shim.variables)
    shim.set(Call.WRITE, RunPattern(pool.store, "sim-0", "0").steps, error=errno.ENOSPC)
    load = "--run", 0, "--block", "64x64x64", "--kind", "noise", "--bound", "lossless", "--steps", 1
    with (running_dashboard(pool.file, "--interval", LOOK_S) as dashboard,
          generating(pool, *load, ranks=32) as figures):
        browser.get(dashboard.url)
        status = status_when(pool, lambda run: run["blocked_s"] > 5)
        run, seen = run_in(status), time.monotonic()
        assert run["state"] == "blocked" and "staging space" in run["blocked_by"] and not status["healthy"]
        assert run["stall_s"] == run["blocked_s"]
        assert "ranks have waited" in pool.run("status").stdout
        await_text(browser, "#runs", "blocked")
        assert "staging space" in text_of(browser, "#notice")
        assert dashboard.metric("run_stall_seconds")[0] > 4 < dashboard.metric("run_blocked_seconds")[0]
        shim.clear()
        since_seen = time.monotonic() - seen
        measured = figures()
        assert measured["blocks_saved"] == 32

        waited = run_in(pool.status())["worst_stall_s"]
        assert run["blocked_s"] + since_seen - 0.1 < waited
        assert waited == pytest.approx(measured["stall"]["max_s"], abs=0.1 + measured["latest_start_s"])
        wait_until(lambda: worst(dashboard, "stall_s") == waited)
        assert dashboard.metric("run_worst_stall_seconds") == [waited]
        causes = [one["stall_cause"] for one in dashboard.pool()["samples"] if (one["stall_s"] or 0) > 2]
        assert any("staging space" in cause for cause in causes)
        await_text(browser, "#tiles", f"Worst stall, last minute\n{float(f'{waited:.2g}'):g} s")


def test_a_slow_store_shows_as_backlog_and_lag(make_pool, browser, tmp_path):
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    pool.run("up", "--helpers", 3, env=os.environ | shim.variables)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        shim.set(Call.SYNC, pool.store / "sim-0", delay_s=0.3)
        with generating(pool, "--block", "8x8x8", "--steps", 40, "--period", 0.05) as figures:
            status = status_when(pool, lambda run: run["backlog"] >= 30 and run["lag_s"] > 4)
            run = run_in(status)
            assert run["state"] == "behind" and not status["healthy"]
            assert 0 <= run["unpublished_count"] - run["backlog"] <= 2
            await_text(browser, "#runs", "behind")
            assert "publishing is" in text_of(browser, "#notice")
            assert dashboard.metric("run_backlog_steps")[0] >= 20 and dashboard.metric("healthy") == [0]
            assert dashboard.metric("run_state", state="behind") == [1]
            lag_in_metrics, = dashboard.metric("run_lag_seconds")
            shim.clear()
            measured = figures()
        await_health(pool, dashboard, browser)
        longest = measured["publish_lag"]["max_s"]
        assert 3 < lag_in_metrics < longest + 0.5 and run["lag_s"] < longest + 0.5
        assert longest - 2 < worst(dashboard, "lag_s") < longest + 0.5
        last = pytest.approx(measured["steps"][-1]["lag_s"], abs=0.5)
        assert run_in(pool.status())["lag_s"] == last and dashboard.metric("run_lag_seconds") == [last]
        assert dashboard.metric("run_backlog_steps") == [0]


def test_a_store_that_is_away_shows_even_if_nothing_runs(pool, browser):
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#tiles", "Store\nok")
        assert browser.execute_script(RED_PIXELS, "chart") == 0
        aside = pool.store.rename(pool.dir / "aside")
        status = pool.status()
        assert "is it mounted" in status["store"]["error"] and status["etcd"]["ok"] and not status["healthy"]
        await_text(browser, "#tiles", "Store\nfailing")
        assert dashboard.metric("store_up") + dashboard.metric("etcd_up") == [0, 1]
        aside.rename(pool.store)
        await_health(pool, dashboard, browser)
        assert_marked_in_every_chart(browser)
    assert sorted(set(os.listdir(pool.store)) - {".pools"}) == [".ballast", ".tidepool-store"]


@pytest.mark.parametrize("fault, words",
                         [({"error": errno.ENOSPC}, "No space"), ({"delay_s": 600}, "over 2 s")],
                         ids=["full", "hung"])
def test_status_finds_a_store_that_can_be_seen_and_not_written(make_pool, tmp_path, fault, words):
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    pool.run("up", "--helpers", 3, env=os.environ | shim.variables)
    shim.set(Call.WRITE, pool.store, **fault)
    for _ in range(2):
        status = pool.status()
        assert words in status["store"]["error"] and not status["healthy"]
    assert "healthy" not in json.loads(pool.run("status", "--json", "--brief").stdout)


@pytest.mark.parametrize("fault, words", [("dead", "etcd at"), ("out of space", "NOSPACE")])
def test_etcd_shows_as_failing_while_runs_go_on(pool, browser, fault, words):
    call = functools.partial(call_etcd, pool.settings()["etcd"]["endpoints"][0],
                             context=tls_context(pool.dir / "tls"))
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        with generating(pool, "--block", "8x8x8", "--steps", 20, "--period", 0.2) as figures:
            status = status_when(pool, lambda run: run.get("published", 0) > 0)
            kill_and_wait(status["etcd_pids"]) if fault == "dead" else set_space_alarm(call, True)
            measured = figures()
        status = pool.status()
        assert words in status["etcd"]["error"] and status["store"]["ok"] and not status["healthy"]
        assert "NOT HEALTHY" in pool.run("status").stdout
        assert run_in(status)["published"] == measured["publish_lag"]["count"] == 20
        await_text(browser, "#tiles", "etcd\nfailing")
        assert words in text_of(browser, "#notice")
        assert dashboard.metric("etcd_up") + dashboard.metric("healthy") == [0, 0]
        assert worst(dashboard, "stall_s") < measured["stall"]["max_s"] + 0.1
        pool.run("up") if fault == "dead" else set_space_alarm(call, False)
        await_health(pool, dashboard, browser)
        assert_marked_in_every_chart(browser)


def test_a_new_dashboard_sees_a_run_whose_ranks_take_their_time_as_running(pool):
    run = open_run(pool.file)
    save(run, 0, [0])
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        for block in 1, 2:
            until = time.monotonic() + 6
            while time.monotonic() < until:
                shown, = dashboard.pool()["runs"]
                assert shown["state"] == "running" and not shown["troubles"]
                time.sleep(LOOK_S)
            save(run, 0, [block])
        assert run_in(pool.status())["state"] == "running"


def test_a_paused_helper_is_an_alert_and_its_stall_is_what_ranks_measured(pool):
    with running_dashboard(pool.file, "--interval", 1) as dashboard:
        with generating(pool, "--block", "32x32x32", "--steps", 8, "--period", 0.5) as figures:
            status = status_when(pool, lambda run: run.get("published", 0) > 0)
            paused = status["helpers"][0]
            os.kill(paused["pid"], signal.SIGSTOP)
            measured = figures()
        assert f"1 helper not answering: {paused['id']}" in pool.status()["alerts"]
        wait_until(lambda: dashboard.metric("healthy") == [0])
        # Step 0 is left out: the paused helper may be the only one that knows of it.
        longest = max(step["stall_s"] for step in measured["steps"][1:])
        for shown in run_in(pool.status())["worst_stall_s"], worst(dashboard, "stall_s"):
            assert longest - 0.25 < shown < measured["stall"]["max_s"] + 0.25


def test_a_new_dashboard_shows_a_run_that_left_the_pool_with_blocks_missing(make_pool):
    pool = make_pool(3, "--idle-time", 1)
    save(open_run(pool.file), 0, [0, 1])
    wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"])
    status = pool.status()
    assert run_in(status)["state"] == "incomplete" and not status["healthy"]
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        shown, = dashboard.pool()["runs"]
        assert (shown["state"], shown["open"][0]["missing"]) == ("incomplete", "rho 2-3")
