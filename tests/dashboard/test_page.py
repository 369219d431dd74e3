"""The page holds still under a reader's hands, and shows only what the store has now."""

import errno
import os
import re
import signal

import numpy as np
import pytest
from selenium.webdriver.common.by import By

import tidepool
from faults.rig.shim import Call, Shim
from support.dashboard import await_text, running_dashboard, text_of
from support.processes import wait_until
from support.small_run import assert_published, open_run, save
from support.writing import noise

LOOK_S = 0.2
ONE_CELL = {"u": tidepool.Field((1,), "int8", 1)}
SELECT = """
    const text = document.querySelector(arguments[0]).firstChild;
    const start = text.data.indexOf(arguments[1]);
    getSelection().setBaseAndExtent(text, start, text, start + arguments[1].length);"""


def write(pool, name, values, fields=ONE_CELL):
    with tidepool.connect(pool.file) as client:
        run = client.open(name, run="r", fields=fields)
        for step, value in enumerate(values):
            for field in ["u"] if step else fields:
                run.put(step, field, 0, (0,), np.int8([value]))
    tidepool.results(pool.store)[name].wait(len(values) - 1, timeout=30)


def await_refreshes(browser, count=2):
    script = "return performance.getEntries().filter((one) => one.name.includes('api/pool')).length"
    goal = browser.execute_script(script) + count
    wait_until(lambda: browser.execute_script(script) >= goal)


def test_a_namesake_shows_its_own_results(make_pool, browser, tmp_path):
    pool = make_pool(3, "--idle-time", 2)
    write(pool, "jet", [11, 11, 11])
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#step", "Mean\n11")
        os.kill(dashboard.pid, signal.SIGSTOP)
        wait_until(lambda: not pool.status()["simulations"])
        (pool.store / "jet/r").rename(tmp_path / "archived")
        write(pool, "jet", [77, 77])
        os.kill(dashboard.pid, signal.SIGCONT)
        await_text(browser, "#step", "Mean\n77")
        assert text_of(browser, "#step-name") == "Step 1" and len(dashboard.pool()["runs"]) == 1
        assert dashboard.request("/api/step", {"name": "jet", "run": "r", "uid": 1, "index": 0}).status == 404


def test_the_median_of_a_skewed_field_is_shown_with_its_error(pool, browser):
    values = np.exp(2 * noise((64, 64, 64)))
    with tidepool.connect(pool.file) as client:
        field = tidepool.Field(values.shape, "float32", 1, lossless=True)
        client.open("skewed", fields={"u": field}).put(0, "u", 0, (0, 0, 0), values)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#step", "Median")
        median, error = map(float, re.findall(r"Median\n(\S+) ± (\S+)", text_of(browser, "#step"))[0])
    assert abs(median - np.median(values)) <= error < 0.2


def test_deleted_steps_leave_the_page(pool, browser):
    write(pool, "jet", range(10, 16), ONE_CELL | {"mask": tidepool.Field((1,), "int8", 1, static=True)})
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#step-name", "Step 5")
        for _ in range(3):
            browser.find_element(By.ID, "previous").click()
        await_text(browser, "#step-name", "Step 2")
        pool.run("rm", "jet", "--before", 4)
        await_text(browser, "#step-name", "Step 4")
        browser.find_element(By.ID, "previous").click()
        await_text(browser, "#step-name", "Step 0")  # It holds the static field.
        browser.find_element(By.ID, "next").click()
        await_text(browser, "#step-name", "Step 4")


@pytest.mark.parametrize("width", [1440, 900])
def test_the_step_buttons_stay_where_they_are(pool, browser, width):
    def places():
        return [browser.find_element(By.ID, button).rect for button in ("previous", "next")]

    browser.set_window_size(width, 900)
    run = open_run(pool.file, first_step=9, step_stride=10**12)
    save(run, 9)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#step-name", "Step 9")
        before = places()
        save(run, 9 + 10**12)
        await_text(browser, "#step-name", "Step 1000000000009")
        assert places() == before
        save(run, 9 + 2 * 10**12, [0])
        save(run, 9 + 3 * 10**12)
        save(run, 9 + 4 * 10**12)
        save(open_run(pool.file, "other"), 0)
        os.kill(pool.helper_pids()["h0004"], signal.SIGSTOP)
        for selector, text in ("#notice", "not answering"), ("#open-steps", "Missing"), ("#runs", "other"):
            await_text(browser, selector, text)
        assert places() == before


def test_a_refresh_keeps_selected_text_and_the_chosen_run(pool, browser):
    save(open_run(pool.file, "first"), 0)
    run = open_run(pool.file, "stuck")
    save(run, 0, [0])
    save(run, 1)
    save(run, 2)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#notice", "lacks blocks")
        browser.find_element(By.CSS_SELECTOR, "#runs tr").click()
        await_text(browser, "#open-steps", "Missing")
        texts = {"#open-steps p": "rho 1-3", "#notice li": "lacks blocks", "#runs td": "stuck"}
        for selector, words in texts.items():
            browser.execute_script(SELECT, selector, words)
            await_refreshes(browser)
            assert browser.execute_script("return getSelection().toString()") == words
        browser.find_element(By.ID, "filter").send_keys("f")
        assert text_of(browser, "#run-name") == "first"
        browser.find_element(By.ID, "filter").send_keys("\b")
        assert text_of(browser, "#run-name") == "stuck"


def test_no_line_is_drawn_for_a_pool_that_does_not_answer(pool, browser):
    lowest_line = """
        const canvas = document.getElementById("chart");
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        const last = data.findLastIndex((red, i) => i % 4 === 0 && red < 120 && data[i + 1] > 200);
        return last / data.length;"""
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#tiles", "Active helpers\n4")
        pool.kill()
        await_text(browser, "#notice", "The pool does not answer")
        assert 0 < browser.execute_script(lowest_line) < 0.5


def test_a_run_that_lacks_a_crashed_ranks_block_stays_an_alert_and_sorts_first(make_pool, browser):
    pool = make_pool(3, "--idle-time", 1)
    with tidepool.connect(pool.file) as client:
        crashed = client.open("zeta", fields={"u": tidepool.Field((2,), "int8", 2)})
        for step in range(3):
            crashed.put(step, "u", 0, (0,), np.int8([7]))
        crashed.flush()
        client.close(timeout=0)
    wait_until(lambda: not pool.ledger("zeta"))
    running = open_run(pool.file, "alpha")
    save(running, 0)
    alert = "zeta, run 0: its writers have gone, and step 0 lacks 1 block. Send them, or close the run"
    wait_until(lambda: pool.status()["alerts"] == [alert])
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#notice", alert)
        assert text_of(browser, "#runs td").startswith("zeta") and dashboard.metric("healthy") == [0]
        pool.run("close", "zeta")
        wait_until(lambda: dashboard.metric("healthy") == [1] and pool.status()["healthy"])


@pytest.mark.parametrize("fault", [{"error": errno.EIO}, {"delay_s": 600}], ids=["failing", "hung"])
def test_a_store_outage_blames_no_ended_run_and_delays_no_look(make_pool, tmp_path, fault):
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    pool.up(3)
    with running_dashboard(pool.file, "--interval", LOOK_S) as dashboard:
        for i in range(6):
            write(pool, f"ended{i}", [1])
            if i % 2:
                pool.run("close", f"ended{i}")
        pool.down()  # That puts the open ones in the store too.
        pool.run("up", env=os.environ | shim.variables)
        live = open_run(pool.file)
        save(live, 0)
        assert_published(pool.store, [0])
        wait_until(lambda: sum(not run["ledger"] for run in dashboard.pool()["runs"]) == 6)
        shim.set(Call.ANY_FILE | Call.STAT, pool.store, **fault)
        for step in 1, 2:
            save(live, step)
        wait_until(lambda: any("jet, run 0: publishing" in alert for alert in dashboard.pool()["alerts"]))
        looks = len(dashboard.pool()["samples"])
        status = pool.status()
        wait_until(lambda: len(dashboard.pool()["samples"]) > looks + 20, 20, "looks at the pool")
        for alerts in status["alerts"], dashboard.pool()["alerts"]:
            assert "The store takes no writes" in alerts[0] and not any("ended" in alert for alert in alerts)


def test_the_fields_of_whole_steps_come_and_go(pool, browser):
    with (tidepool.connect(pool.file) as client,
          running_dashboard(pool.file, "--interval", LOOK_S) as dashboard):
        sim = client.open("blast", writer=0, writers=1)
        with sim.step(41) as step:
            step.put("rho", np.float32([11]), start=(0,), shape=(1,), units="kg")
        browser.get(dashboard.url)
        await_text(browser, "#step", "Mean\n11 kg")
        with sim.step(77) as step:
            step.put("dt", 5.0)
        await_text(browser, "#step", "not in this step")
        assert text_of(browser, "#step-name") == "Step 77"
        browser.find_element(By.CSS_SELECTOR, "#field [value=dt]").click()
        await_text(browser, "#step", "5 (float64)")
