"""The page names a writer that has stopped in a step, and a shard that is ill."""

import contextlib
import errno
import itertools
import subprocess
import sys

import pytest
from selenium.webdriver.common.by import By

from faults.conftest import make_drill, make_site  # noqa: F401
from faults.rig.shim import Call
from faults.test_space import fill, small_store  # noqa: F401
from support.dashboard import await_text, running_dashboard, text_of
from support.processes import wait_until
from support.sized_runs import KIB, Noise

HANG_IN_STEP_100 = """
import sys, tidepool, numpy as np
sim = tidepool.connect(sys.argv[1]).open("jet", writer=0, writers=1)
for number in 0, 50, 100:
    with sim.step(number) as step:
        step.put("u", np.random.random(2**17))
        if number == 100:
            sim.flush(timeout=60)
            sys.stdin.read()
"""


@contextlib.contextmanager
def writer_in_step_100(pool):
    with subprocess.Popen([sys.executable, "-c", HANG_IN_STEP_100, pool.file], stdin=subprocess.PIPE) as job:
        try:
            wait_until(lambda: any(step["step"] == 100 for run in pool.status()["simulations"]
                                   for step in run.get("unpublished", [])), what="step 100 to show")
            yield job
        finally:
            job.kill()


@contextlib.contextmanager
def watching(browser, pool):
    with running_dashboard(pool.file, "--interval", 0.2) as dashboard:
        browser.get(dashboard.url)
        yield dashboard


def await_calm(browser):
    wait_until(browser.find_element(By.ID, "calm").is_displayed, what="nothing to need attention")


def test_an_only_writer_that_hangs_in_a_step_is_an_alert_until_it_ends_it(make_pool, browser):
    pool = make_pool()
    with writer_in_step_100(pool) as job, watching(browser, pool):
        wait_until(lambda: "no writer has ended step 100, and writer 0" in text_of(browser, "#notice"), 90,
                   "the alert")
        assert "jet" in text_of(browser, "#notice") and "held up" in text_of(browser, "#runs")
        await_text(browser, "#open-steps", "Step 100")
        job.stdin.close()
        await_calm(browser)


def test_an_only_writer_that_was_killed_in_a_step_is_an_alert_on_a_later_dashboard(make_pool, browser):
    pool = make_pool(3, "--idle-time", 2)
    with writer_in_step_100(pool):
        pass
    wait_until(lambda: "No simulations" in pool.run("status", "--brief").stdout, 60, "the run to leave")
    with watching(browser, pool):
        await_text(browser, "#notice", "step 100 lacks the arrays of 1 writer (writer 0)")
        pool.run("close", "jet")
        await_calm(browser)
    assert pool.status()["healthy"]


def site_on(make, shards):
    for shard in shards:
        shard.mkdir()
        (shard / ".tidepool-store").touch()
    return make(3, store="shards://" + "|".join(map(str, shards)))


def assert_steady(dashboard, text, meanwhile=lambda: None):
    """At each of the next ten looks."""
    for _ in range(10):
        meanwhile()
        last = dashboard.pool()["samples"][-1]["unix_ms"]
        wait_until(lambda: dashboard.pool()["samples"][-1]["unix_ms"] > last, what="another look")
        assert any(text in alert for alert in dashboard.pool()["alerts"])


def test_a_full_shard_is_a_steady_alert(small_store, make_site, browser, tmp_path):  # noqa: F811
    shards = [tmp_path / "first", small_store / "second", tmp_path / "third"]
    site = site_on(make_site, shards)
    (small_store / "crumb").write_bytes(bytes(256 * KIB))
    fill(small_store / "neighbour")
    (small_store / "crumb").unlink()  # So small files still fit.
    alert = f"Shard 1, at {shards[1]}, is full"
    with watching(browser, site) as dashboard:
        await_text(browser, "#notice", alert)
        assert_steady(dashboard, alert)
        assert dashboard.metric("shard_up", shard="1", cause="store_full") == [0]
        (small_store / "neighbour").unlink()
        await_calm(browser)


@pytest.mark.parametrize("fault, words", [({"error": errno.EROFS}, "fails"), ({"delay_s": 600}, "is slow")],
                         ids=["unwritable", "hung"])
def test_one_ill_shard_of_16_is_named_at_once(make_site, browser, tmp_path, fault, words):  # noqa: F811
    shards = [tmp_path / f"shard{number:02}" for number in range(16)]
    site = site_on(make_site, shards)
    for helper in site.running():
        helper.shim.set(Call.WRITE, shards[13], **fault)
    alert = f"Shard 13, at {shards[13]}, {words}"
    status = site.status()
    assert any(alert in each for each in status["alerts"]) and not status["store"]["ok"]
    with watching(browser, site) as dashboard:
        await_text(browser, "#notice", alert)
        assert "publishing waits" not in text_of(browser, "#notice")
        site.running()[0].kill()
        assert_steady(dashboard, alert)


@pytest.mark.parametrize("fault, words", [({"error": errno.EFBIG}, "fails"), ({"delay_s": 5}, "is slow")],
                         ids=["refusing", "slow"])
def test_a_shard_that_fails_only_packs_is_named(make_site, connect, tmp_path, fault, words):  # noqa: F811
    shards = [tmp_path / f"shard{number}" for number in range(3)]
    site = site_on(make_site, shards)
    run, steps = Noise(connect(site.file), 1, 64 * KIB), itertools.count()
    for helper in site.running():
        helper.shim.set(Call.WRITE, f"{shards[2]}/jet/*/steps/", **fault)

    def is_named():
        run.save(next(steps))
        return any(f"Shard 2, at {shards[2]}, {words}" in alert for alert in site.status()["alerts"])

    wait_until(is_named, 60, "the shard to be named")


def test_no_shard_is_blamed_for_an_outage_of_them_all(make_site, connect, tmp_path):  # noqa: F811
    site = site_on(make_site, [tmp_path / f"shard{number}" for number in range(4)])
    for helper in site.running():
        helper.shim.set(Call.WRITE, f"{tmp_path}/shard*/jet/*/steps/", error=errno.EIO)
    Noise(connect(site.file), 1, 64 * KIB).save(0)
    wait_until(lambda: any("unable to write" in alert for alert in site.status()["alerts"]), what="the alert")
    site.mend_files()
    wait_until(lambda: site.status()["healthy"], what="the pool to be healthy")
