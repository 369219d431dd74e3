"""The dashboard of a live pool: in a browser, as Prometheus reads it, and its guards."""

import itertools
import os
import signal

import numpy as np
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

import tidepool
from support.dashboard import await_text, running_dashboard, text_of
from support.processes import wait_until
from support.small_run import BLOCKS, assert_published, field_at, open_run, save
from support.writing import noise

MARKUP = "<img src=x onerror=\"document.title='run'\"></td>\\n&amp;+%2F#?é"
FIELD = "<b>rho</b>"


def values_at(step):
    return noise((32, 16, 16), seed=step) + 10 * step


@pytest.fixture(scope="module")
def pool(make_module_pool):
    """MARKUP has published steps 100 and 110, and lacks three blocks of 120. "overlap" cannot publish."""
    pool = make_module_pool(4)
    field = tidepool.Field((32, 16, 16), "float32", 4, abs_error=0.01, pictures=True, features_above=11)
    with tidepool.connect(pool.file) as client:
        sim = client.open(MARKUP, run="<i>", first_step=100, step_stride=10, fields={FIELD: field})
        for step, blocks in enumerate([range(4), range(4), [2]]):
            for block in blocks:
                sim.put(100 + 10 * step, FIELD, block, (8 * block, 0, 0), values_at(step)[8 * block:][:8])
        sim.flush()
        overlap = client.open("overlap", fields={"u": tidepool.Field((8,), "float32", 2, lossless=True)})
        for block in range(2):
            overlap.put(0, "u", block, (3 * block,), np.ones(5, "float32"))
        with pytest.raises(tidepool.InvalidBlock, match="overlap"):
            client.close()
    tidepool.results(pool.store)[MARKUP].wait(110, timeout=60)
    return pool


@pytest.fixture(scope="module")
def dashboard(pool):
    with running_dashboard(pool.dir, "--interval", 0.3, "--allow-host", "Pool.example") as dashboard:
        yield dashboard


def choose(browser, name):
    search = browser.find_element(By.ID, "filter")
    wait_until(search.is_displayed)
    search.clear()
    search.send_keys(name[:4])
    await_text(browser, "#runs", name)
    row, = browser.find_elements(By.CSS_SELECTOR, "#runs tr")
    row.click()


def test_the_page_shows_steps_pictures_and_what_is_missing(dashboard, browser):
    browser.get(dashboard.url)
    choose(browser, "overlap")
    await_text(browser, "#open-steps", "At fault: u 0-1")
    choose(browser, MARKUP)
    await_text(browser, "#open-steps", f"Missing: {FIELD} 0-1, 3")
    assert "Step 120" in text_of(browser, "#open-steps") and text_of(browser, "#run-name") == MARKUP

    await_text(browser, "#step-name", "Step 110")
    assert f"{values_at(1).max():.4g}" in text_of(browser, "#step")
    assert "Features" in text_of(browser, "#step")
    heights = "return [...document.querySelectorAll('#step img')].map(image => image.naturalHeight)"
    assert browser.execute_script(heights) == [16, 32, 32] * 2
    browser.find_element(By.ID, "previous").click()
    await_text(browser, "#step-name", "Step 100")
    assert f"{values_at(0).max():.4g}" in text_of(browser, "#step")

    assert browser.title == "Tidepool" and dashboard.key not in browser.current_url
    assert not browser.find_elements(By.CSS_SELECTOR, "img[src=x], #runs i, #field b")
    assert browser.get_log("browser") == []


def test_close_values_long_names_and_the_choice_after_a_reload(make_pool, browser):
    pool = make_pool(3)
    name, run = "pressure-" + "n" * 60, "r" * 60 + "-end"
    fields = {field: tidepool.Field((8, 8), "float64", 1, lossless=True, pictures=True, units="Pa")
              for field in ("a", "p")}
    with tidepool.connect(pool.file) as client:
        for sim in client.open("first", fields=fields), client.open(name, run=run, fields=fields):
            for step, field in itertools.product(range(2), fields):
                sim.put(step, field, 0, (0, 0), np.linspace(101325.15, 101325.35, 64).reshape(8, 8))
            sim.flush()
    with running_dashboard(pool.file, "--interval", 0.3) as dashboard:
        browser.get(dashboard.url)
        await_text(browser, "#runs", name)
        cell = browser.find_elements(By.CSS_SELECTOR, "#runs td:first-child")[1]
        assert run in cell.text and cell.get_property("scrollWidth") <= cell.get_property("clientWidth")
        cell.click()
        await_text(browser, "#run-name", name)
        await_text(browser, "#step-name", "Step 1")
        for text in "Minimum\n101325.15 Pa", "Mean\n101325.25 Pa", "101325.15 to 101325.35 Pa":
            await_text(browser, "#step", text)

        browser.refresh()
        await_text(browser, "#step-name", "Step 1")
        Select(browser.find_element(By.ID, "field")).select_by_value("p")
        browser.find_element(By.ID, "previous").click()
        await_text(browser, "#step-name", "Step 0")
        browser.refresh()
        await_text(browser, "#step-name", "Step 0")
        assert text_of(browser, "#run-name") == name
        assert browser.find_element(By.ID, "field").get_property("value") == "p"


def test_the_page_asks_for_the_key(dashboard, browser):
    browser.get(f"http://{dashboard.address}/")
    wait_until(browser.find_element(By.ID, "key").is_displayed)
    assert "overlap" not in browser.page_source
    assert text_of(browser, "#notice") == ""
    browser.find_element(By.ID, "key").send_keys(dashboard.key[::-1] + "\n")
    await_text(browser, "#notice", "That key is wrong")
    browser.find_element(By.ID, "key").clear()
    browser.find_element(By.ID, "key").send_keys(dashboard.key + "\n")
    await_text(browser, "#runs", "overlap")


def test_the_page_follows_a_resize_a_paused_helper_and_a_stopped_pool(make_pool, browser):
    pool = make_pool(3)
    with running_dashboard(pool.file, "--interval", 0.3) as dashboard:
        browser.get(dashboard.url)
        pool.scale(5)
        await_text(browser, "#tiles", "Active helpers\n5")
        paused = pool.helper_pids()["h0001"]
        os.kill(paused, signal.SIGSTOP)
        await_text(browser, "#unwell", "h0001")
        assert dashboard.metric("helper_up", helper="h0001") == [0]
        save(open_run(pool.file), 0)
        await_text(browser, "#step-name", "Step 0")
        os.kill(paused, signal.SIGCONT)
        wait_until(lambda: not text_of(browser, "#unwell"))
        pool.down()
        await_text(browser, "#notice", "The pool does not answer")
        assert dashboard.metric("up") == [0] and text_of(browser, "#tiles") == ""
        pool.up(3)
        wait_until(lambda: dashboard.metric("helpers", state="active") == [3])


def test_prometheus_reads_the_metrics(dashboard):
    wait_until(lambda: dashboard.metric("run_problem", simulation="overlap") == [1])
    run = {"simulation": MARKUP, "run": "<i>"}
    assert dashboard.metric("run_published_steps_total", **run) == [2]
    assert dashboard.metric("run_missing_blocks", **run) == [3]
    assert dashboard.metric("run_raw_bytes_total", **run) == [0], "both steps are older than the dashboard"
    assert dashboard.metric("run_stall_seconds", **run)[0] > 0 < dashboard.metric("run_lag_seconds", **run)[0]
    assert dashboard.metric("helper_up") == [1] * 4
    assert sum(dashboard.metric("helper_events_total", event="steps_published")) == 2


def test_a_runs_totals_count_each_block_once_though_its_helpers_left_unseen(make_pool):
    pool = make_pool(3)
    with running_dashboard(pool.file, "--interval", 0.3) as dashboard:
        os.kill(dashboard.pid, signal.SIGSTOP)
        run = open_run(pool.file)
        for step in 0, 0, 1:
            save(run, step)
        assert_published(pool.store, [0, 1])
        pool.down()
        pool.up(3)
        os.kill(dashboard.pid, signal.SIGCONT)
        wait_until(lambda: dashboard.metric("run_blocks_total") == [2 * BLOCKS])
        assert dashboard.metric("run_raw_bytes_total") == [2 * field_at(0).nbytes]
        results = tidepool.results(pool.store)["jet"]
        stored = sum(results[step]["rho"].stored_bytes for step in (0, 1))
        assert dashboard.metric("run_encoded_bytes_total") == [stored]


@pytest.mark.parametrize("path", ["/metrics", "/api/pool", "/api/run", "/api/step", "/api/picture"])
def test_data_needs_the_dashboards_own_key(pool, dashboard, path):
    for key in "", dashboard.key[:-1], dashboard.key[::-1], pool.settings()["key"]:
        assert dashboard.request(path, Authorization=f"Bearer {key}").status == 401


def test_other_hosts_and_methods_are_refused(dashboard):
    assert dashboard.address.startswith("127.0.0.1:")
    hosts = {"localhost:1": 200, "[::1]": 200, "pool.example:80": 200, "other.example": 403,
             "localhost.example": 403, "": 403}
    assert {host: dashboard.request("/", Host=host).status for host in hosts} == hosts
    assert dashboard.request("/api/pool", method="POST").status == 405
    assert "default-src 'none'" in dashboard.request("/").getheader("Content-Security-Policy")


@pytest.mark.parametrize("change, status", [
    ({}, 200), ({"name": "../store"}, 404), ({"name": ""}, 400), ({"index": "-1"}, 400), ({"index": 2}, 404),
    ({"file": "preview.npy"}, 400), ({"file": "../x.png"}, 404), ({"field": "absent"}, 404)])
def test_only_published_pictures_are_served(dashboard, change, status):
    query = {"name": MARKUP, "run": "<i>", "index": 0, "field": FIELD, "file": "slice-z.png"}
    response = dashboard.request("/api/picture", query | change)
    assert (response.status, response.body.startswith(b"\x89PNG")) == (status, status == 200)


def test_a_key_file_lasts_and_bad_starts_are_refused(pool, dashboard, tmp_path):
    file = tmp_path / "key"
    for _ in range(2):
        with running_dashboard(pool.file, "--key-file", file) as other:
            assert other.key == file.read_text().strip() != dashboard.key
    assert file.stat().st_mode & 0o777 == 0o600
    file.write_text(pool.settings()["key"])
    assert "the pool's key" in pool.refusal("dashboard", "--key-file", file)
    file.write_text("secret")
    assert "64 hexadecimal digits" in pool.refusal("dashboard", "--key-file", file)
    assert "in use" in pool.refusal("dashboard", "--port", dashboard.address.split(":")[1])
